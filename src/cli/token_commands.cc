#include "admin/tokens.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct TokenOptions {
  std::string name;
  bool is_read_only = false;
};

Result<void> run_create(Session& session, const GlobalOptions& global,
                        const TokenOptions& options) {
  // A failure after the creation would lose the token.
  const Result<ApiLocation> api = global.is_json ? locate_api(session) : ApiLocation();
  if (!api) {
    return forward_error(api);
  }
  return create_token(session, options.name, options.is_read_only)
      .map([&](const std::string& token) {
        print_outcome(global.is_json,
                      {{"name", options.name},
                       {"token", token},
                       {"is_read_only", options.is_read_only},
                       {"url", api->urls.empty() ? Json() : Json(api->urls.front())},
                       {"urls", api->urls},
                       {"ca_file", api->ca_path.empty() ? Json() : Json(api->ca_path)}},
                      token);
      });
}

Result<void> run_revoke(Session& session, const GlobalOptions& global,
                        const TokenOptions& options) {
  return revoke_token(session, options.name).map([&] {
    print_outcome(global.is_json, {{"name", options.name}},
                  fmt::format("Revoked token {}.", options.name));
  });
}

Result<void> run_list(Session& session, const GlobalOptions& global) {
  return list_tokens(session).map([&](const proto::TokenList& list) {
    Json json = Json::array();
    std::vector<TableRow> rows{{"NAME", "ACCESS"}};
    for (const proto::TokenRecord& token : list.tokens()) {
      json.push_back({{"name", token.name()}, {"is_read_only", token.is_read_only()}});
      rows.push_back({token.name(), token.is_read_only() ? "read-only" : "full"});
    }
    global.is_json ? print_json(json) : print_table(rows);
  });
}

}  // namespace

void add_token_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"token", "Manage access to the management API and the status page",
                      "kobalt token create panel --json"});
  auto options = std::make_shared<TokenOptions>();
  CLI::App& creation =
      group.add_command({"create", "Create a token, and print it once; --json adds the API's URLs",
                         "kobalt token create panel --json"},
                        make_session_action(run_create, options));
  creation.add_option("NAME", options->name, "Identifies the token")->required();
  creation.add_flag("--read-only", options->is_read_only,
                    "The token changes nothing, and sees no volume's address");
  group
      .add_command({"revoke", "End a token's access within 5 s", "kobalt token revoke panel"},
                   make_session_action(run_revoke, options))
      .add_option("NAME", options->name, "Identifies the token")
      ->required();
  group.add_command({"list", "List the tokens", "kobalt token list"},
                    make_session_action(run_list));
}

}  // namespace kobalt

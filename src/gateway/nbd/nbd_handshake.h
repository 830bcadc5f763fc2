#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/byte_codec.h"
#include "gateway/nbd/nbd_protocol.h"
#include "io/network.h"

namespace kobalt::nbd {

struct ExportDescription {
  /// On a Unix socket any name selects the export, because QEMU repeats its name after a rename.
  std::string name;
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
  /// Set for a TCP client, which learns and gets nothing unless it sends one of these names.
  std::optional<std::vector<std::string>> tcp_names;
};

/// What the client negotiated.
struct SessionFeatures {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool has_thin_context = false;
};

/// The server's side of the fixed newstyle handshake, for one export.
class Handshake {
 public:
  enum class Outcome {
    kInProgress,
    /// The transmission phase begins.
    kAccepted,
    /// The client ended the session. Close the stream when the reply has been sent.
    kAborted,
    /// Close the stream now.
    kRejected,
  };

  /// Sends the greeting. The references must outlive this object. `admit_client` decides whether a
  /// client that has selected the export gets it.
  Handshake(Stream& stream, const ExportDescription& description,
            absl::AnyInvocable<bool()> admit_client);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// Removes at most one message from the front of `input`, and answers it.
  Outcome consume_bytes(ByteSpan& input);

  [[nodiscard]] SessionFeatures get_features() const { return features_; }

 private:
  enum class State { kClientFlags, kOptionHeader, kOptionData, kSkippedOptionData };

  void expect_message(State state, std::size_t size_bytes);
  Outcome handle_client_flags(ByteReader reader);
  Outcome handle_option_header(ByteReader reader);
  Outcome skip_option_data();
  Outcome handle_option(ByteSpan data);
  Outcome handle_export_name(std::string_view name);
  Outcome handle_info(ByteReader reader);
  void handle_meta_context(ByteReader reader);

  /// Each returns whether the option may proceed, and otherwise sends the error reply.
  bool check_syntax(const ByteReader& reader);
  bool check_export_name(std::string_view name);

  void send_reply(OptionReply type, ByteSpan fields = {}, std::string_view text = {});
  [[nodiscard]] bool is_export_name(std::string_view name) const;
  [[nodiscard]] std::uint16_t get_transmission_flags() const;

  Stream& stream_;
  const ExportDescription& description_;
  absl::AnyInvocable<bool()> admit_client_;
  State state_ = State::kClientFlags;
  std::vector<std::byte> message_;
  /// The part of `message_` that has not arrived yet.
  std::span<std::byte> missing_bytes_;
  Option option_{};
  bool is_option_too_big_ = false;
  /// The part of an option that is too big which follows `message_`.
  std::uint32_t unskipped_bytes_ = 0;
  bool omits_padding_ = false;
  SessionFeatures features_;
};

}  // namespace kobalt::nbd

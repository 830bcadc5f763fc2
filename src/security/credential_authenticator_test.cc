#include "security/credential_authenticator.h"

#include <gmock/gmock.h>
#include <openssl/err.h>

#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/rpc/inbound_connection.h"
#include "protocol/rpc/test_support.h"
#include "security/key_exchange.h"
#include "security/tls/record_layer.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::size_t kMaxUnverifiedCount = 200;

/// An endpoint that records what it receives and can pass it on, altered, to another endpoint.
struct RawPeer : RecordingPeer {
  void handle_bytes(ByteSpan bytes) override {
    const std::size_t offset_bytes = received.size();
    RecordingPeer::handle_bytes(bytes);
    if (corrupted_offset >= offset_bytes && corrupted_offset < received.size()) {
      received[corrupted_offset] ^= 1;
    }
    if (destination != nullptr && destination->stream != nullptr) {
      destination->stream->send_bytes(to_byte_span(received).subspan(offset_bytes));
    }
  }

  void handle_close(const Error& error) override {
    RecordingPeer::handle_close(error);
    if (destination != nullptr) {
      destination->stream.reset();
    }
  }

  RawPeer* destination = nullptr;
  std::size_t corrupted_offset = std::string::npos;
};

class AuthenticationTest : public RpcTest, public testing::WithParamInterface<SecurityMode> {
 protected:
  AuthenticationTest() {
    context.authenticator = &client_authenticator;
    for (const MethodId method_id : {kEchoMethod.id, kActivateEpoch.id}) {
      server.register_handler(method_id, [this](Message request, Responder responder) {
        ++request_count;
        responder.send_reply(std::move(request));
      });
    }
    KOBALT_CHECK(server.listen("server:1"));
    relay_listener =
        client.network
            ->listen("client:2",
                     [this](std::unique_ptr<Stream> stream) {
                       from_caller.attach_stream(std::move(stream));
                       from_listener.attach_stream(client.network->connect("server:1"));
                     })
            .value();
  }

  Credential issue_for_role(PeerRole role) const { return issue_credential(authority, role); }

  /// Returns the error of one call over a new connection.
  std::string call_with_credential(Credential credential) {
    client_authenticator.replace_credential(std::move(credential));
    RpcChannel channel(context, "server:1");
    const auto reply = call_and_wait(channel, kEchoMethod);
    return reply ? "no error" : reply.error().message;
  }

  Result<std::string> echo_data(RpcChannel& channel, const std::string& data) {
    const Result<Message> reply = run_until_result<Message>(scheduler, [&](auto callback) {
      channel.send_request(kEchoMethod.id, {{}, Buffer::copy_from(to_byte_span(data))}, 30s,
                           callback);
    });
    return reply.map([](const Message& message) {
      return std::string(to_string_view(message.data.get_span()));
    });
  }

  Authority authority = create_authority(kTestClusterId);
  CredentialAuthenticator client_authenticator{client.loop, issue_for_role(PeerRole::kClient),
                                               GetParam(), kMaxUnverifiedCount};
  SimulatedProcess server_process{scheduler, network, "server"};
  CredentialAuthenticator server_authenticator{
      server_process.loop, issue_for_role(PeerRole::kServer), GetParam(), kMaxUnverifiedCount};
  RpcServer server{
      {server_process.loop, *server_process.network, kTestClusterId, &server_authenticator}};
  std::size_t request_count = 0;

  // A relay from client:2 to the server.
  RawPeer from_listener;
  RawPeer from_caller;
  std::unique_ptr<Listener> relay_listener;

  void SetUp() override {
    from_caller.destination = &from_listener;
    from_listener.destination = &from_caller;
  }
};

TEST_P(AuthenticationTest, CarriesMessagesOfEverySize) {
  RpcChannel channel(context, "server:1");
  for (const std::size_t size_bytes : {4U << 20, 1U, 4096U, 16360U, 16384U, 65512U, 100'000U}) {
    std::string data(size_bytes, '\0');
    generate_random_bytes(std::as_writable_bytes(std::span(data)));
    const Result<std::string> reply = echo_data(channel, data);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_TRUE(*reply == data) << size_bytes;
  }
}

TEST_P(AuthenticationTest, KeepsConnectionAcrossTlsKeyUpdates) {
  RpcChannel channel(context, "server:1");
  for (std::uint64_t index = 0; index < 2 * RecordLayer::kRecordsPerKey + 1; ++index) {
    ASSERT_TRUE(call_and_wait(channel, kEchoMethod)) << index;
  }
}

TEST_P(AuthenticationTest, IgnoresErrorsThatTheApplicationLeftInOpenSsl) {
  RpcChannel channel(context, "server:1");
  ASSERT_TRUE(call_and_wait(channel, kEchoMethod));
  ERR_raise(ERR_LIB_USER, ERR_R_INTERNAL_ERROR);
  const std::string data(1U << 20, 'd');
  EXPECT_TRUE(echo_data(channel, data) == data);
  ERR_clear_error();
}

TEST_P(AuthenticationTest, AppliesTheAccessPolicyToTheProvedRole) {
  for (const PeerRole role : kPeerRoles) {
    client_authenticator.replace_credential(issue_for_role(role));
    RpcChannel channel(context, "server:1");
    request_count = 0;
    const auto reply = call_and_wait(channel, kActivateEpoch);
    EXPECT_EQ(request_count, role == PeerRole::kMonitor ? 1U : 0U);
    EXPECT_TRUE(role == PeerRole::kMonitor || reply.error().code == ErrorCode::kPermissionDenied);
  }
}

TEST_P(AuthenticationTest, RefusesCallerWithoutCredential) {
  context.authenticator = nullptr;
  RpcChannel channel(context, "server:1");
  EXPECT_THAT(call_and_wait(channel, kEchoMethod).error().message, HasSubstr("the peer uses tls"));
  EXPECT_EQ(request_count, 0U);
}

TEST_P(AuthenticationTest, RefusesCredentialOfAnotherCluster) {
  EXPECT_THAT(call_with_credential(issue_credential(create_authority(7), PeerRole::kAdmin)),
              HasSubstr("belongs to cluster"));
  EXPECT_THAT(
      call_with_credential(issue_credential(create_authority(kTestClusterId), PeerRole::kAdmin)),
      HasSubstr("authentication failed"));
  EXPECT_EQ(request_count, 0U);
}

TEST_P(AuthenticationTest, RefusesCredentialWithChangedRole) {
  for (const PeerRole role : {PeerRole::kClient, PeerRole::kServer}) {
    const Credential issued_credential = issue_for_role(role);
    for (const Secret& key : issued_credential.key_sets.at(1)) {
      Credential credential = issued_credential;
      credential.role = PeerRole::kMonitor;
      credential.key_sets.at(1).fill(key);
      EXPECT_THAT(call_with_credential(credential), HasSubstr("authentication failed"));
    }
  }
  EXPECT_EQ(request_count, 0U);
}

TEST_P(AuthenticationTest, SendsNoRequestToListenerOfAnotherRole) {
  server_authenticator.replace_credential(issue_for_role(PeerRole::kClient));
  EXPECT_THAT(call_with_credential(issue_for_role(PeerRole::kClient)),
              HasSubstr("the peer has the role client, not server"));
  EXPECT_EQ(request_count, 0U);
}

TEST_P(AuthenticationTest, ConnectionOpenedByAwaitEpochExpectsServer) {
  server.register_method(kAwaitEpoch, [](const auto& /*request*/, Responder responder) {
    responder.send_reply(proto::GetMapReply());
  });
  RpcChannel server_channel(context, "server:1");
  const auto reply = call_and_wait(server_channel, kAwaitEpoch);
  EXPECT_TRUE(reply) << reply.error().message;

  server_authenticator.replace_credential(issue_for_role(PeerRole::kClient));
  RpcChannel client_channel(context, "server:1");
  EXPECT_FALSE(call_and_wait(client_channel, kAwaitEpoch));
}

TEST_P(AuthenticationTest, RefusesRecordedConnection) {
  RpcChannel channel(context, "client:2");
  ASSERT_TRUE(call_and_wait(channel, kEchoMethod));
  RawPeer peer;
  peer.attach_stream(client.network->connect("server:1"));
  peer.stream->send_bytes(to_byte_span(from_caller.received));
  scheduler.run_for(1s);
  EXPECT_EQ(peer.received.size(), sizeof(Hello) + sizeof(Secret));
  EXPECT_EQ(request_count, 1U);
}

TEST_P(AuthenticationTest, RefusesEveryChangeOfHelloOrProof) {
  for (std::size_t offset = 0; offset < sizeof(Hello) + sizeof(Secret); ++offset) {
    from_caller.received.clear();
    from_caller.corrupted_offset = offset;
    RpcChannel channel(context, "client:2");
    EXPECT_FALSE(call_and_wait(channel, kEchoMethod)) << offset;
    EXPECT_LT(call_duration, 100ms) << offset;
    scheduler.run_for(1s);  // The relay receives the rest of this connection.
  }
  EXPECT_EQ(request_count, 0U);
}

TEST_P(AuthenticationTest, HidesAndProtectsDataOnlyWithTls) {
  const bool is_tls = GetParam() == SecurityMode::kTls;
  const std::string data(4096, 'd');
  RpcChannel channel(context, "client:2");
  ASSERT_EQ(echo_data(channel, data), data);
  for (const RawPeer* peer : {&from_caller, &from_listener}) {
    EXPECT_EQ(peer->received.find(data.substr(0, 16)) == std::string::npos, is_tls);
  }
  from_caller.corrupted_offset = from_caller.received.size() + 1000;
  EXPECT_NE(echo_data(channel, data), data);
  EXPECT_EQ(request_count, is_tls ? 1U : 2U);
}

TEST_P(AuthenticationTest, RotatesKeysAndClosesOnlyConnectionsOfRetiredVersion) {
  const Credential old_credential = client_authenticator.get_credential();
  RpcChannel old_channel(context, "server:1");
  ASSERT_TRUE(call_and_wait(old_channel, kEchoMethod));

  add_root_secret(authority);
  server_authenticator.replace_credential(issue_for_role(PeerRole::kServer));
  EXPECT_EQ(call_with_credential(old_credential), "no error");
  client_authenticator.replace_credential(issue_for_role(PeerRole::kClient));
  RpcChannel new_channel(context, "server:1");
  ASSERT_TRUE(call_and_wait(new_channel, kEchoMethod));
  scheduler.run_for(1s);
  EXPECT_EQ(server.get_connection_count(), 2U);

  authority.root_secrets.erase(1);
  server_authenticator.replace_credential(issue_for_role(PeerRole::kServer));
  EXPECT_EQ(server.get_connection_count(), 1U);
  scheduler.run_for(1s);
  EXPECT_TRUE(call_and_wait(old_channel, kEchoMethod));
  EXPECT_THAT(call_with_credential(old_credential), HasSubstr("key versions 2 to 2"));
}

TEST_P(AuthenticationTest, ClosesOversizedHandshakeAtOnceAndStalledOneAfterTimeout) {
  RawPeer oversized;
  RawPeer stalled;
  const Hello hello = create_hello(issue_for_role(PeerRole::kClient), GetParam());
  for (RawPeer* peer : {&oversized, &stalled}) {
    peer->attach_stream(client.network->connect("server:1"));
    peer->stream->send_bytes(hello);
  }
  oversized.stream->send_buffer(Buffer::allocate_zeroed(1 << 20));
  scheduler.run_for(1s);
  EXPECT_EQ(server.get_connection_count(), 1U);
  scheduler.run_for(InboundConnection::kStallTimeout + InboundConnection::kLivenessInterval);
  EXPECT_EQ(server.get_connection_count(), 0U);
  EXPECT_EQ(oversized.close_count, 1);
  EXPECT_EQ(stalled.close_count, 1);
}

TEST_P(AuthenticationTest, CountsBytesThatArriveTogetherWithInvalidHello) {
  std::vector<RawPeer> peers(20);
  for (RawPeer& peer : peers) {
    peer.attach_stream(client.network->connect("server:1"));
    peer.stream->send_buffer(Buffer::allocate_zeroed(4200));
  }
  scheduler.run_for(1s);
  EXPECT_EQ(server.get_connection_count(), 0U);
}

TEST_P(AuthenticationTest, BoundsUnverifiedConnectionsAndStillServes) {
  std::vector<RawPeer> peers(kMaxUnverifiedCount + 100);
  for (RawPeer& peer : peers) {
    peer.attach_stream(client.network->connect("server:1"));
  }
  scheduler.run_for(1s);
  EXPECT_EQ(server.get_connection_count(), kMaxUnverifiedCount);
  EXPECT_EQ(call_with_credential(issue_for_role(PeerRole::kClient)), "no error");
}

INSTANTIATE_TEST_SUITE_P(SecurityModes, AuthenticationTest,
                         testing::Values(SecurityMode::kAuthenticated, SecurityMode::kTls));

}  // namespace
}  // namespace kobalt

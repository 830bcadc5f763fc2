#include "gateway/nbd/nbd_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <string>
#include <vector>

#include "base/types.h"
#include "gateway/exports/test_support.h"
#include "gateway/nbd/nbd_codec.h"
#include "sim/scheduler.h"
#include "sim/simulated_loop.h"

namespace kobalt::nbd {
namespace {

using ::testing::AnyOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::uint64_t kVolumeBytes = 48U << 20;
constexpr std::size_t kSmallRequestLimit = 1024;

/// The client's end of a connection.
struct TestClient {
  void send_bytes(ByteSpan bytes) const {
    ASSERT_NE(handler, nullptr);
    handler->handle_bytes(bytes);
  }
  void send_option(Option option, std::string_view data = {}) const {
    send_bytes(encode_fields(kOptionMagic, option, static_cast<std::uint32_t>(data.size())));
    if (!data.empty()) {
      send_bytes(to_byte_span(data));
    }
  }
  void send_request(const Request& request) const {
    send_bytes(encode_fields(kRequestMagic, request.flags, request.command, request.cookie,
                             request.offset_bytes, request.size_bytes));
  }
  void send_write(std::uint64_t offset_bytes, std::string_view data) const {
    send_request({.command = Command::kWrite,
                  .offset_bytes = offset_bytes,
                  .size_bytes = static_cast<std::uint32_t>(data.size())});
    send_bytes(to_byte_span(data));
  }
  /// Produces `data` in the connection's receive space, as a socket does.
  void send_in_place(std::string_view data) const {
    const Buffer space = handler->get_receive_space(0);
    ASSERT_GE(space.size(), data.size());
    copy_bytes(to_byte_span(data), space.data());
    send_bytes(space.get_span().first(data.size()));
  }

  /// The server has read all input of a closed connection.
  void deliver_close() {
    is_closed = true;
    ASSERT_NE(handler, nullptr);
    handler->handle_close({ErrorCode::kUnavailable, "closed"});
  }

  std::string receive_bytes(std::size_t size_bytes) {
    EXPECT_GE(received.size(), size_bytes);
    std::string bytes = received.substr(0, size_bytes);
    received.erase(0, size_bytes);
    if (received.empty() && handler != nullptr) {
      handler->handle_drain();
    }
    return bytes;
  }
  template <typename T>
  T receive_field() {
    const std::string bytes = receive_bytes(sizeof(T));
    ByteReader reader(to_byte_span(bytes));
    return read_field<T>(reader);
  }
  std::vector<OptionReply> receive_option_replies() {
    std::vector<OptionReply> types;
    while (!received.empty()) {
      EXPECT_EQ(receive_field<std::uint64_t>(), kOptionReplyMagic);
      receive_field<Option>();
      types.push_back(receive_field<OptionReply>());
      receive_bytes(receive_field<std::uint32_t>());
    }
    return types;
  }
  ErrorValue receive_simple_reply(std::uint64_t expected_cookie = 0) {
    EXPECT_EQ(receive_field<std::uint32_t>(), kSimpleReplyMagic);
    const auto value = receive_field<ErrorValue>();
    EXPECT_EQ(receive_field<std::uint64_t>(), expected_cookie);
    return value;
  }
  std::string receive_chunk(ChunkType expected_type) {
    EXPECT_EQ(receive_field<std::uint32_t>(), kStructuredReplyMagic);
    EXPECT_EQ(receive_field<std::uint16_t>(), kReplyDone);
    EXPECT_EQ(receive_field<ChunkType>(), expected_type);
    receive_field<std::uint64_t>();
    return receive_bytes(receive_field<std::uint32_t>());
  }

  /// Null after the server has closed the connection.
  StreamHandler* handler = nullptr;
  std::string received;
  bool is_paused = false;
  bool is_closed = false;
};

/// Counts every byte as queued until the client has received it.
class TestStream final : public Stream {
 public:
  explicit TestStream(TestClient& client) : client_(client) {}
  ~TestStream() override { client_.handler = nullptr; }

  void set_handler(StreamHandler& handler) override { client_.handler = &handler; }
  void send_bytes(ByteSpan bytes) override { client_.received += to_string_view(bytes); }
  void send_buffer(Buffer buffer) override { send_bytes(buffer.get_span()); }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return client_.received.size(); }
  void set_receive_paused(bool is_paused) override { client_.is_paused = is_paused; }
  [[nodiscard]] bool is_peer_closed() const override { return client_.is_closed; }

 private:
  TestClient& client_;
};

template <typename... Fields>
std::string encode_text(Fields... fields) {
  return std::string(to_string_view(encode_fields(fields...)));
}

std::string encode_string(const std::string& text) {
  return encode_text(static_cast<std::uint32_t>(text.size())) + text;
}

std::string encode_go(const std::string& name) {
  return encode_string(name) + encode_text(std::uint16_t{0});
}

std::string encode_query(const std::string& query) {
  return encode_string("disk") + encode_text(std::uint32_t{1}) + encode_string(query);
}

std::string encode_command(Command command, std::uint32_t size_bytes = 0, std::uint16_t flags = 0) {
  return encode_text(kRequestMagic, flags, command, std::uint64_t{0}, std::uint64_t{0}, size_bytes);
}

std::string encode_final_write(const std::string& data) {
  return encode_command(Command::kWrite, data.size()) + data + encode_command(Command::kDisconnect);
}

class NbdServerTest : public ::testing::Test {
 protected:
  TestClient& connect_client(std::uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
    TestClient& client = clients.emplace_back();
    server.accept_connection(std::make_unique<TestStream>(client), client_id);
    EXPECT_EQ(client.receive_bytes(18), std::string("NBDMAGICIHAVEOPT\0\3", 18));
    client.send_bytes(encode_fields(flags));
    return client;
  }

  TestClient& open_session(bool is_structured = false) {
    TestClient& client = connect_client();
    if (is_structured) {
      client.send_option(Option::kStructuredReply);
      client.send_option(Option::kSetMetaContext, encode_query("base:allocation"));
    }
    client.send_option(Option::kGo, encode_go("disk"));
    EXPECT_EQ(client.receive_option_replies().back(), OptionReply::kAck);
    return client;
  }

  /// Returns a connection of an earlier gateway, whose client is `clients.back()`.
  SavedConnection make_saved_connection(const std::string& input, OutputQuery query_output = {}) {
    SavedConnection saved{std::make_unique<TestStream>(clients.emplace_back())};
    *saved.session.mutable_client() = client_id;
    saved.session.set_size_bytes(kVolumeBytes);
    saved.session.set_input(input);
    saved.query_output = std::move(query_output);
    ++gate.connection_count;
    return saved;
  }

  template <typename... Connections>
  void resume_connections(Connections... saved) {
    std::vector<SavedConnection> connections;
    (connections.push_back(std::move(saved)), ...);
    server.resume_connections(std::move(connections));
  }

  /// Completes the newest operation first, and includes those that start after a delay.
  void complete_requests() {
    do {
      volume.complete_all();
      scheduler.run_for(MemoryPool::kWaitTimeout);
    } while (!volume.pending_operations.empty());
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  MemoryVolume volume{kVolumeBytes};
  CountingGate gate;
  proto::ClientId client_id = make_local_client();
  std::deque<TestClient> clients;
  MemoryPool memory{2 * MemoryAccount::kMaxBytes};
  Server server{loop, volume, gate, "disk", memory};
};

TEST_F(NbdServerTest, RefusesInvalidOptionsAndContinuesTheHandshake) {
  TestClient& client = connect_client();
  client.send_option(Option{999}, "unknown");
  client.send_option(Option::kList, "x");
  client.send_option(Option::kGo, encode_text(~std::uint32_t{0}));
  client.send_option(Option::kSetMetaContext, encode_query("base:allocation"));
  client.send_option(Option::kList);
  EXPECT_THAT(client.receive_option_replies(),
              ElementsAre(OptionReply::kErrorUnsupported, OptionReply::kErrorInvalid,
                          OptionReply::kErrorInvalid, OptionReply::kErrorInvalid,
                          OptionReply::kServer, OptionReply::kAck));
}

TEST_F(NbdServerTest, SkipsLargeOptionsAndContinuesTheHandshake) {
  TestClient& client = connect_client();
  const std::string data(200'000, 'x');
  client.send_option(Option{999}, data);
  client.send_option(Option::kStructuredReply, data);
  client.send_option(Option::kList);
  EXPECT_THAT(client.receive_option_replies(),
              ElementsAre(OptionReply::kErrorUnsupported, OptionReply::kErrorTooBig,
                          OptionReply::kServer, OptionReply::kAck));
}

TEST_F(NbdServerTest, NamespaceWildcardListsButDoesNotSelect) {
  TestClient& client = connect_client();
  client.send_option(Option::kStructuredReply);
  client.send_option(Option::kListMetaContext, encode_query("base:"));
  client.send_option(Option::kSetMetaContext, encode_query("base:"));
  EXPECT_THAT(client.receive_option_replies(),
              ElementsAre(OptionReply::kAck, OptionReply::kMetaContext, OptionReply::kAck,
                          OptionReply::kAck));
}

TEST_F(NbdServerTest, ExportNameOptionPadsUnlessNegotiated) {
  TestClient& padded = connect_client(kHandshakeFixedNewstyle);
  padded.send_option(Option::kExportName, "disk");
  EXPECT_EQ(padded.received.size(), 10 + kExportNamePaddingBytes);
  TestClient& unpadded = connect_client();
  unpadded.send_option(Option::kExportName);
  EXPECT_EQ(unpadded.receive_field<std::uint64_t>(), kVolumeBytes);
  EXPECT_EQ(unpadded.received.size(), 2U);
}

TEST_F(NbdServerTest, ClosesOnProtocolViolations) {
  connect_client(1U << 7);
  connect_client().send_bytes(encode_fields(kOptionMagic, Option::kGo, std::uint32_t{1} << 30));
  open_session().send_bytes(std::array<std::byte, kRequestHeaderBytes>{});
  open_session().send_request({.command = Command::kWrite, .size_bytes = kMaxIoBytes + 512});
  EXPECT_EQ(server.get_connections().size(), 0U);
}

TEST_F(NbdServerTest, ClosesStalledHandshakeButNotIdleSession) {
  const TestClient& stalled = connect_client();
  const TestClient& idle = open_session();
  scheduler.run_for(2 * kHandshakeTimeout);
  EXPECT_EQ(stalled.handler, nullptr);
  EXPECT_NE(idle.handler, nullptr);
}

TEST_F(NbdServerTest, ParsesRequestsThatArriveByteByByte) {
  TestClient& client = open_session();
  const std::string data(kSectorBytes, 'a');
  const std::string input = encode_text(kRequestMagic, kCommandFua, Command::kWrite,
                                        std::uint64_t{7}, std::uint64_t{512}, kSectorBytes) +
                            data;
  for (const char character : input) {
    client.send_bytes(to_byte_span({&character, 1}));
  }
  volume.complete_all();
  EXPECT_EQ(client.receive_simple_reply(7), ErrorValue::kSuccess);
  EXPECT_EQ(volume.contents.substr(512, kSectorBytes), data);
}

TEST_F(NbdServerTest, OffersOnlyTheMissingPayloadAsReceiveSpace) {
  TestClient& client = open_session();
  EXPECT_TRUE(client.handler->get_receive_space(0).empty());
  client.send_request({.command = Command::kWrite, .size_bytes = 8});
  client.send_in_place("ab");
  client.send_bytes(to_byte_span("cde"));
  EXPECT_EQ(client.handler->get_receive_space(0).size(), 3);
  client.send_in_place("fgh");
  EXPECT_TRUE(client.handler->get_receive_space(0).empty());
  volume.complete_all();
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(volume.contents.substr(0, 8), "abcdefgh");
}

TEST_F(NbdServerTest, DropsWriteWhoseConnectionClosesDuringItsPayload) {
  TestClient& client = open_session();
  client.send_request({.command = Command::kWrite, .size_bytes = 8});
  client.send_in_place("abcdefg");
  client.deliver_close();
  complete_requests();
  EXPECT_EQ(client.handler, nullptr);
  EXPECT_EQ(volume.contents.substr(0, 8), std::string(8, '\0'));
}

TEST_F(NbdServerTest, RepliesInCompletionOrder) {
  TestClient& client = open_session();
  volume.contents[kBlockBytes] = 'b';
  client.send_request({.cookie = 1, .offset_bytes = 0, .size_bytes = kSectorBytes});
  client.send_request({.cookie = 2, .offset_bytes = kBlockBytes, .size_bytes = kSectorBytes});
  volume.complete_newest();
  EXPECT_EQ(client.receive_simple_reply(2), ErrorValue::kSuccess);
  EXPECT_EQ(client.receive_bytes(kSectorBytes)[0], 'b');
  EXPECT_TRUE(client.received.empty());
}

TEST_F(NbdServerTest, RefusesInvalidRequestsAndStaysInSync) {
  TestClient& client = open_session();
  client.send_write(kVolumeBytes, std::string(kSectorBytes, 'x'));
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kNoSpace);
  const std::vector<std::pair<Request, ErrorValue>> cases = {
      {{.command = Command::kWrite}, ErrorValue::kInvalidArgument},
      {{.offset_bytes = ~std::uint64_t{511}, .size_bytes = 1024}, ErrorValue::kInvalidArgument},
      {{.size_bytes = kMaxIoBytes + 512}, ErrorValue::kInvalidArgument},
      {{.flags = kCommandDontFragment, .size_bytes = 512}, ErrorValue::kInvalidArgument},
      {{.command = Command::kBlockStatus, .size_bytes = 512}, ErrorValue::kInvalidArgument},
      {{.command = Command{99}, .size_bytes = 512}, ErrorValue::kInvalidArgument},
      {{.flags = kCommandNoHole | kCommandFastZero,
        .command = Command::kWriteZeroes,
        .size_bytes = 512},
       ErrorValue::kNotSupported},
      {{.command = Command::kFlush}, ErrorValue::kSuccess},
  };
  for (const auto& [request, expected] : cases) {
    client.send_request(request);
    EXPECT_EQ(client.receive_simple_reply(), expected);
  }
  EXPECT_TRUE(volume.pending_operations.empty());
}

TEST_F(NbdServerTest, MapsVolumeErrors) {
  TestClient& client = open_session();
  for (const auto& [code, expected] : {std::pair(ErrorCode::kNoSpace, ErrorValue::kNoSpace),
                                       std::pair(ErrorCode::kCorrupted, ErrorValue::kIoError),
                                       std::pair(ErrorCode::kFenced, ErrorValue::kIoError)}) {
    volume.failure = code;
    client.send_request({.size_bytes = kBlockBytes});
    volume.complete_all();
    EXPECT_EQ(client.receive_simple_reply(), expected);
  }
  client.send_request({.command = Command::kFlush});
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kIoError);
}

TEST_F(NbdServerTest, SendsStructuredDataStatusAndErrors) {
  TestClient& client = open_session(true);
  client.send_request({.offset_bytes = 1024, .size_bytes = 512});
  volume.complete_all();
  EXPECT_EQ(client.receive_chunk(ChunkType::kOffsetData),
            encode_text(std::uint64_t{1024}) + std::string(512, '\0'));

  const std::string first_extent = encode_text(kAllocationContextId, kBlockBytes, std::uint32_t{0});
  client.send_request({.command = Command::kBlockStatus, .size_bytes = 3 * kBlockBytes});
  volume.complete_all();
  EXPECT_EQ(client.receive_chunk(ChunkType::kBlockStatus),
            first_extent + encode_text(2 * kBlockBytes, kStateHole | kStateZero));
  client.send_request(
      {.flags = kCommandRequestOne, .command = Command::kBlockStatus, .size_bytes = 8192});
  volume.complete_all();
  EXPECT_EQ(client.receive_chunk(ChunkType::kBlockStatus), first_extent);

  client.send_request({.offset_bytes = kVolumeBytes, .size_bytes = 512});
  EXPECT_THAT(client.receive_chunk(ChunkType::kError), HasSubstr("exceeds the volume"));
}

TEST_F(NbdServerTest, WritesAllocatedZerosWithoutDiscarding) {
  TestClient& client = open_session();
  constexpr std::uint32_t kZeroedBytes = 40U << 20;
  std::ranges::fill(volume.contents, 'x');
  client.send_request({.flags = kCommandNoHole,
                       .command = Command::kWriteZeroes,
                       .offset_bytes = 512,
                       .size_bytes = kZeroedBytes});
  volume.complete_all();
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(volume.discard_count, 0);
  EXPECT_EQ(volume.contents.find('\0'), 512U);
  EXPECT_EQ(volume.contents.find('x', 512), 512 + kZeroedBytes);
}

TEST_F(NbdServerTest, BoundsPendingRequests) {
  TestClient& client = open_session();
  for (std::size_t index = 0; index <= kSmallRequestLimit; ++index) {
    client.send_request({.command = Command::kTrim, .size_bytes = kBlockBytes});
  }
  EXPECT_EQ(volume.pending_operations.size(), kSmallRequestLimit);
  EXPECT_TRUE(client.is_paused);
  volume.complete_all();
  EXPECT_EQ(volume.discard_count, kSmallRequestLimit + 1);
  EXPECT_FALSE(client.is_paused);
}

TEST_F(NbdServerTest, StartsNoRequestWhileRepliesAreUnsent) {
  TestClient& client = open_session();
  for (int index = 0; index < 3; ++index) {
    client.send_request({.size_bytes = kMaxIoBytes});
    volume.complete_all();
  }
  EXPECT_TRUE(client.is_paused);
  EXPECT_EQ(client.received.size(), 2 * (kMaxIoBytes + 16));
  client.receive_bytes(client.received.size());
  EXPECT_EQ(volume.pending_operations.size(), 1U);
}

TEST_F(NbdServerTest, AnswersPendingRequestsBeforeDisconnecting) {
  TestClient& client = open_session();
  client.send_write(0, std::string(kSectorBytes, 'a'));
  client.send_request({.command = Command::kDisconnect});
  volume.complete_all();
  EXPECT_NE(client.handler, nullptr);
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(client.handler, nullptr);
}

TEST_F(NbdServerTest, HoldsOnlyRequestsThatOverlapWriteOfClosedConnection) {
  TestClient& first = open_session();
  first.send_write(0, std::string(kBlockBytes, 'a'));
  first.deliver_close();

  TestClient& second = open_session();
  second.send_write(kSectorBytes, std::string(kSectorBytes, 'b'));
  second.send_write(kBlockBytes, std::string(kSectorBytes, 'c'));
  EXPECT_EQ(volume.pending_operations.size(), 2U);
  volume.complete_all();
  EXPECT_EQ(volume.contents.substr(511, 2), "ab");
  EXPECT_EQ(volume.contents[kBlockBytes], 'c');
}

TEST_F(NbdServerTest, HoldsNoRequestForAChunkInWhichTheOrphanHasCompleted) {
  TestClient& first = open_session();
  first.send_write(kChunkBytes - kBlockBytes, std::string(2 * kBlockBytes, 'a'));
  first.deliver_close();

  TestClient& second = open_session();
  second.send_write(kChunkBytes - kBlockBytes, std::string(kSectorBytes, 'b'));
  second.send_write(kChunkBytes, std::string(kSectorBytes, 'c'));
  volume.complete_newest();
  ASSERT_EQ(volume.pending_operations.size(), 2U);
  volume.complete_newest();
  EXPECT_EQ(second.receive_simple_reply(), ErrorValue::kSuccess);
  volume.complete_all();
  EXPECT_EQ(volume.contents[kChunkBytes - kBlockBytes], 'b');
  EXPECT_EQ(volume.contents[kChunkBytes], 'c');
}

TEST_F(NbdServerTest, DropsUnreadWritesOfReplacedConnection) {
  TestClient& first = open_session();
  for (std::size_t index = 0; index < kSmallRequestLimit; ++index) {
    first.send_request({.size_bytes = kSectorBytes});
  }
  first.send_write(0, std::string(kSectorBytes, 'a'));
  first.is_closed = true;

  open_session().send_write(0, std::string(kSectorBytes, 'b'));
  complete_requests();
  first.deliver_close();
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'b');
}

TEST_F(NbdServerTest, DropsUnreadWriteOfConnectionThatClosedWithoutDisconnect) {
  TestClient& first = open_session();
  const TestClient& second = open_session();
  first.is_closed = true;
  second.send_write(0, "b");
  first.send_write(0, "aa");
  first.deliver_close();
  complete_requests();
  EXPECT_EQ(volume.contents.substr(0, 2), std::string("b\0", 2));
  EXPECT_EQ(gate.connection_count, 2);
}

TEST_F(NbdServerTest, RunsUnreadFinalWriteBeforeThatOfAnotherConnection) {
  TestClient& first = open_session();
  const TestClient& second = open_session();
  first.is_closed = true;
  second.send_write(0, "b");
  complete_requests();

  first.send_write(0, "aa");
  first.send_request({.command = Command::kDisconnect});
  first.deliver_close();
  complete_requests();
  EXPECT_EQ(volume.contents.substr(0, 2), "ba");
  EXPECT_EQ(gate.connection_count, 1);
}

TEST_F(NbdServerTest, RunsFinalWritesOfSuccessiveConnectionsInOrder) {
  std::vector<TestClient*> sessions;
  for (int index = 0; index < 3; ++index) {
    sessions.push_back(&open_session());
    sessions.back()->is_closed = true;
  }
  for (const int index : {2, 1, 0}) {
    sessions[index]->send_write(0, std::string(3 - index, static_cast<char>('a' + index)));
    sessions[index]->send_request({.command = Command::kDisconnect});
    sessions[index]->deliver_close();
  }
  complete_requests();
  EXPECT_EQ(volume.contents.substr(0, 3), "cba");
  EXPECT_EQ(gate.connection_count, 0);
}

TEST_F(NbdServerTest, FinalWritesBeyondTheBudgetHoldOnlyOverlappingRequests) {
  TestClient& first = open_session();
  for (std::size_t index = 0; index <= kSmallRequestLimit; ++index) {
    first.send_write(index, "a");
  }
  first.send_request({.command = Command::kDisconnect});
  first.deliver_close();

  const TestClient& second = open_session();
  second.send_write(kSmallRequestLimit + 1, "c");
  second.send_write(kSmallRequestLimit, "b");
  EXPECT_EQ(volume.pending_operations.size(), kSmallRequestLimit + 1);
  complete_requests();
  EXPECT_EQ(volume.contents.substr(kSmallRequestLimit - 1, 3), "abc");
}

TEST_F(NbdServerTest, DropsFinalWriteThatCouldRevertOneOfAnotherGateway) {
  TestClient& first = open_session();
  first.is_closed = true;
  open_session();
  volume.other_writer_generation = volume.get_generation();
  first.send_write(0, "a");
  first.send_request({.command = Command::kDisconnect});
  first.deliver_close();
  complete_requests();
  EXPECT_EQ(volume.contents[0], '\0');
  EXPECT_EQ(first.handler, nullptr);
}

TEST_F(NbdServerTest, StopWaitsForFinalWritesOfClientThatReceivesNoReply) {
  const TestClient& client = open_session();
  for (std::size_t index = 0; index <= kSmallRequestLimit; ++index) {
    client.send_write(index, "a");
  }
  client.send_request({.command = Command::kDisconnect});
  clients.back().is_closed = true;
  server.close_connections();
  bool is_complete = false;
  server.wait_for_final_writes([&] { is_complete = true; });
  scheduler.run_for(2 * kStallTimeout);
  EXPECT_FALSE(is_complete);
  complete_requests();
  scheduler.run_for(2 * kStallTimeout);
  EXPECT_TRUE(is_complete);
  EXPECT_EQ(volume.contents[kSmallRequestLimit], 'a');
}

TEST_F(NbdServerTest, SavedSessionKeepsFinalWrites) {
  Server stopping(loop, volume, gate, "disk", memory);
  proto::NbdSession session;
  session.set_size_bytes(kVolumeBytes);
  TestClient& before = clients.emplace_back();
  stopping.resume_connection(std::make_unique<TestStream>(before), session);
  gate.connection_count = 1;
  before.send_write(0, "aa");
  before.send_request({.command = Command::kDisconnect});
  before.deliver_close();
  stopping.suspend_connections();
  volume.failure = ErrorCode::kFailedPrecondition;
  complete_requests();
  volume.failure.reset();

  TestClient& after = clients.emplace_back();
  after.is_closed = true;
  server.resume_connection(std::make_unique<TestStream>(after),
                           stopping.get_connections().front().save_session().value());
  after.deliver_close();
  open_session().send_write(0, "b");
  complete_requests();
  EXPECT_EQ(volume.contents.substr(0, 2), "ba");
  EXPECT_EQ(gate.connection_count, 1);
}

TEST_F(NbdServerTest, HoldsWriteBehindRunningWriteOfConnectionWhoseCloseIsUnread) {
  TestClient& first = open_session();
  TestClient& second = open_session();
  first.send_write(0, std::string(kSectorBytes, 'a'));
  first.is_closed = true;

  second.send_write(0, std::string(kSectorBytes, 'b'));
  first.deliver_close();
  scheduler.run_for(MemoryPool::kWaitTimeout);
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'b');
}

TEST_F(NbdServerTest, RunsWritesThatPrecedeTheUnreadDisconnectOfATcpClient) {
  const TestClient& local = open_session();
  client_id.clear_process();
  server.set_tcp_names({"disk"});
  TestClient& remote = open_session();
  remote.is_closed = true;
  local.send_write(1, "b");
  remote.send_write(0, "a");
  remote.send_request({.command = Command::kDisconnect});
  scheduler.run_for(MemoryPool::kWaitTimeout);
  volume.complete_all();
  EXPECT_EQ(volume.contents.substr(0, 2), "ab");
  EXPECT_EQ(remote.receive_simple_reply(), ErrorValue::kSuccess);
}

TEST_F(NbdServerTest, RefusesTcpClientUntilThePreviousOneIsClosed) {
  const TestClient& local = open_session();
  client_id.clear_process();
  server.set_tcp_names({"disk"});
  TestClient& first = open_session();
  TestClient& second = connect_client();
  second.send_option(Option::kGo, encode_go("disk"));
  EXPECT_THAT(second.receive_option_replies(), ElementsAre(OptionReply::kErrorPolicy));
  EXPECT_NE(first.handler, nullptr);
  first.is_closed = true;
  open_session().send_write(0, "b");
  first.send_write(0, "a");
  first.deliver_close();
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'b');
  EXPECT_EQ(first.handler, nullptr);
  EXPECT_NE(local.handler, nullptr);
}

TEST_F(NbdServerTest, TcpClientWithoutTheSecretNameLearnsAndBlocksNothing) {
  client_id.clear_process();
  server.set_tcp_names({"secret"});
  for (std::size_t index = 0; index <= kMaxConnectionCount; ++index) {
    TestClient& client = connect_client();
    client.send_option(Option::kList);
    client.send_option(Option::kInfo, encode_go(""));
    client.send_option(Option::kGo, encode_go("disk"));
    EXPECT_THAT(client.received, Not(AnyOf(HasSubstr("disk"), HasSubstr("secret"))));
    EXPECT_THAT(
        client.receive_option_replies(),
        ElementsAre(OptionReply::kAck, OptionReply::kErrorUnknown, OptionReply::kErrorUnknown));
  }
  connect_client().send_option(Option::kExportName);
  EXPECT_EQ(clients.back().handler, nullptr);
  connect_client().send_option(Option::kExportName, "secret");
  EXPECT_EQ(gate.connection_count, 1);
}

TEST_F(NbdServerTest, TcpConnectionWithoutTheNameLeavesAHalfClosedOneOpen) {
  client_id.clear_process();
  server.set_tcp_names({"disk"});
  TestClient& client = open_session();
  client.is_closed = true;
  connect_client();
  client.send_write(0, "a");
  client.send_request({.command = Command::kDisconnect});
  volume.complete_all();
  EXPECT_EQ(volume.contents[0], 'a');
}

TEST_F(NbdServerTest, TcpExportOmitsTheVolumeNameThatItRefuses) {
  client_id.clear_process();
  server.set_tcp_names({"secret"});
  TestClient& client = connect_client();
  client.send_option(Option::kGo, encode_go("secret"));
  EXPECT_THAT(client.received, Not(HasSubstr("disk")));
  EXPECT_EQ(client.receive_option_replies().back(), OptionReply::kAck);
}

TEST_F(NbdServerTest, OnlyDisconnectCommandReleasesClient) {
  open_session().deliver_close();
  open_session().send_request({.command = Command::kDisconnect});
  EXPECT_EQ(gate.connection_count, 1);

  gate.is_refusing = true;
  TestClient& refused = connect_client();
  refused.send_option(Option::kGo, encode_go("any name"));
  EXPECT_THAT(refused.receive_option_replies(), ElementsAre(OptionReply::kErrorPolicy));
  refused.send_option(Option::kExportName);
  EXPECT_EQ(refused.handler, nullptr);
}

TEST_F(NbdServerTest, StartsNoRequestWhileOrphansHoldTheVolumesMemory) {
  constexpr std::size_t kOrphanCount = MemoryAccount::kMaxBytes / kMaxIoBytes;
  for (std::size_t index = 0; index <= kOrphanCount; ++index) {
    TestClient& client = open_session();
    client.send_request({.size_bytes = kMaxIoBytes});
    if (index < kOrphanCount) {
      client.deliver_close();
    }
  }
  EXPECT_EQ(volume.pending_operations.size(), kOrphanCount);
  volume.complete_newest();
  scheduler.run_for(MemoryPool::kWaitTimeout);
  EXPECT_EQ(volume.pending_operations.size(), kOrphanCount);
}

TEST_F(NbdServerTest, LimitsTheUnparsedInputOfAllConnections) {
  const auto get_newest_limit = [&] {
    return std::min(server.get_receive_limit(server.get_connections().back().get_stream()),
                    kReceiveBufferBytes);
  };
  TestClient& writer = open_session();
  writer.send_request({.command = Command::kWrite, .size_bytes = kMaxIoBytes});
  for (std::size_t index = 1; index < MemoryAccount::kMaxBytes / kMaxIoBytes; ++index) {
    open_session().send_request({.size_bytes = kMaxIoBytes});
  }
  std::size_t unparsed_bytes = 0;
  while (clients.size() < kMaxConnectionCount) {
    TestClient& client = open_session();
    client.send_request({.command = Command::kWrite, .size_bytes = kMaxIoBytes});
    const std::vector<std::byte> input(get_newest_limit());
    client.send_bytes(input);
    ASSERT_TRUE(client.is_paused);
    unparsed_bytes += input.size();
  }
  EXPECT_LE(unparsed_bytes, 4 * kMiB);
  EXPECT_GE(server.get_receive_limit(server.get_connections().front().get_stream()), kMaxIoBytes);
}

TEST_F(NbdServerTest, ClosesStalledConnectionsOnlyWhileTheirMemoryIsNeeded) {
  TestClient& reader = open_session();
  reader.send_request({.size_bytes = kMaxIoBytes});
  volume.complete_all();
  for (std::size_t index = 1; index < MemoryAccount::kMaxBytes / kMaxIoBytes; ++index) {
    open_session().send_request({.command = Command::kWrite, .size_bytes = kMaxIoBytes});
  }
  scheduler.run_for(3 * kStallTimeout);
  EXPECT_EQ(server.get_connections().size(), clients.size());

  open_session().send_request({.size_bytes = kBlockBytes});
  EXPECT_TRUE(volume.pending_operations.empty());
  scheduler.run_for(2 * kStallTimeout);
  EXPECT_EQ(reader.handler, nullptr);
  EXPECT_EQ(volume.pending_operations.size(), 1U);
}

TEST_F(NbdServerTest, SavedSessionRepeatsUnansweredRequestsAndKeepsPartialInput) {
  const std::string write = encode_text(kRequestMagic, std::uint16_t{0}, Command::kWrite,
                                        std::uint64_t{9}, std::uint64_t{4}, std::uint32_t{4}) +
                            "next";
  for (std::size_t split = 0; split <= write.size(); ++split) {
    Server stopping(loop, volume, gate, "disk", memory);
    proto::NbdSession session;
    session.set_size_bytes(kVolumeBytes);
    TestClient& before = clients.emplace_back();
    stopping.resume_connection(std::make_unique<TestStream>(before), session);
    before.send_write(0, "last");
    before.send_bytes(to_byte_span(write).first(split));
    stopping.suspend_connections();
    volume.failure = ErrorCode::kFailedPrecondition;
    volume.complete_all();
    volume.failure.reset();
    EXPECT_EQ(before.received, "");

    TestClient& after = clients.emplace_back();
    server.resume_connection(std::make_unique<TestStream>(after),
                             *stopping.get_connections().front().save_session());
    after.send_bytes(to_byte_span(write).subspan(split));
    volume.complete_all();
    EXPECT_EQ(after.receive_simple_reply(9), ErrorValue::kSuccess);
    EXPECT_EQ(after.receive_simple_reply(0), ErrorValue::kSuccess);
    EXPECT_EQ(volume.contents.substr(0, 8), "lastnext");
    volume.contents.replace(0, 8, 8, '\0');
  }
}

TEST_F(NbdServerTest, ResumedSessionMayEndAtOnce) {
  for (const std::string& input :
       {encode_command(Command::kDisconnect), std::string(kRequestHeaderBytes, 'x')}) {
    resume_connections(make_saved_connection(input));
    EXPECT_EQ(clients.back().handler, nullptr);
  }
}

TEST_F(NbdServerTest, RepeatedZerosPrecedeNewWriteOfTheirLastPiece) {
  constexpr std::uint32_t kZeroBytes = 3 * kMiB;
  SavedConnection saved =
      make_saved_connection(encode_command(Command::kWriteZeroes, kZeroBytes, kCommandNoHole));
  saved.session.set_repeated_request_count(1);
  resume_connections(std::move(saved));
  const TestClient& other = open_session();
  other.send_write(kZeroBytes - 1, "a");
  other.send_write(kZeroBytes, "b");
  EXPECT_EQ(volume.pending_operations.size(), 2U);
  complete_requests();
  EXPECT_EQ(volume.contents.substr(kZeroBytes - 1, 2), "ab");
}

TEST_F(NbdServerTest, OrphanedRepeatedTrimDoesNotRevertAHeldWrite) {
  volume.defers_discards = true;
  SavedConnection saved = make_saved_connection(encode_command(Command::kTrim, kBlockBytes));
  saved.session.set_repeated_request_count(1);
  resume_connections(std::move(saved));
  TestClient& other = open_session();
  other.send_write(0, "a");
  ASSERT_EQ(volume.pending_operations.size(), 1U);
  clients.front().deliver_close();
  scheduler.run_for(MemoryPool::kWaitTimeout);
  complete_requests();
  EXPECT_EQ(other.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(volume.contents[0], 'a');
}

TEST_F(NbdServerTest, ResumedConnectionsKeepTheOrderOfTheirCloses) {
  SavedConnection reader = make_saved_connection(encode_command(Command::kRead, 3));
  SavedConnection third = make_saved_connection(encode_command(Command::kWrite, 1) + "c");
  SavedConnection second = make_saved_connection(encode_final_write("bb"));
  SavedConnection first = make_saved_connection(encode_final_write("aaa"));
  first.session.set_has_peer_closed(true);
  clients[1].is_closed = clients[2].is_closed = clients[3].is_closed = true;
  resume_connections(std::move(reader), std::move(third), std::move(second), std::move(first));
  clients[1].send_request({.command = Command::kDisconnect});
  for (const int index : {1, 2, 3}) {
    clients[index].deliver_close();
  }
  complete_requests();
  EXPECT_EQ(clients[0].receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(clients[0].received, "cba");
}

TEST_F(NbdServerTest, StopRunsWritesBeforeTheUnreadDisconnectOfAnOpenConnection) {
  TestClient& client = open_session();
  server.close_connections([](const Stream& /*stream*/) { return encode_final_write("a"); });
  scheduler.run_for(MemoryPool::kWaitTimeout);
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'a');
  EXPECT_EQ(client.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(gate.connection_count, 0);
}

TEST_F(NbdServerTest, TcpWriteNeedsOneProbeBesideAnyNumberOfUnixWrites) {
  TestClient& local = open_session();
  const auto send_unix_writes = [&] {
    for (std::size_t index = 0; index <= kSmallRequestLimit; ++index) {
      local.send_write(kBlockBytes, "b");
      volume.complete_all();
      local.receive_simple_reply();
    }
  };
  client_id.clear_process();
  std::uint64_t acknowledged_bytes = 0;
  resume_connections(make_saved_connection(
      "", [&] { return OutputProgress{clients.back().received.size(), acknowledged_bytes}; }));
  send_unix_writes();
  clients.back().send_write(0, "a");
  send_unix_writes();
  EXPECT_EQ(volume.contents[0], '\0');
  acknowledged_bytes = 1;
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'a');
}

TEST_F(NbdServerTest, UnixRequestWaitsForTcpWritesOnlyUntilTheirClientIsKnownToBeAlive) {
  TestClient& local = open_session();
  client_id.clear_process();
  OutputProgress progress{.transmitted_bytes = 16, .acknowledged_bytes = 0};
  resume_connections(make_saved_connection("", [&] { return progress; }));
  clients.back().send_write(0, "a");
  local.send_request({.command = Command::kRead, .size_bytes = 1});
  // These bytes were transmitted before the read arrived.
  progress = {.transmitted_bytes = 32, .acknowledged_bytes = 16};
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(volume.pending_operations.size(), 1);
  progress.acknowledged_bytes = 17;
  scheduler.run_for(std::chrono::seconds(1));
  EXPECT_EQ(volume.pending_operations.size(), 2);
}

TEST_F(NbdServerTest, DrainOfAClosedConnectionTakesLinearTime) {
  constexpr std::size_t kWriteCount = 8192;
  TestClient& closed = open_session();
  closed.is_closed = true;
  open_session();
  const std::clock_t start_time = std::clock();
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    closed.send_write(index * kBlockBytes, std::string(kBlockBytes, 'a'));
  }
  // Copying the input after each delivery would move 256 GiB.
  EXPECT_LT(std::clock() - start_time, 5 * CLOCKS_PER_SEC);
  EXPECT_TRUE(volume.pending_operations.empty());
  closed.send_request({.command = Command::kDisconnect});
  EXPECT_FALSE(volume.pending_operations.empty());
}

TEST_F(NbdServerTest, TcpWriteNeedsNoProbeAfterUnixRequestsToOtherChunks) {
  TestClient& local = open_session();
  client_id.clear_process();
  resume_connections(make_saved_connection("", [] { return OutputProgress(); }));
  // The first write is the only one to its chunk, and leaves the list of exact ranges.
  for (std::size_t index = 0; index <= 2 * kSmallRequestLimit; ++index) {
    local.send_write(index == 0 ? kChunkBytes : 2 * kChunkBytes, "b");
    volume.complete_all();
    local.receive_simple_reply();
  }
  clients.back().send_write(kChunkBytes - 1, "a");
  clients.back().send_write(kChunkBytes, "a");
  complete_requests();
  EXPECT_EQ(volume.contents.substr(kChunkBytes - 1, 2), "ab");
}

TEST(OvertakingRequestsTest, RequestBeyondTheChunkLimitCoversTheVolumeUntilItIsConfirmed) {
  OvertakingRequests requests;
  requests.add_request(OvertakingRequests::kWholeVolume, {.transmitted_bytes = 5});
  for (std::size_t index = 0; index < 2 * kSmallRequestLimit; ++index) {
    requests.add_request({0, 1}, {.transmitted_bytes = 7});
  }
  EXPECT_EQ(requests.find_confirmation_bytes({kChunkBytes, 1}, {}), 6U);
  EXPECT_EQ(requests.find_confirmation_bytes({1, 1}, {.acknowledged_bytes = 7}), 8U);
  EXPECT_EQ(requests.find_confirmation_bytes({1, 1}, {.acknowledged_bytes = 8}), 0U);
  EXPECT_TRUE(requests.is_empty());
}

TEST_F(NbdServerTest, DelayedWriteOfADeadTcpClientDoesNotFollowAUnixRead) {
  const TestClient& local = open_session();
  client_id.clear_process();
  for (const bool has_disconnected : {false, true}) {
    resume_connections(make_saved_connection("", [] { return OutputProgress(); }));
    TestClient& remote = clients.back();
    local.send_request({.size_bytes = 1});
    complete_requests();
    remote.send_write(0, "a");
    if (has_disconnected) {
      remote.send_request({.command = Command::kDisconnect});
    }
    complete_requests();
    remote.deliver_close();
    complete_requests();
    EXPECT_EQ(volume.contents[0], has_disconnected ? 'a' : '\0');
  }
}

TEST_F(NbdServerTest, SavedSessionKeepsPayloadThatWasReceivedInPlace) {
  Server stopping(loop, volume, gate, "disk", memory);
  proto::NbdSession session;
  session.set_size_bytes(kVolumeBytes);
  TestClient& before = clients.emplace_back();
  stopping.resume_connection(std::make_unique<TestStream>(before), session);
  before.send_request({.command = Command::kWrite, .size_bytes = 8});
  before.send_in_place("ab");
  stopping.suspend_connections();
  before.send_in_place("cde");
  // The suspended connection has not consumed those bytes, so later ones would overwrite them.
  EXPECT_TRUE(before.handler->get_receive_space(0).empty());

  TestClient& after = clients.emplace_back();
  server.resume_connection(std::make_unique<TestStream>(after),
                           *stopping.get_connections().front().save_session());
  // A resumed write starts after a delay.
  complete_requests();
  after.send_in_place("fgh");
  volume.complete_all();
  EXPECT_EQ(after.receive_simple_reply(), ErrorValue::kSuccess);
  EXPECT_EQ(volume.contents.substr(0, 8), "abcdefgh");
}

}  // namespace
}  // namespace kobalt::nbd

// An arbitrary peer talks to an RpcServer or answers an RpcChannel. Afterwards the server must hold
// no connection, and the channel must have completed each request exactly once.

#include <memory>
#include <vector>

#include "fuzz_target.h"
#include "protocol/messages/common.pb.h"
#include "protocol/rpc/rpc_server.h"
#include "sim/simulated_process.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId kClusterId = 1;
constexpr Method<proto::ServerUpdate, proto::ServerUpdate> kHoldMethod{1};
constexpr MethodId kEchoMethod = 2;

enum class Step : std::uint8_t { kSendHandshake, kSendFrame, kSendBytes, kWait, kActLocally };

class Session {
 public:
  void fuzz_server(ByteReader& input) {
    if (const std::size_t limit_bytes = input.read_fixed<std::uint8_t>() * kBlockBytes) {
      context_.memory_budget = std::make_shared<MemoryBudget>(limit_bytes);
    }
    RpcServer server(context_);
    std::vector<Responder> responders;
    server.register_method(kHoldMethod,
                           [&](const proto::ServerUpdate& /*request*/, Responder responder) {
                             responders.push_back(std::move(responder));
                           });
    server.register_handler(kEchoMethod, [](Message request, Responder responder) {
      responder.send_reply(std::move(request));
    });
    set_peer_stream(process_.network->connect(server.listen("host:1").value()));
    run_steps(input, [&] { responders.clear(); });
    responders.clear();
    scheduler_.run_for(130s);
    KOBALT_CHECK(server.get_connection_count() == 0);
    KOBALT_CHECK(!context_.memory_budget || context_.memory_budget->get_used_bytes() == 0);
  }

  void fuzz_channel(ByteReader& input) {
    const auto listener = process_.network->listen(
        "host:1", [this](std::unique_ptr<Stream> stream) { set_peer_stream(std::move(stream)); });
    RpcChannel channel(context_, "host:1");
    int pending_count = 0;
    const auto send_request = [&] {
      ++pending_count;
      channel.call_method(kHoldMethod, {}, 2s, [&](const auto& /*reply*/) { --pending_count; });
      scheduler_.run_for(10ms);
    };
    send_request();
    run_steps(input, send_request);
    scheduler_.run_for(3s);
    KOBALT_CHECK(pending_count == 0);
  }

 private:
  void set_peer_stream(std::unique_ptr<Stream> stream) {
    peer_stream_ = std::move(stream);
    peer_stream_->set_handler(peer_handler_);
  }

  void run_steps(ByteReader& input, absl::FunctionRef<void()> act_locally) {
    while (input.get_remaining_bytes() > 0) {
      switch (input.read_fixed<Step>()) {
        case Step::kSendHandshake:
          peer_stream_->send_bytes(encode_handshake(kClusterId));
          break;
        case Step::kSendFrame:
          send_frame(input);
          break;
        case Step::kSendBytes:
          peer_stream_->send_bytes(read_short_bytes(input));
          break;
        case Step::kWait:
          scheduler_.run_for(input.read_fixed<std::uint8_t>() * 10ms);
          break;
        case Step::kActLocally:
          act_locally();
          break;
      }
    }
    scheduler_.run_for(1s);
  }

  /// Sends arbitrary fields with a valid checksum, in two pieces.
  void send_frame(ByteReader& input) {
    const auto read_byte = [&] { return input.read_fixed<std::uint8_t>(); };
    const FrameHeader header{static_cast<FrameType>(read_byte()), read_byte(), input.read_varint()};
    const Message message{read_short_bytes(input), Buffer::allocate_zeroed(read_byte() * 100)};
    const ClusterVersion version =
        read_byte() % 2 == 0 ? ClusterVersion::kVersion1 : kCurrentVersion;
    std::string frame(to_string_view(encode_frame_header(header, message, version)));
    frame.append(to_string_view(message.metadata)).append(to_string_view(message.data.get_span()));
    const std::size_t split_index = read_byte() % frame.size();
    peer_stream_->send_bytes(to_byte_span(frame).first(split_index));
    scheduler_.run_for(1ms);
    peer_stream_->send_bytes(to_byte_span(frame).subspan(split_index));
  }

  Scheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  SimulatedProcess process_{scheduler_, network_, "host"};
  RpcContext context_{process_.loop, *process_.network, kClusterId};
  DiscardingHandler peer_handler_;
  std::unique_ptr<Stream> peer_stream_;
};

}  // namespace

void test_input(ByteReader& input) {
  if (input.read_fixed<std::uint8_t>() % 2 == 0) {
    Session().fuzz_server(input);
  } else {
    Session().fuzz_channel(input);
  }
}

}  // namespace kobalt

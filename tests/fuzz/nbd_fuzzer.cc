// An arbitrary NBD client must cause only valid volume operations, and leave no connection behind.

#include <algorithm>
#include <memory>
#include <vector>

#include "checking_volume.h"
#include "fuzz_target.h"
#include "gateway/exports/test_support.h"
#include "gateway/nbd/nbd_codec.h"
#include "gateway/nbd/nbd_server.h"
#include "sim/simulated_process.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

enum class Step : std::uint8_t { kSendOption, kSendRequest, kSendBytes, kWait, kReconnect };

/// Mostly returns a multiple of 512 near the volume's range, which random bytes rarely are.
std::uint64_t read_byte_count(ByteReader& input) {
  return input.read_fixed<std::uint8_t>() < 192
             ? input.read_fixed<std::uint8_t>() * 9 * kSectorBytes
             : input.read_fixed<std::uint64_t>();
}

void send_option(Stream& stream, ByteReader& input) {
  const std::uint32_t option = input.read_fixed<std::uint8_t>();
  const ByteSpan data = read_short_bytes(input);
  stream.send_bytes(
      nbd::encode_fields(nbd::kOptionMagic, option, static_cast<std::uint32_t>(data.size())));
  stream.send_bytes(data);
}

void send_request(Stream& stream, ByteReader& input) {
  const std::uint16_t flags = input.read_fixed<std::uint8_t>();
  const auto command = static_cast<nbd::Command>(input.read_fixed<std::uint8_t>() % 9);
  const std::uint64_t offset_bytes = read_byte_count(input);
  const auto size_bytes = static_cast<std::uint32_t>(read_byte_count(input));
  const std::uint64_t cookie = input.get_remaining_bytes();
  stream.send_bytes(
      nbd::encode_fields(nbd::kRequestMagic, flags, command, cookie, offset_bytes, size_bytes));
  if (command == nbd::Command::kWrite && size_bytes <= kVolumeBytes) {
    stream.send_buffer(Buffer::allocate_zeroed(size_bytes));
  }
}

}  // namespace

void test_input(ByteReader& input) {
  Scheduler scheduler(1);
  SimulatedNetwork network(scheduler);
  SimulatedProcess process(scheduler, network, "host");
  CheckingVolume volume(process.loop, 1ms);
  CountingGate gate;
  MemoryPool memory(64 * kMiB);
  nbd::Server server(process.loop, volume, gate, "v", memory);
  const auto listener = process.network->listen("host:1", [&](std::unique_ptr<Stream> accepted) {
    server.accept_connection(std::move(accepted), make_local_client());
  });
  KOBALT_CHECK(listener);

  DiscardingHandler handler;
  std::unique_ptr<Stream> stream;
  for (Step step = Step::kReconnect; !input.has_failed(); step = input.read_fixed<Step>()) {
    switch (step) {
      case Step::kSendOption:
        send_option(*stream, input);
        break;
      case Step::kSendRequest:
        send_request(*stream, input);
        break;
      case Step::kSendBytes:
        stream->send_bytes(read_short_bytes(input));
        break;
      case Step::kWait:
        scheduler.run_for(5ms);
        break;
      case Step::kReconnect:
        stream = process.network->connect("host:1");
        stream->set_handler(handler);
        stream->send_bytes(nbd::encode_fields(std::uint32_t{input.read_fixed<std::uint8_t>()}));
        break;
    }
  }
  scheduler.run_for(10s);
  stream.reset();
  scheduler.run_for(10s);
  KOBALT_CHECK(server.get_connections().empty());
}

}  // namespace kobalt

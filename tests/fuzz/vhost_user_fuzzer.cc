// An arbitrary front end and guest must cause only valid volume operations, and leak nothing.

#include "checking_volume.h"
#include "fuzz_target.h"
#include "gateway/vhost_user/test_front_end.h"

namespace kobalt {
namespace {

using vhost_user::TestFrontEnd;

constexpr std::uint64_t kMemoryBytes = 4096;
constexpr std::size_t kPoolBytes = 64 * kMiB;

enum class Step : std::uint8_t {
  kSendRequest,
  kSendBytes,
  kWriteDescriptor,
  kWriteMemory,
  kSubmitChain,
  kReconnect,
};

/// Mostly returns a multiple of 16 within the memory, which random bytes rarely are.
std::uint64_t read_byte_count(ByteReader& input) {
  return input.read_fixed<std::uint8_t>() < 192 ? input.read_fixed<std::uint8_t>() * 16
                                                : input.read_fixed<std::uint64_t>();
}

std::string read_text(ByteReader& input) {
  return std::string(to_string_view(read_short_bytes(input)));
}

void send_request(TestFrontEnd& guest, ByteReader& input) {
  const auto type = static_cast<vhost_user::RequestType>(input.read_fixed<std::uint8_t>() % 41);
  const std::uint8_t descriptor_kind = input.read_fixed<std::uint8_t>() % 3;
  if (descriptor_kind == 0) {
    guest.send_request(type, read_text(input));
  } else {
    guest.send_request(
        type, read_text(input),
        {descriptor_kind == 1 ? guest.get_memory_descriptor() : guest.get_kick_descriptor()});
  }
  guest.receive_bytes();
}

void write_descriptor(TestFrontEnd& guest, ByteReader& input) {
  // Those beyond the queue's size serve as indirect tables.
  const auto index = input.read_fixed<std::uint8_t>();
  guest.write_descriptor(
      index, {read_byte_count(input), static_cast<std::uint32_t>(read_byte_count(input)),
              input.read_fixed<std::uint8_t>(), input.read_fixed<std::uint8_t>()});
}

void run_steps(LinuxEventLoop& loop, vhost_user::Server& server, ByteReader& input) {
  TestFrontEnd guest(loop, kMemoryBytes);
  for (Step step = Step::kReconnect; !input.has_failed(); step = input.read_fixed<Step>()) {
    switch (step) {
      case Step::kSendRequest:
        send_request(guest, input);
        break;
      case Step::kSendBytes:
        guest.send_bytes(read_text(input));
        break;
      case Step::kWriteDescriptor:
        write_descriptor(guest, input);
        break;
      case Step::kWriteMemory: {
        const std::uint64_t address = input.read_fixed<std::uint16_t>() % (kMemoryBytes - 256);
        guest.write_memory(address, read_text(input));
        break;
      }
      case Step::kSubmitChain:
        guest.submit_chain(input.read_fixed<std::uint8_t>());
        break;
      case Step::kReconnect:
        guest.connect_to(server);
        guest.start_device(std::uint64_t{input.read_fixed<std::uint8_t>()} << 25);
        break;
    }
  }
}

}  // namespace

void test_input(ByteReader& input) {
  const std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  CheckingVolume volume(*loop, Duration::zero());
  CountingGate gate;
  MemoryPool memory(kPoolBytes);
  vhost_user::Server server(*loop, volume, gate, {"v", "serial"}, memory);
  run_steps(*loop, server, input);
  loop->run_until([&] { return server.get_connection_count() == 0; });
  loop->run_until([&] {
    return memory.try_borrow(nullptr, kPoolBytes, /*is_guaranteed=*/false, loop->get_time());
  });
}

}  // namespace kobalt

#pragma once

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <initializer_list>
#include <string>

#include "gateway/exports/test_support.h"
#include "gateway/vhost_user/server.h"
#include "io/descriptor_passing.h"

namespace kobalt::vhost_user {

/// A front end and its guest's driver with one queue, on the server's own loop. Guest addresses
/// equal the front end's, and are offsets into one file.
class TestFrontEnd {
 public:
  static constexpr std::uint16_t kQueueSize = 16;
  static constexpr std::uint64_t kAvailableAddress = 256;
  static constexpr std::uint64_t kUsedAddress = 320;
  /// The memory from here on is the test's.
  static constexpr std::uint64_t kFreeAddress = 512;

  TestFrontEnd(LinuxEventLoop& loop, std::uint64_t memory_bytes) : loop_(loop) {
    resize_memory(memory_bytes);
    mapping_ = SharedMapping::map_file(memory_file_, {memory_bytes, 0}).value();
  }

  /// Closes the previous connection, as a crash of the gateway does.
  void connect_to(Server& server) {
    std::array<int, 2> ends{};
    KOBALT_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    socket_ = FileDescriptor(ends[0]);
    server.accept_connection(FileDescriptor(ends[1]), make_local_client());
  }

  void start_device(std::uint64_t features = kVersion1Feature) {
    configure_device(features);
    start_queue();
  }

  void configure_device(std::uint64_t features) {
    const RegionDescription region{.size_bytes = mapping_.get_bytes().size()};
    send_request(RequestType::kSetFeatures, encode_struct(features));
    send_request(RequestType::kSetMemoryTable,
                 encode_struct(std::uint64_t{1}) + encode_struct(region),
                 {get_memory_descriptor()});
    send_request(RequestType::kSetQueueSize, encode_struct(QueueValue{0, kQueueSize}));
    send_request(RequestType::kSetQueueAddresses,
                 encode_struct(QueueAddresses{0, 0, 0, kUsedAddress, kAvailableAddress}));
  }

  void start_queue() {
    send_request(RequestType::kSetQueueKick, encode_struct(std::uint64_t{0}),
                 {get_kick_descriptor()});
  }

  void send_request(RequestType type, const std::string& payload,
                    std::initializer_list<int> descriptors = {}) {
    const Header header{type, kVersion, static_cast<std::uint32_t>(payload.size())};
    send_bytes(encode_struct(header) + payload, descriptors);
  }

  /// Has no effect once the server has closed the connection.
  void send_bytes(const std::string& bytes, std::initializer_list<int> descriptors = {}) {
    std::ignore = send_with_descriptors(socket_.get_number(), to_byte_span(bytes), descriptors);
    run_loop();
  }

  /// Returns what has arrived.
  std::string receive_bytes() {
    std::string bytes(kMaxPayloadBytes, '\0');
    bytes.resize(std::max<ssize_t>(::recv(socket_.get_number(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  /// Makes the chain at `head_index` available, and notifies the device.
  void submit_chain(std::uint16_t head_index) {
    write_memory(kAvailableAddress + 4 + 2 * (available_index_ % kQueueSize),
                 encode_struct(head_index));
    write_memory(kAvailableAddress + 2, encode_struct(++available_index_));
    ::eventfd_write(get_kick_descriptor(), 1);
    run_loop();
  }

  void write_descriptor(std::uint16_t index, const Descriptor& descriptor) {
    write_memory(index * sizeof(descriptor), encode_struct(descriptor));
  }
  void write_memory(std::uint64_t address, std::string_view bytes) {
    copy_bytes(to_byte_span(bytes), &mapping_.get_bytes()[address]);
  }
  [[nodiscard]] std::string_view read_memory(std::uint64_t address, std::size_t size_bytes) const {
    return to_string_view(mapping_.get_bytes().subspan(address, size_bytes));
  }
  void resize_memory(std::uint64_t size_bytes) const {
    KOBALT_CHECK(::ftruncate(get_memory_descriptor(), static_cast<off_t>(size_bytes)) == 0);
  }

  void run_loop() { loop_.run_once({}); }
  [[nodiscard]] int get_memory_descriptor() const { return memory_file_.get_number(); }
  [[nodiscard]] int get_kick_descriptor() const { return kick_.get_number(); }

 private:
  LinuxEventLoop& loop_;
  FileDescriptor memory_file_{::memfd_create("guest", 0)};
  SharedMapping mapping_;
  FileDescriptor kick_{::eventfd(0, EFD_NONBLOCK)};
  FileDescriptor socket_;
  std::uint16_t available_index_ = 0;
};

}  // namespace kobalt::vhost_user

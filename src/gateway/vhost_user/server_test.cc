#include "gateway/vhost_user/server.h"

#include <gtest/gtest.h>
#include <linux/virtio_blk.h>

#include "gateway/vhost_user/test_front_end.h"

namespace kobalt::vhost_user {
namespace {

constexpr std::uint64_t kVolumeBytes = 40 * kMiB;
constexpr std::uint64_t kMemoryBytes = 41 * kMiB;
constexpr std::uint64_t kDataAddress = 8192;
constexpr char kPendingStatus = '?';

/// The parameter is whether the driver uses event indexes.
class VhostUserServerTest : public ::testing::TestWithParam<bool> {
 protected:
  VhostUserServerTest() { reconnect_guest(); }

  static std::uint64_t get_features() {
    return kVersion1Feature | (GetParam() ? kEventIndexFeature : 0);
  }

  void reconnect_guest() {
    guest.connect_to(server);
    guest.start_device(get_features());
  }

  /// Each slot has three descriptors, a header and a status.
  static std::uint64_t get_header_address(int slot) {
    return TestFrontEnd::kFreeAddress + 32 * slot;
  }

  void submit_request(int slot, std::uint32_t type, std::uint64_t sector,
                      GuestRange data = {kDataAddress, kSectorBytes}) {
    const std::uint16_t head = 3 * slot;
    const std::uint16_t middle = head + 1;
    const std::uint16_t tail = head + 2;
    const std::uint16_t data_flags =
        Descriptor::kHasNext | (type == VIRTIO_BLK_T_IN ? Descriptor::kIsWritable : 0);
    const std::uint64_t address = get_header_address(slot);
    guest.write_memory(address, encode_struct(virtio_blk_outhdr{type, 0, sector}) + kPendingStatus);
    guest.write_descriptor(head, {address, kBlockHeaderBytes, Descriptor::kHasNext, middle});
    guest.write_descriptor(middle, {data.address, data.size_bytes, data_flags, tail});
    guest.write_descriptor(tail, {address + kBlockHeaderBytes, 1, Descriptor::kIsWritable, 0});
    guest.submit_chain(head);
  }

  void submit_write_with_status(std::uint64_t status_address, std::uint32_t status_bytes) {
    guest.write_memory(kDataAddress, encode_struct(virtio_blk_outhdr{VIRTIO_BLK_T_OUT, 0, 0}));
    guest.write_descriptor(
        0, {kDataAddress, kBlockHeaderBytes + kSectorBytes, Descriptor::kHasNext, 1});
    guest.write_descriptor(1, {status_address, status_bytes, Descriptor::kIsWritable, 0});
    guest.submit_chain(0);
  }

  void complete_requests() {
    while (!volume.pending_operations.empty()) {
      volume.complete_all();
      guest.run_loop();
    }
  }

  [[nodiscard]] char get_status(int slot) const {
    return guest.read_memory(get_header_address(slot) + kBlockHeaderBytes, 1)[0];
  }
  [[nodiscard]] int get_used_count() const {
    return guest.read_memory(TestFrontEnd::kUsedAddress + 2, 1)[0];
  }

  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  MemoryVolume volume{kVolumeBytes};
  CountingGate gate;
  MemoryPool memory{64 * kMiB};
  Server server{*loop, volume, gate, {"disk", "serial"}, memory};
  TestFrontEnd guest{*loop, kMemoryBytes};
};

TEST_P(VhostUserServerTest, WritesTheDataAsItWasWhenTheRequestStarted) {
  guest.write_memory(kDataAddress, "before");
  submit_request(0, VIRTIO_BLK_T_OUT, 1);
  guest.write_memory(kDataAddress, "during");
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(volume.contents.substr(kSectorBytes, 6), "before");
}

TEST_P(VhostUserServerTest, ReadsMoreThanTheVolumesLargestRequest) {
  volume.contents.back() = 'z';
  submit_request(0, VIRTIO_BLK_T_IN, 1, {kDataAddress, kVolumeBytes - kSectorBytes});
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(guest.read_memory(kDataAddress + kVolumeBytes - kSectorBytes - 1, 1), "z");
}

TEST_P(VhostUserServerTest, FailsInvalidRequestsAndContinues) {
  submit_request(0, VIRTIO_BLK_T_OUT, kVolumeBytes / kSectorBytes);
  submit_request(1, VIRTIO_BLK_T_OUT, std::uint64_t{1} << 55);
  submit_request(2, VIRTIO_BLK_T_OUT, 0, {kMemoryBytes - 1, kSectorBytes});
  submit_request(3, 99, 0);
  EXPECT_TRUE(volume.pending_operations.empty());
  submit_request(4, VIRTIO_BLK_T_IN, 0, {kMemoryBytes, kSectorBytes});
  complete_requests();
  for (const int slot : {0, 1, 2, 4}) {
    EXPECT_EQ(get_status(slot), VIRTIO_BLK_S_IOERR) << slot;
  }
  EXPECT_EQ(get_status(3), VIRTIO_BLK_S_UNSUPP);
}

TEST_P(VhostUserServerTest, UsedLengthCountsOnlyTheWrittenPrefix) {
  submit_request(0, VIRTIO_BLK_T_IN, kVolumeBytes / kSectorBytes);
  submit_request(1, VIRTIO_BLK_T_IN, 0);
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_IOERR);
  // The head and the length of each entry.
  EXPECT_EQ(guest.read_memory(TestFrontEnd::kUsedAddress + 4, 16),
            encode_struct(std::array<std::uint32_t, 4>{0, 0, 3, kSectorBytes + 1}));
}

TEST_P(VhostUserServerTest, RefusesAWriteToTheConfigurationAndContinues) {
  // The offset, the size, the flags and the new value.
  const std::string payload =
      encode_struct(std::array<std::uint32_t, 3>{offsetof(virtio_blk_config, wce), 1, 0}) + '\1';
  guest.send_request(RequestType::kSetConfig, payload);
  EXPECT_EQ(guest.receive_bytes(), "");
  const Header header{RequestType::kSetConfig, kVersion | kNeedReplyFlag,
                      static_cast<std::uint32_t>(payload.size())};
  guest.send_bytes(encode_struct(header) + payload);
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(std::uint64_t{1})));
  submit_request(0, VIRTIO_BLK_T_IN, 0);
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
}

TEST_P(VhostUserServerTest, DescriptorLoopBreaksTheQueueWhichCanStillBeStopped) {
  guest.write_descriptor(15, {0, 0, Descriptor::kHasNext, 15});
  guest.submit_chain(15);
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  EXPECT_TRUE(volume.pending_operations.empty());
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(QueueValue{0, 0})));
}

TEST_P(VhostUserServerTest, SurvivesTruncationOfTheGuestsMemory) {
  submit_request(0, VIRTIO_BLK_T_IN, 0);
  guest.resize_memory(0);
  complete_requests();
  guest.send_request(RequestType::kGetQueueCount, "");
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(std::uint64_t{kMaxQueueCount})));
}

/// The requests' data is in a second region, whose file can be truncated alone.
class MemoryFaultTest : public VhostUserServerTest {
 protected:
  static constexpr GuestRange kData{kMemoryBytes, kSectorBytes};
  static constexpr RegionDescription kRegion{
      .guest_address = kMemoryBytes, .size_bytes = kBlockBytes, .front_end_address = kMemoryBytes};

  MemoryFaultTest() { add_data_region(); }

  void resize_data_file(off_t size_bytes) const {
    ASSERT_EQ(::ftruncate(data_file.get_number(), size_bytes), 0);
  }

  void add_data_region() {
    resize_data_file(kBlockBytes);
    ASSERT_EQ(::pwrite(data_file.get_number(), "x", 1, 0), 1);
    guest.send_request(RequestType::kAddMemoryRegion,
                       encode_struct(std::uint64_t{0}) + encode_struct(kRegion),
                       {data_file.get_number()});
  }

  void remove_data_region() {
    guest.send_request(RequestType::kRemoveMemoryRegion,
                       encode_struct(std::uint64_t{0}) + encode_struct(kRegion));
  }

  void reconnect_after_close() {
    const TimePoint deadline = loop->get_time() + std::chrono::seconds(30);
    while (server.get_connection_count() > 0) {
      ASSERT_LT(loop->get_time(), deadline);
      loop->run_once(std::chrono::milliseconds(10));
    }
    guest.connect_to(server);
    guest.configure_device(get_features());
    add_data_region();
    guest.start_queue();
    complete_requests();
  }

  FileDescriptor data_file{::memfd_create("data", 0)};
};

TEST_P(MemoryFaultTest, WriteStoresNothingAndIsRepeatedAfterReconnecting) {
  volume.contents[0] = 'v';
  resize_data_file(0);
  submit_request(0, VIRTIO_BLK_T_OUT, 0, kData);
  complete_requests();
  EXPECT_EQ(volume.contents[0], 'v');
  ASSERT_EQ(get_used_count(), 0);

  reconnect_after_close();
  EXPECT_EQ(get_used_count(), 1);
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(volume.contents[0], 'x');
}

TEST_P(MemoryFaultTest, ReadStaysPendingThroughAStopAndIsRepeatedAfterReconnecting) {
  volume.contents[0] = 'v';
  submit_request(0, VIRTIO_BLK_T_IN, 0, kData);
  resize_data_file(0);
  complete_requests();
  ASSERT_EQ(get_used_count(), 0);
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  EXPECT_NE(guest.receive_bytes(), "");
  guest.start_device(get_features());

  reconnect_after_close();
  EXPECT_EQ(get_used_count(), 1);
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  char first_byte = 0;
  ASSERT_EQ(::pread(data_file.get_number(), &first_byte, 1, 0), 1);
  EXPECT_EQ(first_byte, 'v');
}

TEST_P(MemoryFaultTest, RunningReadDoesNotWriteToARemovedRegion) {
  submit_request(0, VIRTIO_BLK_T_IN, 0, kData);
  remove_data_region();
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_IOERR);
  char first_byte = 0;
  ASSERT_EQ(::pread(data_file.get_number(), &first_byte, 1, 0), 1);
  EXPECT_EQ(first_byte, 'x');
}

TEST_P(MemoryFaultTest, RequestWhoseStatusByteIsRemovedStopsTheQueue) {
  submit_write_with_status(kMemoryBytes, 1);
  ASSERT_FALSE(volume.pending_operations.empty());
  remove_data_region();
  complete_requests();
  submit_request(1, VIRTIO_BLK_T_IN, 0);
  complete_requests();
  EXPECT_EQ(get_used_count(), 0);
}

TEST_P(VhostUserServerTest, RequestWithoutASharedStatusByteStopsTheQueueAndSignalsAnError) {
  const FileDescriptor error(::eventfd(0, EFD_NONBLOCK));
  guest.send_request(RequestType::kSetQueueError, encode_struct(std::uint64_t{0}),
                     {error.get_number()});
  submit_write_with_status(kMemoryBytes, 1);
  EXPECT_TRUE(volume.pending_operations.empty());
  eventfd_t error_count = 0;
  EXPECT_EQ(::eventfd_read(error.get_number(), &error_count), 0);
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  EXPECT_NE(guest.receive_bytes(), "");
  EXPECT_EQ(get_used_count(), 0);
}

TEST_P(VhostUserServerTest, RequestWithoutAWritableByteIsNotCompleted) {
  submit_write_with_status(kDataAddress, 0);
  complete_requests();
  EXPECT_EQ(get_used_count(), 0);
}

TEST_P(VhostUserServerTest, StopOfADisabledQueueRunsNoRecoveredWrite) {
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  guest.connect_to(server);
  complete_requests();
  guest.start_device(get_features() | kProtocolFeaturesFeature);
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  EXPECT_NE(guest.receive_bytes(), "");
  EXPECT_TRUE(volume.pending_operations.empty());

  guest.send_request(RequestType::kSetQueueBase, encode_struct(QueueValue{0, 1}));
  guest.start_device(get_features());
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
}

TEST_P(VhostUserServerTest, StartsAtTheFrontEndsBase) {
  guest.connect_to(server);
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  submit_request(1, VIRTIO_BLK_T_OUT, 8);
  guest.send_request(RequestType::kSetQueueBase, encode_struct(QueueValue{0, 1}));
  guest.start_device(get_features());
  complete_requests();
  EXPECT_EQ(get_status(0), kPendingStatus);
  EXPECT_EQ(get_status(1), VIRTIO_BLK_S_OK);
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(QueueValue{0, 2})));
}

TEST_P(VhostUserServerTest, PollsAQueueWithoutAKickDescriptor) {
  guest.send_request(RequestType::kSetQueueKick, encode_struct(kNoDescriptorFlag));
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  for (int count = 0; count < 100 && volume.pending_operations.empty(); ++count) {
    loop->run_once(std::chrono::milliseconds(10));
  }
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
}

TEST_P(VhostUserServerTest, AnswersFailedMessagesAndContinues) {
  guest.send_request(RequestType::kGetConfig, encode_struct(std::array<std::uint32_t, 5>{252, 8}));
  EXPECT_EQ(guest.receive_bytes().size(), sizeof(Header));
  const Header header{RequestType::kSetQueueSize, kVersion | kNeedReplyFlag, sizeof(QueueValue)};
  guest.send_bytes(encode_struct(header) + encode_struct(QueueValue{kMaxQueueCount, 1}));
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(std::uint64_t{1})));
  EXPECT_EQ(server.get_connection_count(), 1U);
}

TEST_P(VhostUserServerTest, FlushWithoutALeaseChecksForAFence) {
  volume.has_lease = false;
  submit_request(0, VIRTIO_BLK_T_FLUSH, 0);
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  submit_request(1, VIRTIO_BLK_T_FLUSH, 0);
  volume.failure = ErrorCode::kFenced;
  complete_requests();
  EXPECT_EQ(get_status(1), VIRTIO_BLK_S_IOERR);
}

TEST_P(VhostUserServerTest, SecondDeviceOnQemusConnectionGetsTheSameProtocolFeatures) {
  guest.connect_to(server);
  guest.send_request(RequestType::kGetProtocolFeatures, "");
  const std::string expected = guest.receive_bytes();
  guest.send_request(RequestType::kSetBackEndChannel, "", {guest.get_kick_descriptor()});
  guest.send_request(RequestType::kSetOwner, "");
  guest.send_request(RequestType::kGetProtocolFeatures, "");
  EXPECT_EQ(guest.receive_bytes(), expected);
}

TEST_P(VhostUserServerTest, RepeatsExactlyTheIncompleteRequestsAfterReconnecting) {
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  submit_request(1, VIRTIO_BLK_T_OUT, 8);
  volume.complete_newest();
  guest.run_loop();
  reconnect_guest();
  // The repetition waits for the write of the closed connection.
  ASSERT_EQ(volume.pending_operations.size(), 1U);
  volume.complete_newest();
  EXPECT_EQ(volume.pending_operations.size(), 1U);
  EXPECT_EQ(get_status(0), kPendingStatus);
  complete_requests();
  EXPECT_EQ(get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(get_used_count(), 2);
}

TEST_P(VhostUserServerTest, AnotherGatewayFindsTheIncompleteRequestsInTheGuestsMemory) {
  for (const int slot : {0, 1, 2, 3}) {
    submit_request(slot, VIRTIO_BLK_T_OUT, 8 * slot);
  }
  volume.complete_newest();
  volume.complete_newest();
  guest.run_loop();

  MemoryVolume destination_volume{kVolumeBytes};
  Server destination_server{*loop, destination_volume, gate, {"disk", "serial"}, memory};
  TestFrontEnd destination{*loop, kMemoryBytes};
  destination.write_memory(0, guest.read_memory(0, kDataAddress));
  destination.write_memory(kDataAddress, "x");
  destination.connect_to(destination_server);
  destination.start_device(get_features());
  destination_volume.complete_all();
  destination.run_loop();
  for (const int slot : {0, 1, 2, 3}) {
    EXPECT_EQ(destination_volume.contents[slot * kBlockBytes], slot < 2 ? 'x' : '\0') << slot;
  }
  EXPECT_EQ(destination.read_memory(TestFrontEnd::kUsedAddress + 2, 1)[0], 4);
}

TEST_P(VhostUserServerTest, RepeatedWriteDoesNotRevertALaterOne) {
  constexpr std::uint64_t kOffsetBytes = kChunkBytes - kSectorBytes;
  // Each earlier write takes effect only in its first chunk. The heads occur in both orders.
  guest.write_memory(kDataAddress, "earlier");
  guest.write_memory(2 * kDataAddress, "later");
  for (const int index : {0, 1}) {
    const std::uint64_t offset_bytes = kOffsetBytes + std::uint64_t{kChunkBytes} * index;
    submit_request(3 * index, VIRTIO_BLK_T_OUT, offset_bytes / kSectorBytes,
                   {kDataAddress, 2 * kSectorBytes});
    volume.pending_operations.pop_back();
    complete_requests();
    ASSERT_EQ(volume.contents[offset_bytes], 'e');
    submit_request(1 + index, VIRTIO_BLK_T_OUT, offset_bytes / kSectorBytes,
                   {2 * kDataAddress, kSectorBytes});
    complete_requests();
  }
  // A request that overlaps nothing overtakes them.
  submit_request(4, VIRTIO_BLK_T_OUT, 0);
  complete_requests();
  EXPECT_EQ(get_status(4), VIRTIO_BLK_S_OK);

  Server next_server{*loop, volume, gate, {"disk", "serial"}, memory};
  guest.connect_to(next_server);
  guest.start_device(get_features());
  complete_requests();
  EXPECT_EQ(get_used_count(), 5);
  EXPECT_EQ(volume.contents[kOffsetBytes], 'l');
  EXPECT_EQ(volume.contents[kOffsetBytes + kChunkBytes], 'l');
}

TEST_P(VhostUserServerTest, QueueStopsWhenItsRunningRequestsHaveCompleted) {
  submit_request(0, VIRTIO_BLK_T_IN, 0, {kDataAddress + kSectorBytes, kBlockBytes});
  guest.send_request(RequestType::kGetQueueBase, encode_struct(QueueValue{}));
  submit_request(1, VIRTIO_BLK_T_IN, 0);
  EXPECT_EQ(guest.receive_bytes(), "");

  complete_requests();
  EXPECT_TRUE(guest.receive_bytes().ends_with(encode_struct(QueueValue{0, 1})));
  EXPECT_EQ(get_status(1), kPendingStatus);
}

TEST_P(VhostUserServerTest, WritesTheEventIndexOnlyIfTheDriverHasOne) {
  constexpr std::uint64_t kAddress = TestFrontEnd::kUsedAddress + 4 + 8 * TestFrontEnd::kQueueSize;
  submit_request(1, VIRTIO_BLK_T_OUT, 0);
  reconnect_guest();
  complete_requests();
  EXPECT_EQ(guest.read_memory(kAddress, 1)[0], GetParam() ? 1 : 0);
  // The flags, the index, and the entry's head and length.
  EXPECT_EQ(guest.read_memory(TestFrontEnd::kUsedAddress, 12),
            encode_struct(std::array<std::uint16_t, 6>{0, 1, 3, 0, 1, 0}));
}

TEST_P(VhostUserServerTest, RepeatsTheRequestWhoseCompletionACrashInterrupted) {
  submit_request(0, VIRTIO_BLK_T_OUT, 0);
  submit_request(1, VIRTIO_BLK_T_OUT, 8);
  volume.complete_newest();
  guest.run_loop();
  complete_requests();
  // Undoes the last store of the completion of slot 0.
  guest.write_memory(TestFrontEnd::kUsedAddress,
                     encode_struct(std::array<std::uint16_t, 2>{
                         GetParam() ? std::uint16_t{0} : std::uint16_t{1}, 1}));
  guest.write_memory(kDataAddress, "x");
  reconnect_guest();
  complete_requests();
  EXPECT_EQ(get_used_count(), 2);
  EXPECT_EQ(volume.contents[0], 'x');
  EXPECT_EQ(volume.contents[kBlockBytes], '\0');
}

INSTANTIATE_TEST_SUITE_P(EventIndex, VhostUserServerTest, ::testing::Bool());
INSTANTIATE_TEST_SUITE_P(EventIndex, MemoryFaultTest, ::testing::Bool());

}  // namespace
}  // namespace kobalt::vhost_user

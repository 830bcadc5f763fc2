#include "gateway/vhost_user/session.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace kobalt::vhost_user {
namespace {

/// Without a log of changed pages, QEMU refuses to migrate. It would drop the log unread whenever
/// the gateway restarts, and the guest would arrive with outdated pages.
constexpr std::uint64_t kProtocolFeatures =
    kMultipleQueuesFeature | kReplyAckFeature | kBackEndChannelFeature | kConfigFeature;
constexpr std::size_t kMaxConfigBytes = 256;
/// Some releases of QEMU handle the report while they wait for another reply, and then confuse the
/// replies. So it is sent once the front end has been silent for this long.
constexpr Duration kSizeReportDelay = std::chrono::milliseconds(200);
/// A front end starts its queues in turn, and does not say which ones its guest leaves unused.
constexpr Duration kQueueStartTimeout = std::chrono::milliseconds(50);
/// QEMU 7.2 mishandles a disconnect unless its device has completely started. So a fault is
/// reported once the front end has been silent for this long, and not while the device is stopped.
constexpr Duration kFaultReportDelay = std::chrono::seconds(1);

struct ConfigRange {
  std::uint32_t offset_bytes;
  std::uint32_t size_bytes;
  std::uint32_t flags;
};

Session::Reply make_number_reply(std::uint64_t number) { return Body{encode_struct(number)}; }

/// The result is not open if the request has no descriptor.
FileDescriptor take_descriptor(Body& request) {
  return request.descriptors.empty() ? FileDescriptor() : std::move(request.descriptors.front());
}

}  // namespace

Session::Session(LinuxEventLoop& loop, Executor& executor, const DiskIdentity& identity,
                 Task fault_handler)
    : loop_(loop),
      memory_(loop),
      admission_([this] { return is_recovering(); }, [this] { schedule_queues(); }),
      context_{executor, memory_, identity, admission_, [this] { schedule_fault_report(); }},
      queue_start_timer_(loop),
      size_report_timer_(loop),
      fault_handler_(std::move(fault_handler)),
      fault_report_timer_(loop) {}

void Session::handle_request(RequestType type, Body request, Callback<Reply> callback) {
  if (memory_.has_faulted()) {
    fault_report_timer_.cancel();
    schedule_fault_report();
  }
  ByteReader reader(to_byte_span(request.payload));
  if (type != RequestType::kGetQueueBase) {
    schedule_size_report();
    Result<Reply> reply = answer_query(type, reader, request);
    if (reader.has_failed()) {
      reply = make_error(ErrorCode::kProtocolError, "payload_bytes={} is too short",
                         request.payload.size());
    }
    callback(std::move(reply));
    return;
  }
  is_starting_ = false;
  const std::uint32_t queue_index = read_struct<QueueValue>(reader).queue_index;
  if (const Result<QueueService*> queue = find_queue(queue_index); !queue) {
    callback(forward_error(queue));
  } else {
    (*queue)->stop_queue([queue_index, callback = std::move(callback)](std::uint16_t base) mutable {
      callback(Reply(Body{encode_struct(QueueValue{queue_index, base})}));
    });
  }
}

Result<Session::Reply> Session::answer_query(RequestType type, ByteReader& reader, Body& request) {
  switch (type) {
    case RequestType::kGetFeatures:
      return make_number_reply(get_offered_features());
    case RequestType::kGetProtocolFeatures:
      // libblkio, which sets the owner first, requires memory slots. With them QEMU would send each
      // region only once, but QEMU 7.2 does not notice a new gateway while its guest is paused.
      // A device that QEMU adds again finds the owner set, but only QEMU has a back-end channel.
      has_memory_slots_ = has_owner_ && !back_end_channel_.is_open();
      if (has_memory_slots_) {
        return make_number_reply(kProtocolFeatures | kMemorySlotsFeature);
      }
      return admit_guest().map([] { return make_number_reply(kProtocolFeatures); });
    case RequestType::kGetQueueCount:
      return make_number_reply(kMaxQueueCount);
    case RequestType::kGetMaxRegionCount:
      return make_number_reply(GuestMemory::kMaxRegionCount);
    case RequestType::kGetConfig:
      return read_config(reader);
    default:
      return configure_device(type, reader, request).map([] { return Reply(); });
  }
}

Result<void> Session::configure_device(RequestType type, ByteReader& reader, Body& request) {
  switch (type) {
    case RequestType::kSetOwner:
      has_owner_ = true;
      return {};
    case RequestType::kResetOwner:
    case RequestType::kSetProtocolFeatures:
    case RequestType::kSetConfig:
      return {};
    case RequestType::kSetFeatures:
      return set_features(reader.read_fixed<std::uint64_t>());
    case RequestType::kSetMemoryTable:
      return admit_guest().and_then([&] { return set_memory_table(reader, request); });
    case RequestType::kAddMemoryRegion:
      reader.read_fixed<std::uint64_t>();
      return add_region(read_struct<RegionDescription>(reader), take_descriptor(request));
    case RequestType::kRemoveMemoryRegion:
      reader.read_fixed<std::uint64_t>();
      return memory_.remove_region(read_struct<RegionDescription>(reader));
    case RequestType::kSetBackEndChannel:
      back_end_channel_ = take_descriptor(request);
      return admit_guest();
    default:
      return configure_queue(type, reader, request);
  }
}

Result<void> Session::configure_queue(RequestType type, ByteReader& reader, Body& request) {
  // Every such payload starts with the queue's index.
  auto queue_index = ByteReader(reader).read_fixed<std::uint32_t>();
  if (type == RequestType::kSetQueueKick || type == RequestType::kSetQueueCall ||
      type == RequestType::kSetQueueError) {
    queue_index %= kMaxQueueCount;
  }
  const Result<QueueService*> found = find_queue(queue_index);
  if (!found) {
    return forward_error(found);
  }
  QueueService& queue = **found;
  switch (type) {
    case RequestType::kSetQueueSize:
      queue.get_settings().size = read_struct<QueueValue>(reader).value;
      return {};
    case RequestType::kSetQueueBase:
      queue.get_settings().next_available_index = read_struct<QueueValue>(reader).value;
      return {};
    case RequestType::kSetQueueAddresses:
      queue.get_settings().addresses = read_struct<QueueAddresses>(reader);
      return {};
    case RequestType::kSetQueueEnabled:
      queue.set_enabled(read_struct<QueueValue>(reader).value != 0);
      return {};
    case RequestType::kSetQueueCall:
      queue.set_call(take_descriptor(request));
      return {};
    case RequestType::kSetQueueError:
      queue.set_error(take_descriptor(request));
      return {};
    case RequestType::kSetQueueKick:
      if (request.descriptors.empty() &&
          (reader.read_fixed<std::uint64_t>() & kNoDescriptorFlag) == 0) {
        return make_error(ErrorCode::kProtocolError, "queue_index={} got no kick descriptor",
                          queue_index);
      }
      queue.get_settings().has_event_index = (features_ & kEventIndexFeature) != 0;
      if ((features_ & kProtocolFeaturesFeature) == 0) {
        queue.set_enabled(true);
      }
      admission_.begin_recovery();
      queue_start_timer_.start(kQueueStartTimeout, [this] { schedule_queues(); });
      return queue.start_queue(take_descriptor(request));
    default:
      return make_error(ErrorCode::kProtocolError, "the request is not supported");
  }
}

Result<void> Session::admit_guest() {
  has_guest_ = has_guest_ || guest_handler_();
  return has_guest_ ? Result<void>() : make_error(ErrorCode::kInUse, "the guest was refused");
}

Result<void> Session::add_region(const RegionDescription& region, const FileDescriptor& file) {
  // A front end without a guest, such as libblkio, has only its own addresses.
  return (region.guest_address == region.front_end_address ? Result<void>() : admit_guest())
      .and_then([&] { return memory_.add_region(region, file); });
}

Result<void> Session::set_features(std::uint64_t features) {
  constexpr std::uint64_t kIncompatibleFeatures = make_feature(33) | make_feature(34);
  if ((features & kIncompatibleFeatures) != 0) {
    return make_error(ErrorCode::kProtocolError,
                      "features={:#x} include an IOMMU or packed rings, which were not offered",
                      features);
  }
  features_ = features;
  is_starting_ = true;
  return {};
}

Result<void> Session::set_memory_table(ByteReader& reader, const Body& request) {
  const auto region_count = static_cast<std::uint32_t>(reader.read_fixed<std::uint64_t>());
  if (region_count != request.descriptors.size()) {
    return make_error(ErrorCode::kProtocolError, "region_count={} but descriptor_count={}",
                      region_count, request.descriptors.size());
  }
  memory_.remove_all_regions();
  Result<void> result;
  for (const FileDescriptor& file : request.descriptors) {
    result = result.and_then(
        [&] { return memory_.add_region(read_struct<RegionDescription>(reader), file); });
  }
  return result;
}

Session::Reply Session::read_config(ByteReader& reader) {
  const auto range = read_struct<ConfigRange>(reader);
  if (std::uint64_t{range.offset_bytes} + range.size_bytes > kMaxConfigBytes) {
    // An empty payload reports the error.
    return Body();
  }
  const Volume& volume = context_.executor.get_volume();
  reported_size_bytes_ = volume.get_size_bytes();
  std::string config = encode_device_config(volume);
  config.resize(kMaxConfigBytes);
  return Body{encode_struct(range) + config.substr(range.offset_bytes, range.size_bytes)};
}

void Session::schedule_size_report() {
  size_report_timer_.start(kSizeReportDelay, [this] { report_size(); });
}

void Session::report_size() {
  const std::uint64_t size_bytes = context_.executor.get_volume().get_size_bytes();
  // QEMU ignores a report while its device is stopped, so only read_config counts as a receipt.
  if (back_end_channel_.is_open() && !is_idle() && reported_size_bytes_ != size_bytes) {
    const Header header{kConfigChangeRequest, kVersion, 0};
    ::send(back_end_channel_.get_number(), &header, sizeof(header), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

void Session::schedule_fault_report() {
  if (!fault_report_timer_.is_pending()) {
    fault_report_timer_.start(kFaultReportDelay, [this] {
      if (!is_idle()) {
        std::exchange(fault_handler_, nullptr)();
      }
    });
  }
}

bool Session::is_recovering() const {
  return std::ranges::any_of(queues_, [this](const auto& entry) {
    const QueueService& queue = entry.second;
    return queue.is_started() ? queue.has_interrupted_requests() : queue_start_timer_.is_pending();
  });
}

void Session::schedule_queues() {
  for (auto& [queue_index, queue] : queues_) {
    queue.schedule_service();
  }
}

std::uint64_t Session::get_offered_features() const {
  return get_device_features(context_.executor.get_volume()) | kProtocolFeaturesFeature;
}

Result<QueueService*> Session::find_queue(std::uint32_t queue_index) {
  if (queue_index >= kMaxQueueCount) {
    return make_error(ErrorCode::kProtocolError, "queue_index={} exceeds the limit of {} queues",
                      queue_index, kMaxQueueCount);
  }
  return &queues_.try_emplace(queue_index, loop_, context_).first->second;
}

}  // namespace kobalt::vhost_user

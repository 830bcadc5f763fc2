#include "gateway/device/device_server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <limits>

#include "gateway/device/device_release.h"
#include "io/socket_stream.h"

namespace kobalt::device {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(50);
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kLinkPollInterval = std::chrono::seconds(1);
/// Nova closes an encryptor and opens it again within one reboot of its guest.
constexpr Duration kForeignLinkPollInterval = std::chrono::milliseconds(20);

}  // namespace

DeviceServer::DeviceServer(LinuxEventLoop& loop, ServerResources& resources, Buffer receive_buffer,
                           const proto::LocalExport& state, Volume& volume)
    : loop_(loop),
      registry_(resources.devices),
      receive_buffer_(std::move(receive_buffer)),
      volume_(volume),
      volume_name_(state.name()),
      settings_{registry_.format_identifier(state), 0, state.has_snapshot_layer()},
      server_(loop, volume, *this, state.name(), resources.request_memory),
      resizer_(loop, registry_, server_.get_executor()),
      update_timer_(loop),
      link_timer_(loop) {
  registry_.add_claim(settings_.identifier);
  volume_.set_resize_handler(lifetime_.guard([this] { schedule_update({}); }));
}

DeviceServer::~DeviceServer() {
  flush_stop_source_.request_stop();
  // The claim of a suspended export lasts until the process exits.
  if (state_ == State::kServing) {
    registry_.remove_claim(settings_.identifier);
  }
}

Result<void> DeviceServer::listen_on_socket(const std::string& path) {
  link_path_ = path;
  start_update();
  return {};
}

void DeviceServer::wait_until_ready(Callback<void> callback) {
  if (state_ != State::kServing) {
    callback(make_error(ErrorCode::kUnavailable, "the export has ended"));
    return;
  }
  readiness_callbacks_.push_back(std::move(callback));
  start_update();
}

Result<void> DeviceServer::check_unused() const {
  return index_ ? check_device_unused(*index_) : Result<void>();
}

bool DeviceServer::has_unrecorded_client() const {
  const std::optional<std::uint32_t> index = registry_.find_device(settings_.identifier);
  return index && has_had_request(*index);
}

void DeviceServer::flush_host_cache(Callback<void> callback) {
  if (!index_) {
    callback({});
    return;
  }
  // A detach follows, which would leave the requests of a resize unanswered.
  resizer_.pause_growth([this, index = *index_, callback = std::move(callback)]() mutable {
    start_flush(index, std::move(callback));
  });
}

void DeviceServer::start_flush(std::uint32_t index, Callback<void> callback) {
  const auto result = std::make_shared<Result<void>>();
  loop_.run_in_background(
      [result, index, stop_token = flush_stop_source_.get_token()] {
        *result = flush_device(index, stop_token);
      },
      lifetime_.guard([this, result, index, callback = std::move(callback),
                       failure_count = server_.get_executor().get_failed_write_count()]() mutable {
        resizer_.resume_growth();
        if (*result && server_.get_executor().get_failed_write_count() != failure_count) {
          *result = make_error(ErrorCode::kIoError, "cannot write the cached data of {}",
                               get_device_path(index));
        }
        if (state_ != State::kServing) {
          callback(make_error(ErrorCode::kUnavailable, "the gateway is stopping"));
        } else {
          callback(volume_.is_fenced() ? Result<void>() : *result);
        }
      }));
}

void DeviceServer::stop_serving() {
  if (std::exchange(state_, State::kStopped) == State::kStopped) {
    return;
  }
  close_connection();
  if (std::exchange(index_, std::nullopt)) {
    ::unlink(link_path_.c_str());
  }
  if (!link_path_.empty()) {
    ::unlink(get_write_log_path(link_path_).c_str());
  }
  registry_.remove_claim(settings_.identifier);
  loop_.run_in_background(
      [&registry = registry_, identifier = settings_.identifier] {
        registry.remove_device(identifier);
      },
      [] {});
}

void DeviceServer::suspend_serving() {
  state_ = State::kSuspended;
  resizer_.cancel_growth();
  flush_stop_source_.request_stop();
  server_.suspend_connections();
}

void DeviceServer::record_close(const proto::ClientId& /*client*/) {
  resizer_.cancel_growth();
  schedule_update(kReconnectDelay);
}

void DeviceServer::schedule_update(Duration delay) {
  if (!update_timer_.is_pending()) {
    update_timer_.start(delay, [this] { start_update(); });
  }
}

void DeviceServer::start_update() {
  check_invariants();
  if (state_ != State::kServing || link_path_.empty() || is_updating_) {
    return;
  }
  settings_.size_bytes = volume_.get_size_bytes();
  Result<FileDescriptor> socket = FileDescriptor();
  if (!index_ || !is_connected()) {
    socket = open_connection();
  }
  if (!socket) {
    finish_update(forward_error(socket));
    return;
  }
  is_updating_ = true;
  const auto index = std::make_shared<Result<std::uint32_t>>(index_.value_or(0));
  loop_.run_in_background(
      [&registry = registry_, index, settings = settings_,
       kernel_socket = std::move(*socket)]() mutable {
        if (const FileDescriptor passed = std::move(kernel_socket); passed.is_open()) {
          *index = registry.connect_device(settings, passed.get_number());
        }
      },
      lifetime_.guard([this, index] {
        is_updating_ = false;
        finish_update(*index);
      }));
}

bool DeviceServer::is_connected() const {
  return std::ranges::any_of(server_.get_connections(), [](const nbd::Connection& connection) {
    return !connection.has_peer_closed() && !connection.has_disconnected();
  });
}

// The kernel repeats or fails each unanswered request, so none has to complete.
void DeviceServer::close_connection() {
  server_.remove_connections_if([](const nbd::Connection& /*connection*/) { return true; });
  write_recovery_.reset();
  resizer_.cancel_growth();
}

Result<FileDescriptor> DeviceServer::open_connection() {
  close_connection();
  Result<std::unique_ptr<WriteRecovery>> recovery = WriteRecovery::start_recovery(
      loop_, get_write_log_path(link_path_), registry_.find_device(settings_.identifier),
      volume_.get_generation(), [this] { server_.resume_inputs(); });
  if (!recovery) {
    return forward_error(recovery);
  }
  write_recovery_ = std::move(*recovery);
  std::array<int, 2> ends{-1, -1};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot create a socket pair");
  }
  ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
  auto stream = std::make_unique<SocketStream>(loop_, receive_buffer_);
  stream->adopt_socket(FileDescriptor(ends[0]));
  // The kernel has no handshake. It and the volume check each range against the present size.
  proto::NbdSession session;
  session.mutable_client()->mutable_process();
  session.set_size_bytes(std::numeric_limits<std::int64_t>::max());
  session.set_write_generation(write_recovery_->get_log().get_repeated_generation());
  server_.resume_connection(std::move(stream), session, &write_recovery_->get_log());
  return FileDescriptor(ends[1]);
}

void DeviceServer::finish_update(const Result<std::uint32_t>& index) {
  if (index && write_recovery_) {
    write_recovery_->mark_connected();
  }
  const Result<void> result =
      state_ == State::kServing
          ? index.and_then([this](std::uint32_t value) { return publish_link(value); })
          : make_error(ErrorCode::kUnavailable, "the export has ended");
  if (!std::exchange(has_update_failed_, !result) && !result && state_ == State::kServing) {
    spdlog::error("volume {}: {}", volume_name_, result.error().message);
  }
  if (!result) {
    update_timer_.start(kRetryDelay, [this] { start_update(); });
  } else if (!is_connected() || settings_.size_bytes < volume_.get_size_bytes()) {
    schedule_update(kReconnectDelay);
  } else {
    resizer_.request_growth(*index, settings_);
  }
  // A callback may destroy this object.
  for (Callback<void>& callback : std::exchange(readiness_callbacks_, {})) {
    callback(result);
  }
}

Result<void> DeviceServer::publish_link(std::uint32_t index) {
  const std::string device_path = get_device_path(index);
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(link_path_, error);
  const bool is_missing = error == std::errc::no_such_file_or_directory;
  // os-brick points the link at dm-crypt, and leaves it dangling when it has closed that.
  const bool is_foreign =
      !target.starts_with("/dev/nbd") && std::filesystem::is_block_file(link_path_, error);
  link_timer_.start(is_foreign ? kForeignLinkPollInterval : kLinkPollInterval, [this] {
    if (state_ == State::kServing && index_) {
      std::ignore = publish_link(*index_);
    }
  });
  if (target != device_path && !is_foreign) {
    // `ln --force` may be about to create a missing link, which a rename would replace.
    const std::string new_path = is_missing ? link_path_ : link_path_ + ".new";
    if (!is_missing) {
      ::unlink(new_path.c_str());
    }
    if (::symlink(device_path.c_str(), new_path.c_str()) != 0 ||
        (!is_missing && ::rename(new_path.c_str(), link_path_.c_str()) != 0)) {
      return make_system_error(ErrorCode::kIoError, "cannot create " + link_path_);
    }
    spdlog::info("volume {}: {} is {}", volume_name_, link_path_, device_path);
  }
  index_ = index;
  return {};
}

void DeviceServer::check_invariants() const {
  KOBALT_CHECK(server_.get_connections().size() <= 1);
  KOBALT_CHECK(state_ != State::kStopped || (!index_ && server_.get_connections().empty()));
}

}  // namespace kobalt::device

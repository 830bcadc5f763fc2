#include <kobalt/kobalt.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cerrno>
#include <mutex>
#include <new>
#include <system_error>

#include "base/utf8.h"
#include "capi/error_status.h"
#include "capi/handles.h"
#include "security/secret.h"

namespace kobalt {
namespace {

static_assert(KOBALT_SECTOR_BYTES == kSectorBytes && KOBALT_MAX_IO_BYTES == kMaxIoBytes);

constexpr const char* kFailedClientMessage =
    "the client ran out of memory or threads and has stopped; destroy it";

/// Runs when the library is loaded, so that what it uses outlasts the application's exit handlers
/// and static objects.
[[gnu::constructor]] void initialize_library() {
  disable_exit_cleanup();
  spdlog::default_logger_raw();
}

/// It has no destructor, which would run before the exit handlers.
thread_local std::array<char, 4096> last_error_text;
/// Points to a literal or into `last_error_text`.
thread_local const char* last_error_message = "";

/// Allocates nothing.
int report_status(int status, const char* message) {
  last_error_message = message;
  return status;
}

int report_error(const Error& error) {
  last_error_text[error.message.copy(last_error_text.data(), last_error_text.size() - 1)] = '\0';
  return report_status(convert_to_status(error.code), last_error_text.data());
}

int report_invalid_argument(std::string message) {
  return report_error({ErrorCode::kInvalidArgument, std::move(message)});
}

/// spdlog's initial logger, which has no name, would write to the application's standard output.
void replace_initial_logger() {
  if (spdlog::default_logger()->name().empty()) {
    const auto logger = spdlog::stderr_logger_mt("libkobalt");
    logger->set_level(spdlog::level::warn);
    spdlog::set_default_logger(logger);
  }
}

/// Returns `function()`. No exception leaves the library: if an allocation or the start of a thread
/// fails, `client`, unless it is null, fails permanently.
template <typename Function>
int catch_exhaustion(kobalt_client* client, Function function) {
  const auto report_exhaustion = [client] {
    if (client == nullptr) {
      return report_status(-ENOMEM, "out of memory");
    }
    client->mark_failed();
    return report_status(-ENOMEM, kFailedClientMessage);
  };
  try {
    return function();
  } catch (const std::bad_alloc&) {
    return report_exhaustion();
  } catch (const std::system_error&) {
    return report_exhaustion();
  }
}

/// Returns `function()` if `client` is usable. Every call that touches a client goes through here.
template <typename Function>
int call_client(kobalt_client* client, Function function) {
  if (client == nullptr) {
    return report_status(-EINVAL, "client is NULL");
  }
  if (client->is_inherited()) {
    return report_status(-ECHILD,
                         "the client belongs to the parent process; create another one after fork");
  }
  if (client->has_failed()) {
    return report_status(-ENOMEM, kFailedClientMessage);
  }
  return catch_exhaustion(client, function);
}

template <typename Function>
int call_volume(const kobalt_volume* volume, Function function) {
  return volume == nullptr ? report_status(-EINVAL, "volume is NULL")
                           : call_client(&volume->client, function);
}

/// Admits an operation and calls `start(attachment, callback)`.
template <typename Function>
int submit_operation(kobalt_volume* volume, void* user_data, Function start) {
  return call_volume(volume, [&] {
    if (const Result<void> admitted = volume->client.begin_operation(volume); !admitted) {
      return report_error(admitted.error());
    }
    start(*volume->attachment, [volume, user_data](const Result<void>& result) {
      volume->client.finish_operation(volume, user_data, result);
    });
    return 0;
  });
}

/// Returns `submit()` if the arguments of a read or write are valid.
template <typename Function>
int submit_transfer(kobalt_volume* volume, const void* data, std::uint32_t size_bytes,
                    Function submit) {
  return call_volume(volume, [&] {
    if (data == nullptr) {
      return report_invalid_argument("data is NULL");
    }
    if (size_bytes > kMaxIoBytes) {
      return report_invalid_argument(
          fmt::format("size_bytes={} exceeds the limit of {}", size_bytes, kMaxIoBytes));
    }
    return submit();
  });
}

int create_client(const char* config_path, const char* holder_name, kobalt_client** client) {
  if (holder_name == nullptr || *holder_name == '\0' || client == nullptr) {
    return report_invalid_argument("holder_name is NULL or empty, or client is NULL");
  }
  if (!is_valid_utf8(holder_name)) {
    return report_invalid_argument("holder_name is not UTF-8");
  }
  static std::once_flag logger_flag;
  std::call_once(logger_flag, kobalt::replace_initial_logger);
  const auto config = kobalt::load_cluster_config(config_path == nullptr ? "" : config_path);
  if (!config) {
    return report_error(config.error());
  }
  auto runtime = kobalt::ClusterRuntime::create(
      *config, {kobalt::PeerRole::kClient, kobalt::PeerRole::kAdmin});
  if (!runtime) {
    return report_error(runtime.error());
  }
  *client = new kobalt_client(std::move(*runtime), *config, holder_name);
  return 0;
}

}  // namespace
}  // namespace kobalt

using kobalt::Buffer;
using kobalt::call_client;
using kobalt::report_error;
using kobalt::report_invalid_argument;
using kobalt::Result;
using kobalt::submit_operation;
using kobalt::submit_transfer;
using kobalt::Volume;

const char* kobalt_get_error_message() { return kobalt::last_error_message; }

int kobalt_create_client(const char* config_path, const char* holder_name, kobalt_client** client) {
  return kobalt::catch_exhaustion(
      nullptr, [&] { return kobalt::create_client(config_path, holder_name, client); });
}

void kobalt_destroy_client(kobalt_client* client) {
  // The destructors would remove the parent's descriptors from the epoll instance that both share.
  if (client != nullptr && !client->is_inherited()) {
    delete client;
  }
}

int kobalt_submit_attach(kobalt_client* client, const char* name, unsigned flags,
                         kobalt_volume** volume, void* user_data) {
  return call_client(client, [&] {
    if (name == nullptr || volume == nullptr) {
      return report_invalid_argument("name or volume is NULL");
    }
    if (!kobalt::is_valid_utf8(name)) {
      return report_invalid_argument("name is not UTF-8");
    }
    if (flags != 0 && flags != KOBALT_ATTACH_FORCE) {
      return report_invalid_argument(fmt::format("flags={:#x} has an unknown bit", flags));
    }
    if (const Result<void> admitted = client->begin_operation(nullptr); !admitted) {
      return report_error(admitted.error());
    }
    kobalt::proto::AttachVolumeRequest request;
    request.set_name(name);
    request.set_mode(flags == 0 ? kobalt::proto::ATTACH_EXCLUSIVE : kobalt::proto::ATTACH_FORCE);
    client->attach_volume(std::move(request), volume, user_data);
    return 0;
  });
}

int kobalt_submit_detach(kobalt_volume* volume, void* user_data) {
  return submit_operation(volume, user_data, [volume](Volume& attachment, auto callback) {
    attachment.detach_volume([volume, callback](const Result<void>& result) {
      volume->is_detached = volume->is_detached || result.has_value();
      callback(result);
    });
  });
}

uint64_t kobalt_get_volume_size(const kobalt_volume* volume) {
  std::uint64_t size_bytes = 0;
  kobalt::call_volume(volume, [&] {
    size_bytes = volume->attachment->get_size_bytes();
    return 0;
  });
  return size_bytes;
}

int kobalt_submit_read(kobalt_volume* volume, uint64_t offset_bytes, void* data,
                       uint32_t size_bytes, void* user_data) {
  const auto start_read = [&](Volume& attachment, auto callback) {
    attachment.read_data(offset_bytes, size_bytes, [data, callback](const Result<Buffer>& result) {
      callback(result.map([data](const Buffer& content) {
        kobalt::copy_bytes(content.get_span(), static_cast<std::byte*>(data));
      }));
    });
  };
  return submit_transfer(volume, data, size_bytes,
                         [&] { return submit_operation(volume, user_data, start_read); });
}

int kobalt_submit_write(kobalt_volume* volume, uint64_t offset_bytes, const void* data,
                        uint32_t size_bytes, void* user_data) {
  return submit_transfer(volume, data, size_bytes, [&] {
    // The third replica may be written after the completion, when the caller owns `data` again.
    std::optional<Buffer> copy =
        volume->client.copy_write_data({static_cast<const std::byte*>(data), size_bytes});
    if (!copy) {
      return kobalt::report_status(
          -ENOMEM,
          "out of memory for a copy of the data; call kobalt_wait_completions and submit again");
    }
    return submit_operation(volume, user_data, [&](Volume& attachment, auto callback) {
      attachment.write_data(offset_bytes, std::move(*copy), callback);
    });
  });
}

int kobalt_submit_discard(kobalt_volume* volume, uint64_t offset_bytes, uint64_t size_bytes,
                          void* user_data) {
  return submit_operation(volume, user_data, [&](Volume& attachment, auto callback) {
    attachment.discard_range(offset_bytes, size_bytes, callback);
  });
}

int kobalt_submit_drain(kobalt_volume* volume, void* user_data) {
  return submit_operation(volume, user_data, [](Volume& attachment, auto callback) {
    attachment.drain_replication(callback);
  });
}

int kobalt_wait_completions(kobalt_client* client, kobalt_completion* completions, int capacity,
                            int64_t timeout_ns) {
  return call_client(client, [&] {
    if (completions == nullptr || capacity <= 0) {
      return report_invalid_argument("completions is NULL, or capacity is not positive");
    }
    return static_cast<int>(client->wait_for_completions(
        {completions, static_cast<std::size_t>(capacity)},
        timeout_ns < 0 ? kobalt::Duration::max() : kobalt::Duration(timeout_ns)));
  });
}

int kobalt_get_poll_descriptor(kobalt_client* client) {
  return call_client(client, [&] {
    const Result<int> descriptor = client->get_poll_descriptor();
    return descriptor ? *descriptor : report_error(descriptor.error());
  });
}

const char* kobalt_get_metrics(kobalt_client* client) {
  const char* text = nullptr;
  call_client(client, [&] {
    text = client->format_metrics().c_str();
    return 0;
  });
  return text;
}

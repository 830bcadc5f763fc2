#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>

#include "gateway/libvirt/virsh.h"
#include "io/timer.h"

namespace kobalt::libvirt {

/// Once QEMU 7.2 has lost a vhost-user connection while its guest was not running, it still
/// reconnects, but sends nothing until the device starts again. This suspends and resumes a running
/// libvirt guest whose connection stays silent, which starts the device. Destruction ends that.
class DeviceRestarter {
 public:
  /// `is_silent` returns whether the process has a connection on which it has sent nothing. The
  /// references outlive this object.
  DeviceRestarter(EventLoop& loop, VirshPool& pool, std::uint32_t pid, std::string volume_name,
                  std::function<bool()> is_silent);
  DeviceRestarter(const DeviceRestarter&) = delete;
  DeviceRestarter& operator=(const DeviceRestarter&) = delete;
  ~DeviceRestarter() { stop_source_.request_stop(); }

 private:
  void schedule_pass(Duration delay, bool may_restart);
  void start_pass(bool may_restart);

  VirshPool& pool_;
  std::uint32_t pid_;
  std::string volume_name_;
  std::function<bool()> is_silent_;
  int failure_count_ = 0;
  std::stop_source stop_source_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt::libvirt

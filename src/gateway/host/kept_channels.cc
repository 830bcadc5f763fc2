#include "gateway/host/kept_channels.h"

#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "io/socket_stream.h"

namespace kobalt {
namespace {

ino_t read_inode(const FileDescriptor& socket) {
  struct stat status{};
  ::fstat(socket.get_number(), &status);
  return status.st_ino;
}

}  // namespace

void KeptChannels::add_channel(const proto::NbdSession& session, const FileDescriptor& channel) {
  const std::uint32_t pid = session.client().process().pid();
  const auto present = channels_.find(pid);
  if (pid == 0 || !channel.is_open() ||
      (present != channels_.end() && read_inode(present->second.socket) == read_inode(channel))) {
    return;
  }
  for (auto next = channels_.begin(); next != channels_.end();) {
    if (const auto entry = next++;
        entry->first == pid || has_peer_closed(entry->second.socket.get_number())) {
      entry->second.remove_kept_copy();
      channels_.erase(entry);
    }
  }
  SuspendedConnection& kept = channels_[pid];
  kept.socket = FileDescriptor(::dup(channel.get_number()));
  *kept.session.mutable_export_state() = session.export_state();
  *kept.session.mutable_client() = session.client();
  kept.session.set_is_back_end_channel(true);
  keeper_.add_connection(kept);
}

FileDescriptor KeptChannels::duplicate_channel(const proto::ClientId& client) const {
  const auto found = channels_.find(client.process().pid());
  if (found == channels_.end() || has_peer_closed(found->second.socket.get_number())) {
    return {};
  }
  return FileDescriptor(::dup(found->second.socket.get_number()));
}

void KeptChannels::release_channels(bool is_suspended) {
  for (auto& [pid, channel] : std::exchange(channels_, {})) {
    if (is_suspended && channel.socket.is_open()) {
      handoff_.add_connection(std::move(channel));
    } else {
      channel.remove_kept_copy();
    }
  }
}

}  // namespace kobalt

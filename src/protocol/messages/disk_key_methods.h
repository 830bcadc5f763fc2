#pragma once

#include "protocol/messages/disk_keys.pb.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

// Served by the leading monitor.

inline constexpr Method<proto::SetDiskEncryptionRequest, proto::Empty> kSetDiskEncryption{150};
inline constexpr Method<proto::ListDiskKeysRequest, proto::ListDiskKeysReply> kListDiskKeys{151};
inline constexpr Method<proto::ForgetKeyCopiesRequest, proto::ForgetKeyCopiesReply>
    kForgetKeyCopies{154};

}  // namespace kobalt

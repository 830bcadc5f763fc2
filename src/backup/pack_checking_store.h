#pragma once

#include <memory>

#include "backup/object_store.h"

namespace kobalt {

/// Storage with checksums reports damage as a failed read. The result fails with kCorrupted for a
/// pack that `store` repeatedly does not send while it sends another one. It remembers that, and
/// fails each later read of the pack at once. During an outage, it returns the errors of `store`.
/// See ObjectStoreOptions for `will_retry_job`.
std::unique_ptr<ObjectStore> make_pack_checking_store(std::unique_ptr<ObjectStore> store,
                                                      bool will_retry_job);

}  // namespace kobalt

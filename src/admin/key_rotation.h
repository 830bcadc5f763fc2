#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "admin/session.h"
#include "base/result.h"
#include "deploy/invitation.h"
#include "protocol/messages/machine.pb.h"

namespace kobalt {

/// The key versions that the authority has.
struct KeyVersionRange {
  KeyVersion oldest;
  KeyVersion newest;
};

/// Returns every process that the leading monitor knows, once all running ones have had time to
/// report.
Result<proto::MachineList> list_machines(Session& session);

// The three steps of a rotation need this machine to hold the authority.

/// Adds a key version, and issues this machine's credentials again. The previous version stays
/// valid. `config_path` is as for load_cluster_config.
Result<KeyVersionRange> start_key_rotation(const std::string& config_path);

/// Gives the newest key version to every running process, and waits until they use it.
/// `excluded_ids` are credential ids that never get it, in later calls either.
Result<KeyVersionRange> distribute_keys(Session& session,
                                        const std::vector<std::uint64_t>& excluded_ids);

/// Drops the older key version, here and on every running machine. Unless `is_forced`, it fails if
/// a running process or a gateway with volumes lacks the newer one, or if no monitor can tell. A
/// repetition announces the retirement again.
Result<KeyVersionRange> finish_key_rotation(Session& session, bool is_forced);

/// Like install_invitation. Unless `is_forced`, it refuses a credential that is older than this
/// machine's, or that the monitors reject.
Result<ClusterConfig> install_credential(FrontEnd& front_end, const Invitation& invitation,
                                         const std::string& config_path, bool is_forced);

}  // namespace kobalt

#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace kobalt {

/// Numbers the protocols and formats of a release. A cluster has the version to which its last
/// upgrade was finalized, and a connection the lower one of its two ends. See
/// docs/operate/upgrading.md.
enum class ClusterVersion : std::uint8_t {
  /// Release 0.1.0.
  kVersion1 = 1,
  /// Release 0.2.0.
  kVersion2 = 2,
  /// Release 0.3.0.
  kVersion3 = 3,
  /// Release 0.3.1.
  kVersion4 = 4,
};

inline constexpr ClusterVersion kCurrentVersion = ClusterVersion::kVersion4;
/// Running programs of a lower version are refused. What they have stored stays readable.
inline constexpr ClusterVersion kMinPeerVersion = ClusterVersion::kVersion2;
/// Once the upgrade is finalized, the monitors refuse gateways, `libkobalt` and command lines of a
/// lower version. Those cannot decode every map.
inline constexpr ClusterVersion kMinFinalizedClientVersion = ClusterVersion::kVersion3;

/// The error message for a cluster whose version is below kMinPeerVersion.
inline constexpr std::string_view kMigrationAdvice =
    "the cluster has the formats of release 0.1.0; run `kobalt cluster finalize-upgrade` under "
    "release 0.2.0 first, or stop every monitor and server and start them all with this release";

/// Behavior that stores or sends something that an earlier version would misread.
enum class Feature : std::uint8_t {
  kStoredRows,
  kProvenRecovery,
  kClusterHistory,
  kFinalLossAcceptance,
  kAwaitedMembers,
  kAttachmentRecords,
  kKernelDevices,
  kBackups,
  kAtomicImport,
  kHiddenOrigins,
  kConditionalCommands,
  kMaintenanceReservations,
  kSites,
  kResumption,
  kDiskEncryption,
  kBackupIncarnations,
  kDeletionLogs,
  kEndedGenerations,
  kStoppedDisks,
  kResolvedOriginNames,
  kInheritedSessionTokens,
};

constexpr ClusterVersion get_required_version(Feature feature) {
  switch (feature) {
    case Feature::kStoredRows:
    case Feature::kProvenRecovery:
    case Feature::kClusterHistory:
    case Feature::kFinalLossAcceptance:
    case Feature::kAwaitedMembers:
    case Feature::kAttachmentRecords:
    case Feature::kKernelDevices:
    case Feature::kBackups:
    case Feature::kAtomicImport:
    case Feature::kHiddenOrigins:
    case Feature::kConditionalCommands:
    case Feature::kMaintenanceReservations:
    case Feature::kSites:
    case Feature::kResumption:
    case Feature::kDiskEncryption:
      return ClusterVersion::kVersion3;
    case Feature::kBackupIncarnations:
    case Feature::kDeletionLogs:
    case Feature::kEndedGenerations:
    case Feature::kStoppedDisks:
    case Feature::kResolvedOriginNames:
    case Feature::kInheritedSessionTokens:
      return ClusterVersion::kVersion4;
  }
  return kCurrentVersion;
}

constexpr bool is_enabled(ClusterVersion version, Feature feature) {
  return version >= get_required_version(feature);
}

/// Fails with kFailedPrecondition unless `version` has `feature`. `operation` begins the message.
inline Result<void> check_enabled(ClusterVersion version, Feature feature,
                                  std::string_view operation) {
  if (is_enabled(version, feature)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} requires a finalized upgrade; run `kobalt cluster finalize-upgrade`",
                    operation);
}

}  // namespace kobalt

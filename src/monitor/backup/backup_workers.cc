#include "monitor/backup/backup_workers.h"

#include <algorithm>

namespace kobalt {
namespace {

/// The workers find a new leader within this time.
constexpr Duration kDiscoveryDelay = std::chrono::seconds(3);

const proto::BackupTargetOffer* find_offer(const proto::BackupClaim& claim,
                                           const std::string& target_name) {
  const auto offer = claim.offers().targets().find(target_name);
  return offer == claim.offers().targets().end() ? nullptr : &offer->second;
}

}  // namespace

void BackupWorkerTable::record_claim(const proto::BackupClaim& claim) {
  std::erase_if(contacts_, [&](const auto& entry) { return !is_recent(entry.second); });
  contacts_[claim.worker_name()] = {loop_.get_time(), claim};
}

std::vector<std::string> BackupWorkerTable::list_workers() const {
  std::vector<std::string> names;
  for (const auto& [name, contact] : contacts_) {
    if (is_recent(contact)) {
      names.push_back(name);
    }
  }
  return names;
}

bool BackupWorkerTable::may_have_workers() const {
  return loop_.get_time() - start_time_ <= kBackupLeaseTimeout || !list_workers().empty();
}

bool BackupWorkerTable::accepts_job(const proto::BackupClaim& claim, const std::string& target_name,
                                    proto::BackupJobKind kind) const {
  if (!claim.has_offers()) {
    return claim.max_count() > 0;
  }
  const proto::BackupTargetOffer* offer = find_offer(claim, target_name);
  if (offer == nullptr || (claim.max_count() == 0 && offer->reserved_count() == 0)) {
    return false;
  }
  const bool is_read_only = kind == proto::BACKUP_JOB_RESTORE || kind == proto::BACKUP_JOB_VERIFY;
  if (offer->access() >= (is_read_only ? proto::BACKUP_ACCESS_READ : proto::BACKUP_ACCESS_WRITE)) {
    return true;
  }
  return loop_.get_time() - start_time_ >= kDiscoveryDelay &&
         std::ranges::none_of(contacts_, [&](const auto& entry) {
           const proto::BackupTargetOffer* other = find_offer(entry.second.claim, target_name);
           return is_recent(entry.second) &&
                  (other == nullptr || other->access() > offer->access());
         });
}

void subtract_job(proto::BackupClaim& claim, const std::string& target_name) {
  claim.set_max_count(std::max(claim.max_count(), 1U) - 1);
  if (find_offer(claim, target_name) != nullptr) {
    proto::BackupTargetOffer& offer = claim.mutable_offers()->mutable_targets()->at(target_name);
    offer.set_reserved_count(std::max(offer.reserved_count(), 1U) - 1);
  }
}

}  // namespace kobalt

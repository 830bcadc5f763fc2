#include "gateway/block/memory_account.h"

#include "base/check.h"

namespace kobalt {
namespace {

// Both spare most requests the pool's lock.
constexpr std::size_t kLoanUnitBytes = kMiB;
constexpr std::size_t kMaxUnusedLoanBytes = 2 * kMiB;

std::size_t get_required_loan_bytes(std::size_t used_bytes) {
  const std::size_t excess_bytes = used_bytes - std::min(used_bytes, MemoryAccount::kReserveBytes);
  return (excess_bytes + kLoanUnitBytes - 1) / kLoanUnitBytes * kLoanUnitBytes;
}

}  // namespace

bool MemoryAccount::try_charge(std::size_t size_bytes) {
  const std::size_t loan_bytes = get_required_loan_bytes(used_bytes_ + size_bytes);
  if (loan_bytes > borrowed_bytes_) {
    if (used_bytes_ + size_bytes > kMaxBytes ||
        !pool_.try_borrow(this, loan_bytes - borrowed_bytes_,
                          /*is_guaranteed=*/borrowed_bytes_ == 0, loop_.get_time())) {
      refusal_time_ = loop_.get_time();
      return false;
    }
    borrowed_bytes_ = loan_bytes;
  }
  used_bytes_ += size_bytes;
  return true;
}

void MemoryAccount::release_bytes(std::size_t size_bytes) {
  KOBALT_CHECK(size_bytes <= used_bytes_);
  used_bytes_ -= size_bytes;
  const std::size_t loan_bytes = get_required_loan_bytes(used_bytes_);
  if (borrowed_bytes_ > (loan_bytes == 0 ? 0 : loan_bytes + kMaxUnusedLoanBytes)) {
    pool_.return_bytes(borrowed_bytes_ - loan_bytes);
    borrowed_bytes_ = loan_bytes;
  }
}

bool MemoryAccount::is_contended() const {
  const TimePoint now = loop_.get_time();
  return now <= refusal_time_ + MemoryPool::kWaitTimeout ||
         (borrowed_bytes_ > 0 && pool_.has_waiters(now));
}

}  // namespace kobalt

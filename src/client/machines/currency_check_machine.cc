#include "client/machines/currency_check_machine.h"

#include "client/common/delays.h"

namespace kobalt {

CurrencyCheckActions CurrencyCheckMachine::advance_state(TimePoint now) {
  CurrencyCheckActions actions;
  if (!is_started_ && now >= deadline_) {
    is_started_ = true;
    tally_ = DigestTally(chunks_.locate_chunk(chunk_index_));
    // A check beside a current replica is for the others, whose digests may be the late ones.
    const bool has_current_replica =
        chunks_.current_replicas.get_readable_members(chunk_index_, {}, get_replica_set()).any();
    deadline_ = now + (has_current_replica ? kMaxHedgeDelay : chunks_.load.write_delay.get_delay());
    // After an abandoned write, the check ends without a result.
    if (chunks_.reconciled.is_reconciled(chunk_index_)) {
      chunks_.current_replicas.start_check(chunk_index_);
      actions.request_digests = chunks_.cluster.select_responsive(get_replica_set(), now);
      tally_.record_requests(actions.request_digests);
    }
  }
  actions.is_finished =
      is_started_ && (tally_.get_pending().none() ||
                      (now >= deadline_ && get_replica_set().has_quorum(tally_.get_reporters())));
  if (actions.is_finished) {
    chunks_.current_replicas.finish_check(chunk_index_, tally_);
  } else if (now < deadline_) {
    actions.deadline = deadline_;
  }
  return actions;
}

CurrencyCheckActions CurrencyCheckMachine::handle_reply(RequestTag tag, const Result<Digest>& reply,
                                                        TimePoint now) {
  tally_.record_digest(tag.member_index, reply ? std::optional(*reply) : std::nullopt);
  return advance_state(now);
}

}  // namespace kobalt

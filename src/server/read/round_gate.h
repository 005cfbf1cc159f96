// Enforces a server's read budget: one symbol per (term, round), and at most round_count + token_burst
// symbols in any round_count consecutive rounds of the server's own clock. Reads take the tokens as soon as
// those exist: the small lane first, and each lane in the order of its rounds. Without a budget the gate only
// counts. See docs/protocol.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <memory>

#include "server/read/read_run.h"
#include "server/read/token_bucket.h"
#include "server/read/used_rounds.h"
#include "server/server_environment.h"

namespace batchstore {

// Transfers to peers that catch up get at least this fraction of a server's rounds, under any load.
inline constexpr uint32_t kTransferShareDivisor = 8;

class RoundGate {
 public:
  RoundGate(const ServerEnvironment& environment, ServerStatus& status);

  // Follows the leader's clock. A new term fails all queued reads. Returns false for an earlier term.
  bool observe_heartbeat(Epoch term, Duration leader_time, Round grant_end);
  const ReadBudget& get_budget() const { return budget_; }

  // Consumes the grant (term, read.round). With kPassed, it has appended `read` to `run`, which must be
  // submitted before the next heartbeat.
  Admission add_read(ReadRun& run, Epoch term, const ReadRun::GrantedRead& read) {
    const Admission admission = term != term_          ? Admission::kInvalidGrant
                                : budget_.is_limited() ? claim_grant(read.round, run.reads.size())
                                                       : Admission::kPassed;
    if (admission == Admission::kPassed) run.reads.push_back(read);
    return admission;
  }
  // Finishes the reads of `run`, some or all of them inline. It must have reads, and stay valid until then.
  void submit_run(ReadRun& run);
  // A read without a grant gets a past idle round and a token at once, or not at all.
  Admission admit_hedge(Epoch term, StripeKey stripe);
  size_t get_queued_read_count() const { return queued_read_count_; }

  // Calls `on_token`, never inline, after spending a token in a round that the leader has given this server
  // for maintenance. Urgent requests take up to half of the tokens from reads; others take only spare tokens.
  void request_maintenance(StripeKey stripe, bool is_urgent, Callback on_token);
  // Spends a token if an urgent request would get one at `now` without waiting.
  [[nodiscard]] bool try_spend_urgent_token(StripeKey stripe, Duration now);
  // Like a request that is not urgent, but rounds are reserved for it once it has waited for a heartbeat
  // interval.
  void request_guaranteed_maintenance(StripeKey stripe, Callback on_token);
  // Calls `on_tokens`, never inline, after spending `token_count` tokens, which must be positive. They
  // alternate with those of the requests that are not urgent, and rounds are reserved for them.
  void request_transfer_tokens(StripeKey first_stripe, size_t token_count, Callback on_tokens);
  void add_maintenance_rounds(std::span<const RoundRange> idle, std::span<const Round> reserved);
  uint32_t get_idle_round_demand() const;
  // Returns whether maintenance spends rounds faster than heartbeats bring them.
  bool lacks_spare_rounds() const;
  // `overdue_count` is the maintenance that spare tokens have failed to cover, without the guaranteed
  // requests.
  uint32_t get_reserved_round_demand(size_t overdue_count) const;

  // Returns how many tokens the bucket lacks to serve the queue by its last round and stay a quarter full. A
  // server whose every round is granted never recovers from a pause or from urgent maintenance by itself, so
  // the leader withholds rounds from it.
  uint32_t count_lag_rounds() const;
  Round get_newest_read_round() const { return newest_read_round_; }

 private:
  using RunQueue = absl::btree_map<Round, ReadRun*>;  // By their first rounds.

  struct Maintenance {
    StripeKey stripe;
    Callback on_token;
    Duration overdue_time = Duration::max();  // From then on it needs a reserved round.
    size_t token_count = 1;
  };

  RunQueue& get_queue(Lane lane) { return queues_[static_cast<size_t>(lane)]; }
  uint32_t count_rounds(uint32_t quantum_count) const { return quantum_count * budget_.quantum_rounds; }
  Round get_round(Duration time) const { return (time + clock_offset_) / budget_.round_duration; }
  Duration get_round_start(Round round) const;
  size_t count_guaranteed_rounds() const;
  size_t count_transfer_rounds() const;
  bool claim_round(Round round);
  // `added_count` reads of its run precede it.
  Admission claim_grant(Round round, size_t added_count);
  void add_spare_round(Round round);
  Round take_spare_round();
  void record_token(Round round, StripeKey stripe, bool is_maintenance, Duration now);

  bool is_expired(const ReadRun& run, Duration now) const;
  bool is_bulk_lane_overdue() const;
  bool is_transfer_overdue() const;
  // Returns the run that gets the next tokens, or null.
  ReadRun* select_run();
  // Returns the most reads of `run` that may pass before another lane's.
  size_t get_pass_limit(const ReadRun& run);
  // Returns the tokens that `run` waits for. Its reads then share a reply.
  uint32_t count_required_tokens(const ReadRun& run);
  // Returns when to wake up for `run`, which lacks tokens.
  Duration get_wake_time(const ReadRun& run);
  // Spends the tokens of the next `count` reads.
  void pass_reads(ReadRun& run, size_t count, Duration now);
  void finish_queued_reads(ReadRun& run, size_t count, Admission admission, Duration now);

  bool has_spare_rounds(size_t reserve) const {
    return !budget_.is_limited() || spare_round_count_ > reserve;
  }
  void spend_maintenance_token(StripeKey stripe, Round round, Duration now);
  bool has_background_waiters() const { return !background_waiters_.empty() || !transfer_waiters_.empty(); }
  // Returns the background or the transfer waiters, in alternation if both exist.
  std::deque<Maintenance>& select_background_waiters();
  void run_maintenance(std::deque<Maintenance>& waiters, Round round, Duration now);
  void use_reserved_round(Duration now);
  // Runs one waiter and returns `now`, or returns when the next one can run.
  Duration run_next_waiter(Duration now);
  void run_waiters();
  void wake_at(Duration time);

  const ServerEnvironment& environment_;
  ServerStatus& status_;
  ReadBudget budget_;  // It can change between terms.
  TokenBucket bucket_;
  std::unique_ptr<Timer> timer_;
  Duration timer_deadline_{};

  Epoch term_ = 0;
  Round max_round_ = 0;  // A later one would displace recent rounds from used_rounds_.
  Round newest_read_round_ = 0;
  std::deque<Duration> clock_offset_samples_;
  Duration clock_offset_{};  // Leader time minus local time; message delay makes it too low, never too high.
  UsedRounds used_rounds_;

  std::array<RunQueue, 2> queues_;  // By lane.
  size_t queued_read_count_ = 0;
  // The small reads that have overtaken bulk ones, less kBulkShareDivisor - 1 for each bulk read since.
  size_t overtaker_count_ = 0;
  size_t urgent_credit_ = 0;  // The tokens that urgent maintenance may take before the next read.
  absl::btree_set<Round> reserved_rounds_;
  std::deque<RoundRange> spare_rounds_;
  size_t spare_round_count_ = 0;
  std::deque<Maintenance> urgent_waiters_;
  std::deque<Maintenance> background_waiters_;
  std::deque<Maintenance> transfer_waiters_;
  bool is_transfer_turn_ = false;
  // The reads that have passed a waiting transfer, less kTransferShareDivisor - 1 for each of its tokens.
  size_t transfer_overtaker_count_ = 0;
  Duration last_transfer_time_ = Duration::min();  // Of the last token for a transfer.
};

}  // namespace batchstore

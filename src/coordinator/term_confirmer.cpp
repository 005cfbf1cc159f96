#include "coordinator/term_confirmer.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingBytes = size_t{32} << 20U;
constexpr size_t kRequestOverheadBytes = 1024;
// Limits overlapping probes to 10,000 messages per second.
constexpr Duration kProbeIntervalPerTarget = std::chrono::microseconds(100);
// More probes would shorten a confirmation by less than a quarter.
constexpr int kProbesPerRoundTrip = 4;

}  // namespace

TermConfirmer::TermConfirmer(const CoordinatorContext& context, const GroupState& group)
    : context_(context),
      group_(group),
      timer_(context.environment.runtime.create_timer([this] { send_probe(); })) {}

void TermConfirmer::confirm_term(size_t byte_count, ResultCallback on_result) {
  if (waiting_bytes_ >= kMaxWaitingBytes) return on_result(false);
  requests_.push_back({.sequence = sent_sequence_ + 1,
                       .deadline = context_.get_time() + context_.get_timing().lease_duration,
                       .byte_count = byte_count + kRequestOverheadBytes,
                       .on_result = std::move(on_result)});
  waiting_bytes_ += requests_.back().byte_count;
  schedule_probe();
}

void TermConfirmer::schedule_probe() {
  if (requests_.empty() || requests_.back().sequence <= probed_sequence_) return;
  const bool is_answered = group_.quorum.get_confirmed_sequence() >= probed_sequence_;
  timer_->set_deadline(is_answered ? Duration{} : next_probe_time_);
}

void TermConfirmer::send_probe() {
  if (group_.phase != LeaderPhase::kOpen) return;
  const Duration now = context_.get_time();
  const PositionSet targets = group_.quorum.choose_probe_targets(group_.responsive, now);
  probed_sequence_ = take_sequence();
  const Duration longest_wait = requests_.empty()
                                    ? Duration{}
                                    : now + context_.get_timing().lease_duration - requests_.front().deadline;
  next_probe_time_ =
      now + std::max<Duration>(kProbeIntervalPerTarget * targets.size(), longest_wait / kProbesPerRoundTrip);
  for (const Position position : targets& group_.responsive) {
    context_.send(group_.sessions[position].connection, TermProbe{group_.view.term, probed_sequence_});
  }
}

void TermConfirmer::release_requests() {
  if (requests_.empty()) return;
  const uint64_t confirmed = group_.phase == LeaderPhase::kOpen ? group_.quorum.get_confirmed_sequence() : 0;
  const Duration now = group_.phase == LeaderPhase::kDeposed ? Duration::max() : context_.get_time();
  while (!requests_.empty() &&
         (requests_.front().sequence <= confirmed || requests_.front().deadline <= now)) {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    waiting_bytes_ -= request.byte_count;
    if (request.sequence > confirmed) BATCHSTORE_PROBE("leader.request_not_confirmed");
    request.on_result(request.sequence <= confirmed);
  }
  schedule_probe();
}

}  // namespace batchstore

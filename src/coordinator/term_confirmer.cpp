#include "coordinator/term_confirmer.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingBytes = size_t{32} << 20U;
constexpr size_t kRequestOverheadBytes = 1024;
// Without witnesses, a probe goes to up to 255 positions. This limits them to 20,000 messages per second.
constexpr Duration kProbeIntervalPerPosition = std::chrono::microseconds(50);

}  // namespace

TermConfirmer::TermConfirmer(const CoordinatorContext& context, const GroupState& group,
                             WitnessLinks& witnesses)
    : context_(context),
      group_(group),
      witnesses_(witnesses),
      timer_(context.environment.runtime.create_timer([this] { send_probe(); })) {}

void TermConfirmer::confirm_term(size_t byte_count, ResultCallback on_result, Duration probe_interval) {
  if (waiting_bytes_ >= kMaxWaitingBytes) return on_result(false);
  const bool is_probe_pending = !requests_.empty() && requests_.back().sequence > last_probe_.sequence;
  probe_interval_ = is_probe_pending ? std::min(probe_interval_, probe_interval) : probe_interval;
  requests_.push_back({.sequence = get_next_sequence(),
                       .arrival_time = context_.get_time(),
                       .byte_count = byte_count + kRequestOverheadBytes,
                       .on_result = std::move(on_result)});
  waiting_bytes_ += requests_.back().byte_count;
  schedule_probe();
}

Duration TermConfirmer::get_late_time() const {
  return open_probes_.empty() ? Duration::max() : open_probes_.front().send_time + 2 * round_trip_;
}

Duration TermConfirmer::get_witness_timeout() const {
  return context_.get_timing().get_retry_delay() + 4 * round_trip_;
}

Duration TermConfirmer::get_repeat_time() const {
  if (open_probes_.empty()) return Duration::max();
  if (!last_probe_.has_spare_targets) return get_late_time();
  return last_probe_.has_witness_targets ? open_probes_.front().send_time + get_witness_timeout()
                                         : Duration::max();
}

WitnessSet TermConfirmer::find_usable_witnesses() const {
  const Duration timeout = get_witness_timeout();
  if (!open_probes_.empty() && context_.get_time() >= open_probes_.front().send_time + timeout) return {};
  const WitnessSet responsive = witnesses_.select_responsive(group_.quorum.get_valid_witnesses(), timeout);
  return responsive.size() >= group_.quorum.get_witness_majority() ? responsive : WitnessSet{};
}

void TermConfirmer::schedule_probe() {
  Duration time = get_repeat_time();
  if (!requests_.empty() && requests_.back().sequence > last_probe_.sequence) {
    // At most two probes per round trip. Most of the wait overlaps the reads.
    const Duration interval = std::max(probe_interval_, open_probes_.empty() ? Duration{} : round_trip_ / 2);
    time = std::min(time, last_probe_.send_time + interval);
  }
  time == Duration::max() ? timer_->cancel() : timer_->set_deadline(time);
}

void TermConfirmer::send_probe() {
  if (group_.phase != LeaderPhase::kOpen) return;
  const Duration now = context_.get_time();
  const TermQuorum& quorum = group_.quorum;
  const WitnessSet usable = find_usable_witnesses();
  if (usable.empty() && now < next_position_probe_time_)
    return timer_->set_deadline(next_position_probe_time_);
  const bool has_spare_targets = round_trip_ == Duration{} || now >= get_late_time();
  last_probe_ = {take_sequence(), now, has_spare_targets, !usable.empty()};
  open_probes_.push_back(last_probe_);
  const TermProbe probe{group_.view.term, last_probe_.sequence, /*allows_datagram=*/!has_spare_targets};
  for (const WitnessIndex witness :
       has_spare_targets ? usable : witnesses_.select_fastest(usable, quorum.get_witness_majority()))
    witnesses_.send_probe(witness, probe);
  if (usable.empty()) {
    BATCHSTORE_PROBE("leader.term_probed_without_witnesses");
    PositionSet targets = quorum.get_voters(group_.responsive);
    if (!has_spare_targets) targets = quorum.select_position_majority(targets);
    for (const Position position : targets)
      send_term_probe(context_.environment.network, group_.sessions[position].connection, probe);
    context_.status.term_probes += targets.size();
    next_position_probe_time_ = now + kProbeIntervalPerPosition * targets.size();
  }
  schedule_probe();
}

void TermConfirmer::close_probes(uint64_t confirmed_sequence) {
  for (; !open_probes_.empty(); open_probes_.pop_front()) {
    const Probe& probe = open_probes_.front();
    if (!requests_.empty() && probe.sequence >= requests_.front().sequence) return;
    if (probe.sequence != confirmed_sequence) continue;
    const Duration sample = context_.get_time() - probe.send_time;
    // One stall must not delay the detection of late witnesses for long.
    round_trip_ =
        round_trip_ == Duration{} ? sample : (7 * round_trip_ + std::min(sample, 4 * round_trip_)) / 8;
  }
}

void TermConfirmer::release_requests() {
  if (requests_.empty()) return;
  const uint64_t confirmed = group_.phase == LeaderPhase::kOpen ? group_.quorum.get_confirmed_sequence() : 0;
  const Duration now = context_.get_time();
  const Duration timeout =
      group_.phase == LeaderPhase::kDeposed ? Duration{} : context_.get_timing().lease_duration;
  while (!requests_.empty() &&
         (requests_.front().sequence <= confirmed || now - requests_.front().arrival_time >= timeout)) {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    waiting_bytes_ -= request.byte_count;
    if (request.sequence > confirmed) BATCHSTORE_PROBE("leader.request_not_confirmed");
    context_.status.confirmation_time.add_sample(now - request.arrival_time);
    request.on_result(request.sequence <= confirmed);
  }
  close_probes(confirmed);
  schedule_probe();
}

}  // namespace batchstore

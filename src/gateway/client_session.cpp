#include "gateway/client_session.h"

#include <utility>

#include "common/check.h"

namespace batchstore::gateway {
namespace {

// More bytes than this fill whole packets anyway.
constexpr size_t kMaxHeldBytes = size_t{64} << 10U;

}  // namespace

ClientSession::ClientSession(Runtime& runtime, Network& network, ConnectionId connection,
                             const TickSchedule& ticks)
    : runtime_(runtime),
      network_(network),
      connection_(connection),
      ticks_(ticks),
      hold_timer_(runtime.create_timer([this] {
        BATCHSTORE_PROBE("gateway.answered_without_late_leader");
        send_held_frames();
      })) {}

void ClientSession::add_request(uint64_t flight) {
  Flight& counts = flights_[flight];
  ++counts.unplanned_count;
  ++counts.incomplete_count;
}

void ClientSession::record_plan(uint64_t flight) {
  if (--flights_[flight].unplanned_count == 0) should_send_ = true;
}

void ClientSession::record_completion(uint64_t flight) {
  const auto entry = flights_.find(flight);
  if (--entry->second.incomplete_count != 0) return;
  flights_.erase(entry);
  should_send_ = true;
}

void ClientSession::close_batch(GroupId group, const ChangeLog& changes, Bytes context) {
  if (group >= listed_cursors_.size()) listed_cursors_.resize(group + 1);
  batch_.group = group;
  changes.fill_batch(batch_, listed_cursors_[group], /*lists_whole_log=*/false, runtime_.get_time());
  batch_.context = batch_.change_log_id == 0 ? Bytes() : context;
  const size_t offset = held_bytes_.size();
  const size_t size = wire::get_encoded_size(PlanBatch::kType, batch_);
  if (std::exchange(should_send_, false) || offset + size > kMaxHeldBytes) {
    send_now(batch_);
  } else {
    held_bytes_.resize(offset + held_frame_sizes_.emplace_back(size));
    wire::encode_into(&held_bytes_[offset], PlanBatch::kType, batch_);
    limit_hold(/*has_plans=*/!batch_.plans.empty());
  }
  if (size > kMaxHeldBytes) batch_ = {};  // Frees a long list of changes.
  batch_.lost_ids.clear();
  batch_.confirmed_id = 0;
  batch_.plans.clear();
  is_batch_open_ = false;
}

// Plans start reads, whereas a lookup can do nothing with the watermarks of only some of its groups.
void ClientSession::limit_hold(bool has_plans) {
  const Duration deadline =
      runtime_.get_time() + std::max(ticks_.get_tick(), ticks_.get_round_trip() / (has_plans ? 2 : 1));
  if (hold_timer_->is_set() && hold_deadline_ <= deadline) return;
  hold_deadline_ = deadline;
  hold_timer_->set_deadline(deadline);
}

void ClientSession::send_held_frames() {
  const std::byte* frame = held_bytes_.data();
  for (const size_t size : held_frame_sizes_) {
    std::copy_n(frame, size, network_.append_frame(connection_, size));
    frame += size;
  }
  held_bytes_.clear();
  held_frame_sizes_.clear();
  hold_timer_->cancel();
}

}  // namespace batchstore::gateway

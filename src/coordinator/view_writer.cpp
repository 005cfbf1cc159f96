#include "coordinator/view_writer.h"

namespace batchstore {

ViewWriter::ViewWriter(const CoordinatorContext& context, const GroupView& first_view, int64_t revision,
                       Timer& on_change)
    : context_(context), on_change_(on_change), proposal_{.view = first_view}, revision_(revision) {}

Duration ViewWriter::get_blocked_duration() const {
  return phase_ == Phase::kIdle ? Duration{} : context_.get_time() - proposal_time_;
}

void ViewWriter::write_view(GroupView view) {
  BATCHSTORE_CHECK(phase_ == Phase::kIdle && view.epoch > proposal_.view.epoch);
  proposal_ = make_proposal(context_, std::move(view));
  has_lost_view_ = false;
  proposal_time_ = context_.get_time();
  swap_view();
}

ViewProposal ViewWriter::take_proposal() {
  BATCHSTORE_CHECK(std::exchange(phase_, Phase::kIdle) == Phase::kStored);
  return proposal_;
}

void ViewWriter::swap_view() {
  phase_ = Phase::kWriting;
  context_.environment.metadata.compare_and_swap(
      get_view_key(context_.get_group()), revision_, encode_metadata(proposal_.view),
      [this, lifetime = std::weak_ptr(lifetime_)](const absl::StatusOr<int64_t>& revision) {
        if (lifetime.expired() || phase_ != Phase::kWriting) return;
        if (revision.ok()) {
          revision_ = *revision;
          return finish_write(Phase::kStored);
        }
        ++context_.status.metadata_errors;
        phase_ = Phase::kInDoubt;
      });
}

void ViewWriter::check_stored_view() {
  if ((phase_ != Phase::kIdle && phase_ != Phase::kInDoubt) || std::exchange(is_reading_, true)) return;
  context_.environment.metadata.read_key(
      get_view_key(context_.get_group()),
      [this, lifetime = std::weak_ptr(lifetime_),
       epoch = proposal_.view.epoch](const absl::StatusOr<MetadataEntry>& entry) {
        if (lifetime.expired()) return;
        is_reading_ = false;
        const absl::StatusOr<StoredValue<GroupView>> stored = decode_metadata<GroupView>(entry);
        if (stored.ok() && epoch == proposal_.view.epoch) handle_stored_view(*stored);
      });
}

void ViewWriter::handle_stored_view(const StoredValue<GroupView>& stored) {
  if (stored.value.term >= proposal_.view.term && stored.value.leader_id != proposal_.view.leader_id) {
    return finish_write(Phase::kDeposed);
  }
  has_lost_view_ = phase_ == Phase::kIdle && stored.value.epoch < proposal_.view.epoch;
  if (phase_ != Phase::kInDoubt) return;
  revision_ = stored.revision;
  if (stored.value.epoch != proposal_.view.epoch) return swap_view();
  BATCHSTORE_PROBE("view.failed_write_was_applied");
  finish_write(Phase::kStored);
}

void ViewWriter::finish_write(Phase phase) {
  phase_ = phase;
  on_change_.set_deadline({});
}

}  // namespace batchstore

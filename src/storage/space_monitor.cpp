#include "storage/space_monitor.h"

#include "common/errors.h"

namespace batchstore::storage {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::seconds(1);
// A pending byte may be written to the next checkpoint, to the log and to a slot.
constexpr uint64_t kCopiesPerPendingByte = 3;
// Another program cannot take so much space between two measurements, so the reserve need not follow each
// burst.
constexpr uint64_t kAmpleSpaceBytes = uint64_t{4} << 30U;
// On such a disk, a measurement stays valid until the free space differs from it by this fraction.
constexpr uint64_t kMaxDriftDivisor = 100;
constexpr uint64_t kMinReserveBytes = uint64_t{256} << 10U;  // For the log, and again for the checkpoint.
// The disk is full when only its headroom is left, which takes the writes that are already on their way.
constexpr uint64_t kHeadroomDivisor = 8;
constexpr uint64_t kMinHeadroomBytes = uint64_t{1} << 20U;
constexpr uint64_t kMaxHeadroomBytes = uint64_t{256} << 20U;
// The disk is low when this fraction of its capacity is left to write.
constexpr uint64_t kLowDivisor = 10;
// The disk has spare space while this fraction of its capacity, and this size, are free.
constexpr uint64_t kSpareDivisor = 8;
constexpr uint64_t kMinSpareBytes = uint64_t{2} << 30U;
// So many stores that share a disk cannot fill it between their measurements.
constexpr uint64_t kMaxStoresPerDisk = 1024;

}  // namespace

absl::Status SpaceMonitor::initialize() {
  measurement_time_ = store_.runtime.get_time();
  const uint64_t reserve_bytes = get_idle_reserve_bytes();
  BATCHSTORE_ASSIGN_OR_RETURN(
      measured_space_, store_.directory.get_reserve().resize_reserve(reserve_bytes, reserve_bytes * 5 / 4));
  return absl::OkStatus();
}

// The next checkpoint coexists with the last, and with a log that is too small to compact.
uint64_t SpaceMonitor::get_idle_reserve_bytes() const {
  return kMinReserveBytes + std::max(kMinReserveBytes, checkpointer_.get_permanent_bytes() * 5 / 4);
}

uint64_t SpaceMonitor::get_transient_bytes() const {
  return kCopiesPerPendingByte * store_.observer.get_pending_bytes() + store_.log.get_buffered_bytes() +
         store_.buffer.get_buffered_bytes();
}

uint64_t SpaceMonitor::get_transient_reserve_bytes() const {
  return measured_space_.available_bytes < kAmpleSpaceBytes ? get_transient_bytes() : 0;
}

bool SpaceMonitor::has_spare_space() const {
  return measured_space_.available_bytes >=
         unmeasured_bytes_ + std::max(measured_space_.capacity_bytes / kSpareDivisor, kMinSpareBytes);
}

// Unless the disk is full, a pause ends once the pending bytes are written and the log is compacted.
StoreSpace SpaceMonitor::get_space() {
  const auto subtract = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  const uint64_t capacity_bytes = measured_space_.capacity_bytes;
  const uint64_t headroom_bytes =
      std::clamp(capacity_bytes / kHeadroomDivisor, kMinHeadroomBytes, kMaxHeadroomBytes);
  const bool lacks_space = store_.log.lacks_space() || store_.buffer.lacks_space();
  const uint64_t free_bytes =
      lacks_space ? 0
                  : subtract(measured_space_.available_bytes, unmeasured_bytes_ + get_idle_reserve_bytes());
  const uint64_t reclaimable_bytes =
      subtract(checkpointer_.get_reclaimable_bytes(), checkpointer_.get_min_compaction_gain());
  const uint64_t unused_bytes =
      subtract(free_bytes, reclaimable_bytes + get_transient_bytes() + headroom_bytes / 2);
  const uint64_t writable_bytes = subtract(free_bytes, headroom_bytes);
  const StoreSpace space{
      .capacity_bytes = capacity_bytes,
      .writable_bytes = writable_bytes,
      .is_low = writable_bytes <= capacity_bytes / kLowDivisor,
      .burst_bytes = unused_bytes / (kCopiesPerPendingByte + 1),
      .is_overcommitted = (kCopiesPerPendingByte + 1) * store_.observer.get_pending_bytes() >=
                          subtract(free_bytes, headroom_bytes / 2)};
  // The caller may need more than burst_bytes for its pending bytes, so the log must not take most of them.
  // Other stores on a full disk count it as used space.
  if (unused_bytes <= reclaimable_bytes || writable_bytes == 0) checkpointer_.request_compaction();
  // Likewise the buffers, which would otherwise wait for further writes.
  const uint64_t buffered_bytes = store_.log.get_buffered_bytes() + store_.buffer.get_buffered_bytes();
  if (unused_bytes < buffered_bytes && !std::exchange(is_flushing_, true))
    store_.buffer.run_after_flush(&absl::OkStatus, [this] { is_flushing_ = false; });
  if (store_.directory.get_reserve().was_released() ||
      unmeasured_bytes_ > writable_bytes / kMaxStoresPerDisk ||
      get_transient_reserve_bytes() > transient_reserve_bytes_ * 3 / 2 ||
      (store_.runtime.get_time() >= measurement_time_ + kMeasurementInterval && !try_renew_measurement())) {
    start_measurement();
  }
  return space;
}

// A measurement wakes a thread, which would be most of an idle store's CPU time.
bool SpaceMonitor::try_renew_measurement() {
  if (is_measuring_ || measured_reserve_bytes_ != get_idle_reserve_bytes() ||
      measured_space_.available_bytes < kAmpleSpaceBytes)
    return false;
  const absl::StatusOr<DiskSpace> space = store_.directory.get_disk_space();
  if (!space.ok() || space->capacity_bytes != measured_space_.capacity_bytes) return false;
  const auto [low, high] = std::minmax(space->available_bytes, measured_space_.available_bytes);
  if (low < kAmpleSpaceBytes || high - low > high / kMaxDriftDivisor) return false;
  measurement_time_ = store_.runtime.get_time();
  return true;
}

void SpaceMonitor::start_measurement() {
  if (std::exchange(is_measuring_, true)) return;
  measurement_time_ = store_.runtime.get_time();
  transient_reserve_bytes_ = get_transient_reserve_bytes();
  measured_reserve_bytes_ = get_idle_reserve_bytes() + transient_reserve_bytes_;
  const uint64_t min_bytes = measured_reserve_bytes_;
  const uint64_t max_bytes = get_idle_reserve_bytes() * 5 / 4 + 2 * transient_reserve_bytes_;
  const auto space = std::make_shared<DiskSpace>();
  store_.buffer.submit_job(
      [this, space, min_bytes, max_bytes] {
        BATCHSTORE_ASSIGN_OR_RETURN(*space,
                                    store_.directory.get_reserve().resize_reserve(min_bytes, max_bytes));
        space->available_bytes += checkpointer_.get_reclaimable_bytes();
        return absl::OkStatus();
      },
      [this, space,
       written_bytes = unmeasured_bytes_ - std::min(unmeasured_bytes_, store_.buffer.get_buffered_bytes())] {
        is_measuring_ = false;
        measured_space_ = *space;
        unmeasured_bytes_ -= written_bytes;
      });
}

}  // namespace batchstore::storage

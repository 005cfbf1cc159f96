#include "storage/space_monitor.h"

#include "common/errors.h"

namespace batchstore::storage {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::seconds(1);
constexpr uint64_t kLogReserveBytes = uint64_t{256} << 10U;
constexpr uint64_t kMinCheckpointReserveBytes = uint64_t{256} << 10U;
// The disk is full when only its headroom is left, which takes the writes that are already on their way.
constexpr uint64_t kHeadroomDivisor = 8;
constexpr uint64_t kMaxHeadroomBytes = uint64_t{256} << 20U;
// The disk is low when this fraction of its capacity is left to write.
constexpr uint64_t kLowDivisor = 10;
// So many stores that share a disk cannot fill it between their measurements.
constexpr uint64_t kMaxStoresPerDisk = 1024;

}  // namespace

absl::Status SpaceMonitor::initialize() {
  measurement_time_ = store_.runtime.get_time();
  measured_reserve_bytes_ = get_reserve_bytes();
  BATCHSTORE_ASSIGN_OR_RETURN(measured_space_,
                              store_.directory.get_reserve().resize_reserve(measured_reserve_bytes_));
  return absl::OkStatus();
}

// The next checkpoint coexists with the last, and with a log that is too small to compact. A pending byte may
// be written to that checkpoint, to the log and to a slot.
uint64_t SpaceMonitor::get_reserve_bytes() const {
  return kLogReserveBytes +
         std::max(kMinCheckpointReserveBytes, checkpointer_.get_permanent_bytes() * 5 / 4) +
         3 * store_.observer.get_pending_bytes() + store_.log.get_buffered_bytes() +
         store_.buffer.get_buffered_bytes();
}

StoreSpace SpaceMonitor::get_space() {
  const auto subtract = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  const uint64_t capacity_bytes = measured_space_.capacity_bytes;
  const uint64_t headroom_bytes = std::min(capacity_bytes / kHeadroomDivisor, kMaxHeadroomBytes);
  const uint64_t available_bytes = subtract(measured_space_.available_bytes, unmeasured_bytes_);
  const uint64_t reserve_bytes = get_reserve_bytes();
  const uint64_t reclaimable_bytes = checkpointer_.get_reclaimable_bytes();
  StoreSpace space{
      .capacity_bytes = capacity_bytes,
      .writable_bytes = subtract(available_bytes, headroom_bytes + store_.observer.get_pending_bytes()),
      .needs_pause = subtract(available_bytes, reclaimable_bytes) < reserve_bytes + headroom_bytes / 2};
  space.is_low = space.writable_bytes <= capacity_bytes / kLowDivisor;
  if (space.needs_pause) checkpointer_.request_compaction();
  if (space.needs_pause || unmeasured_bytes_ > space.writable_bytes / kMaxStoresPerDisk ||
      reserve_bytes > measured_reserve_bytes_ * 9 / 8 ||
      store_.runtime.get_time() >= measurement_time_ + kMeasurementInterval) {
    start_measurement();
  }
  return space;
}

void SpaceMonitor::start_measurement() {
  if (std::exchange(is_measuring_, true)) return;
  measurement_time_ = store_.runtime.get_time();
  measured_reserve_bytes_ = get_reserve_bytes();
  const auto space = std::make_shared<DiskSpace>();
  store_.buffer.submit_job(
      [this, space, reserve_bytes = measured_reserve_bytes_] {
        BATCHSTORE_ASSIGN_OR_RETURN(*space, store_.directory.get_reserve().resize_reserve(reserve_bytes));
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

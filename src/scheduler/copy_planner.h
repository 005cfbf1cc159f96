// Finds the copy of a hot row that is free soonest, and the host for its next copy.
#pragma once

#include "scheduler/auxiliary_calendar.h"
#include "scheduler/calendar.h"
#include "scheduler/copy_directory.h"

namespace batchstore {

// A new copy on `host`, and the grants from which to load it: a recovery set, or else another copy.
struct PlannedLoad {
  const HotRow* row = nullptr;
  CopyHost host = 0;
  std::vector<Grant> grants;
  std::optional<CopyRead> copy_read;
};

class CopyPlanner {
 public:
  CopyPlanner(const LayoutParameters& layout, uint64_t seed)
      : position_count_(layout.position_count),
        is_replicated_(layout.is_replicated),
        directory_(seed),
        random_state_(~seed) {}

  CopyDirectory& get_directory() { return directory_; }
  AuxiliaryCalendar& get_auxiliary_calendar() { return auxiliary_; }
  // Discards the copies on `down`. Those on `slow` stay, but are not read.
  void set_down_positions(const PositionSet& down, const PositionSet& slow);
  void set_round_trip(uint32_t round_count) {
    round_trip_rounds_ = round_count;
    directory_.set_round_trip(round_count);
  }

  // Scans a bounded sample of the copies that `job` does not exclude. Leaves CopyRead::request 0.
  std::optional<CopyRead> find_earliest_copy(const Calendar& calendar, const HotRow& row, const PlanJob& job);
  void take_round(Calendar& calendar, const CopyRead& read);
  void release_round(Calendar& calendar, const CopyRead& read);

  // Returns a host if `row`, whose last read waits `read_offset` rounds, should get another copy.
  std::optional<CopyHost> choose_new_host(const Calendar& calendar, HotRow& row, uint32_t read_offset);
  // The copy's last source is read in `source_round`. Plans may name it from the expected end of its load.
  void add_copy(HotRow& row, CopyHost host, Round source_round);

 private:
  uint32_t draw_below(size_t limit);
  uint32_t find_free_offset(const Calendar& calendar, CopyHost host, Round min_round) const;
  bool is_readable(const Calendar& calendar, const HotCopy& copy, const PlanJob& job) const;
  CopyHost draw_host(const HotRow& row, bool requires_holder);
  bool has_plain_row(const HotRow& row, CopyHost host) const;

  uint32_t position_count_;
  bool is_replicated_;
  CopyDirectory directory_;
  AuxiliaryCalendar auxiliary_;
  PositionSet down_;
  PositionSet avoided_;
  uint32_t round_trip_rounds_ = 0;
  uint64_t random_state_;
};

}  // namespace batchstore

// Finds the copy of a hot row that is free soonest, and the location for its next copy.
#pragma once

#include "scheduler/calendar.h"
#include "scheduler/copy_directory.h"
#include "scheduler/loan_calendar.h"

namespace batchstore {

// A copy is loaded only if it would have served a read this much earlier. A coded read counts as that
// late.
inline constexpr uint32_t kMinCopyGainQuanta = 2;

// A new copy on `location`, and the grants from which to load it: a recovery set, or else another copy.
struct PlannedLoad {
  const HotRow* row = nullptr;
  CopyLocation location = 0;
  std::vector<Grant> grants;
  std::optional<CopyRead> copy_read;
};

// A spare that can serve copies.
struct Spare {
  ServerId server = 0;
  Position position = 0;  // In the Calendar.
};

class CopyPlanner {
 public:
  CopyPlanner(const LayoutParameters& layout, uint32_t quantum_rounds, uint64_t seed)
      : position_count_(layout.position_count),
        is_replicated_(layout.is_replicated),
        directory_(layout.position_count, quantum_rounds, seed),
        random_state_(~seed) {}

  CopyDirectory& get_directory() { return directory_; }
  LoanCalendar& get_loans() { return loans_; }
  void set_spares(std::vector<Spare> spares);
  size_t count_spares() const { return spares_.size(); }
  // Discards the copies on `down`. Those on `slow` stay, but are not read.
  void set_down_positions(const PositionSet& down, const PositionSet& slow);

  // Scans a bounded sample of the copies that `job` does not exclude. Leaves CopyRead::request 0.
  std::optional<CopyRead> find_earliest_copy(const Calendar& calendar, Lane lane, const HotRow& row,
                                             const PlanJob& job);
  void take_round(Calendar& calendar, Lane lane, const CopyRead& read);
  void release_round(Calendar& calendar, Lane lane, const CopyRead& read);

  // Returns a location if `row`, whose last read waits `read_wait` rounds, should get another copy.
  std::optional<CopyLocation> choose_new_location(const Calendar& calendar, Lane lane, const HotRow& row,
                                                  uint32_t read_wait);
  // The copy's last source is read in `source_round`. Plans may name it from the expected end of its load.
  void add_copy(HotRow& row, CopyLocation location, Round source_round);

 private:
  static constexpr uint32_t kNoFreeRound = UINT32_MAX / 2;

  // Returns nullopt for a server whose rounds are not this group's to grant, unless they are lent.
  std::optional<Position> find_position(CopyLocation location) const;
  uint32_t draw_below(size_t limit);
  // Returns the first read of `location` that could be granted, and is not served before `min_round`.
  CopyRead find_next_read(const Calendar& calendar, Lane lane, CopyLocation location, Round min_round);
  bool is_readable(const Calendar& calendar, const HotCopy& copy, const PlanJob& job) const;
  CopyLocation draw_location(const HotRow& row, bool requires_holder);
  bool has_plain_row(const HotRow& row, CopyLocation location) const;

  uint32_t position_count_;
  bool is_replicated_;
  CopyDirectory directory_;
  LoanCalendar loans_;
  std::vector<Spare> spares_;
  std::vector<std::optional<Position>> spare_positions_;  // By ServerId.
  PositionSet down_;
  PositionSet avoided_;
  uint64_t random_state_;
};

}  // namespace batchstore

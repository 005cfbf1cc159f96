// A leader's record of its hot rows: how often each is requested, its newest version, and where its copies
// are. Pure. See docs/hot-copies.md.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "scheduler/plan_job.h"
#include "scheduler/request_sketch.h"

namespace batchstore {

// Counts halve at this interval.
inline constexpr uint32_t kHalfLifeQuanta = 64;
// A row gets one source of one token per count of as many requests as this many quanta have rounds. It is
// tracked from half of that.
inline constexpr uint32_t kCopyCountQuanta = 12;

struct HotCopy {
  CopyLocation location = 0;
  bool is_confirmed = false;  // Its server has reported the load.
  Round ready_round = 0;      // When the load is expected to have ended.
};

struct HotRow {
  RowKey key;
  SymbolRequest request;
  PositionSet holders;
  // Every load under `id` is planned after this entry's creation, and `version` covers all later commits. So
  // a copy with this id and at least this version is fresh.
  CopyId id = 0;
  Version version = 0;
  uint32_t count = 0;           // From the sketch, at the last request.
  uint32_t peak_count = 0;      // The highest `count` after a halving since the copies were last trimmed.
  float commit_count = 0;       // Halves together with `count`.
  std::vector<HotCopy> copies;  // In random order.

  bool is_holder(CopyLocation location) const {
    return is_member_location(location) && holders.contains(location);
  }
};

class CopyDirectory {
 public:
  // Returns an entry with the fields up to `version` set, except `id`, or nullopt if the row gets no copies.
  using RowDescriber = absl::FunctionRef<std::optional<HotRow>(const RowKey&)>;

  // `seed` must differ between all leaders, since copy ids derive from it.
  CopyDirectory(uint32_t position_count, uint32_t quantum_rounds, uint64_t seed)
      : position_count_(position_count), quantum_rounds_(quantum_rounds), next_id_(seed) {}

  uint32_t get_half_life() const { return kHalfLifeQuanta * quantum_rounds_; }
  uint32_t get_count_per_copy() const { return kCopyCountQuanta * quantum_rounds_; }

  // Counts the `rows` of all jobs of `round`, and then sets their `hot_rows`. These stay valid until the next
  // call or remove_tables.
  void count_requests(Round round, std::span<PlanJob* const> jobs, RowDescriber describe_row);
  // Spares and lent servers add to the rate that the group can serve. `count` is negative for released reads.
  void count_auxiliary_reads(ptrdiff_t count) { member_request_count_ -= count; }
  // Must be called for every commit, before the next plan.
  void record_commit(const RowKey& key, Version version);
  void remove_tables(absl::FunctionRef<bool(TableId)> should_remove) {
    absl::erase_if(rows_, [&](const auto& entry) { return should_remove(entry.first.table); });
  }

  void add_copy(HotRow& row, CopyLocation location, Round ready_round);
  void record_report(CopyLocation location, const RowKey& key, CopyId id, bool is_loaded);
  void remove_location(CopyLocation location);

  // Returns false if the recent loads on `location` have failed or are unanswered.
  bool accepts_load(CopyLocation location) const;
  size_t count_copies() const;
  void set_round_trip(uint32_t round_count) { round_trip_rounds_ = round_count; }
  uint32_t get_round_trip() const { return round_trip_rounds_; }

 private:
  struct Location {
    uint32_t unanswered_load_count = 0;
    Round next_load_round = 0;
    bool has_had_copies = false;  // Since the last remove_location.
  };

  Location& get_location(CopyLocation location);
  HotRow* find_hot_row(const RowKey& key, RowDescriber describe_row);
  void decay_counts(uint32_t half_lives);

  uint32_t position_count_;
  uint32_t quantum_rounds_;
  RequestSketch sketch_;
  absl::node_hash_map<RowKey, HotRow> rows_;
  std::vector<Location> locations_;
  uint64_t next_id_;
  Round round_ = 0;
  Round decay_round_ = 0;
  ptrdiff_t member_request_count_ = 0;  // Since decay_round_: the requests less the auxiliary reads.
  Round next_trim_round_{};
  uint32_t round_trip_rounds_ = 0;
};

}  // namespace batchstore

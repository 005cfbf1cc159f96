// Sums the phases of a client's lookups, and describes the slow ones at a limited rate.
#pragma once

#include "batchstore/client.h"
#include "common/types.h"

namespace batchstore::client {

class LookupRecorder {
 public:
  static constexpr Duration kMinLogInterval = std::chrono::seconds(10);

  struct Lookup {
    LookupPhases phases;
    std::string_view table_name;  // Of its first table.
    size_t table_count = 1;
    size_t id_count = 0;
    bool is_background = false;  // It is meant to be slow, and never logged.
  };

  // See ClientOptions::slow_lookup_threshold.
  explicit LookupRecorder(Duration slow_threshold = {}) : slow_threshold_(slow_threshold) {}

  // Returns the line to log, if any.
  std::optional<std::string> record_lookup(const Lookup& lookup, Duration now);
  // Sets the fields `lookups` and `lookup_phases`.
  void fill_statistics(ClientStatistics& statistics) const;

 private:
  Duration slow_threshold_;
  uint64_t lookup_count_ = 0;
  LookupPhases totals_;
  Duration next_log_time_ = Duration::min();
  uint64_t unlogged_count_ = 0;  // Slow lookups since the last line.
};

}  // namespace batchstore::client

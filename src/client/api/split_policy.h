// Decides how many threads a client's large lookups use. Pure. See journal/client-threads.md.
#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>

#include "common/types.h"

namespace batchstore::client {

struct LookupSize {
  size_t id_count = 0;
  size_t output_bytes = 0;
  size_t table_count = 1;
  size_t server_count = 1;  // Of its pool.
  uint32_t read_budget = 0;
};

// The lookup's shares run on the least loaded of the first `thread_count` lookup threads.
struct LookupSplit {
  bool operator==(const LookupSplit&) const = default;

  uint32_t thread_count = 0;  // 0 leaves the lookup on the client's I/O thread.
  uint32_t share_count = 1;
  bool awaits_threads = false;  // The lookup is worth a delay until the threads have connected.
};

// Only a client that is bound by its own CPU time gets more threads, and only while its host has idle cores.
// So many clients on one host, and those that wait for tokens, keep one thread and one set of sessions.
class SplitPolicy {
 public:
  struct Host {
    uint32_t core_count = 1;
    absl::AnyInvocable<Duration()> get_cpu_time;  // Of the client's I/O thread and lookup threads together.
    absl::AnyInvocable<bool()> is_busy;
  };

  explicit SplitPolicy(Host host);

  // Returns false if choose_split would leave a lookup of `id_count` ids on the I/O thread in any case.
  static bool is_large_lookup(size_t id_count);
  // `running_count` earlier lookups are still on the lookup threads.
  LookupSplit choose_split(Duration now, const LookupSize& size, size_t running_count = 0);

 private:
  void update_thread_count(Duration now);
  uint32_t count_huge_lookup_threads(const LookupSize& size);

  Host host_;
  uint32_t max_thread_count_;
  uint32_t thread_count_ = 1;  // 1 is the I/O thread alone. Otherwise it counts lookup threads.
  std::optional<Duration> sample_time_;
  Duration sample_cpu_time_{};
  bool was_saturated_ = false;  // In the previous interval.
};

}  // namespace batchstore::client

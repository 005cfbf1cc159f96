// Chooses the recovery set of each transfer, and its size. A transfer is as large as its sources can answer
// without a queue, whether tokens, a disk or a link limits them.
#pragma once

#include "server/server_context.h"

namespace batchstore {

class SourceSelector {
 public:
  explicit SourceSelector(const ServerContext& context)
      : context_(context), sources_(context.environment.layout->get_parameters().position_count) {}

  // Returns the least busy of the small recovery sets, or nullopt if none can take a transfer now.
  std::optional<PositionSet> select_sources(Pattern pattern) const;
  size_t get_symbol_limit(const PositionSet& sources) const;
  // Returns how many disjoint sets select_sources has to choose from.
  size_t count_disjoint_sets(Pattern pattern) const;

  // These bracket a transfer.
  void acquire_sources(const PositionSet& sources);
  void release_sources(const PositionSet& sources);
  // `latency` is without `token_delay`.
  void record_reply(Position position, size_t symbol_count, Duration latency, Duration token_delay);
  void record_refusal(Position position);
  void record_timeout(Position position);

 private:
  struct Source {
    size_t transfer_count = 0;
    size_t symbol_limit = 4;
    Duration min_latency = Duration::max();
    Duration retry_time{};
  };

  std::vector<PositionSet> list_small_sets(Pattern pattern) const;

  const ServerContext& context_;
  std::vector<Source> sources_;  // By position.
};

}  // namespace batchstore

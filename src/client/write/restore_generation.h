// Chooses WriteOperation::restore_generation, which orders a write call and the restores of its table.
#pragma once

#include <absl/container/btree_map.h>

#include "client/group_client.h"

namespace batchstore::client {

// The latest restore generations that primaries have named to a client, by the tables' creation ids.
using RestoreGenerations = absl::btree_map<uint64_t, uint64_t>;

// Returns the generation of the latest restore of `table` that the client knows of.
uint64_t get_known_restore_generation(const RestoreGenerations& generations, const TableSpec& table);
// Returns the catalog generation of a view that is valid at `call_time`, if the client has one. Requests a
// view from `leader` if the newest is about to expire, or is below `known_generation`. That is only a hint,
// because it may be from a history that a cold copy has replaced. If the view has come later than
// kMaxViewDelay allows, returns the last generation from before that.
std::optional<uint64_t> find_view_generation(const GenerationHistory& history, const GroupClients& groups,
                                             LeaderLink& leader, Duration call_time,
                                             uint64_t known_generation);
// Explains why `leader` has sent no view.
Status describe_missing_view(const LeaderLink& leader);

// Yields the generation that a WriteCall with the same call time would name.
class RestoreGenerationCall final : public Call {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result<uint64_t>)>;

  // `first_id` may be outside `table`.
  RestoreGenerationCall(ClientContext& context, const GroupClients& groups,
                        const RestoreGenerations& generations,
                        const std::shared_ptr<const TableContext>& table, int64_t first_id,
                        Duration call_time, ResultCallback on_complete);

  void on_group_change() override;

 private:
  void start() override { on_group_change(); }
  void stop() override {}
  Status describe_timeout() const override { return describe_missing_view(groups_[group_]->get_leader()); }

  const GenerationHistory& history_;
  Duration call_time_;
  const GroupClients& groups_;
  GroupId group_;
  uint64_t generation_;
  ResultCallback on_result_;
};

}  // namespace batchstore::client

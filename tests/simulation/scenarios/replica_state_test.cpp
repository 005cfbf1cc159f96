// Trap: a new leader announces a commit again that this holder has already folded.
#include "server/state/replica_state.h"

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using RepeatedCommit = Scenario;

TEST_F(RepeatedCommit, OfAFoldedDeltaIsNotFetched) {
  start_cluster({});
  Process& process = *cluster_->clients[0].get_process();
  SimulatedDisk disk(/*seed=*/1);
  const std::unique_ptr<FileSystem> files = disk.open_file_system(process.get_runtime());
  const ServerEnvironment environment{cluster_->config,      cluster_->layout,      0,
                                      process.get_runtime(), process.get_network(), *files};
  ReplicaState state(environment);
  Catalog catalog = cluster_->get_catalog();
  TableSpec& optimizer_state = catalog.tables.emplace_back(table_->spec);
  optimizer_state.parent_id = std::exchange(optimizer_state.id, catalog.next_table_id++);
  state.apply_record(ViewRecord{cluster_->get_view(0), catalog});

  const Epoch epoch = state.get_view().epoch;
  const RowKey row{0, table_->spec.id, 0};
  const RowKey state_row{0, optimizer_state.id, 0};
  const auto announce_commits = [&](Version base_version, Version version, CommitIndex index) {
    state.apply_record(ProgressRecord{
        .commits = {{row, base_version, version, index - 1}, {state_row, base_version, version, index}},
        .applied_index = index});
  };
  const Version version = make_stamp(epoch, 1);
  const Buffer bytes(8);
  state.apply_record(PrepareRecord{
      .epoch = epoch,
      .deltas = {{.row = row, .version = version, .writes = {{7, version}}, .bytes = bytes},
                 {.row = state_row, .version = version, .bytes = bytes, .anchor_table = row.table}}});
  announce_commits(0, version, make_stamp(epoch, 2));
  state.apply_record(ProgressRecord{.stable_index = make_stamp(epoch, 2)});
  for (const RowKey& key : {row, state_row}) state.apply_record(AbsorbRecord{get_stripe_key(key), {version}});
  ASSERT_EQ(state.get_ledger().get_retained_bytes(), 0);

  announce_commits(0, version, make_stamp(epoch, 4));
  EXPECT_EQ(state.get_ledger().get_missing_commits().size(), 0);
  announce_commits(version, version + 1, make_stamp(epoch, 6));
  EXPECT_EQ(state.get_ledger().get_missing_commits().size(), 2);

  // The write history has no entry for a decoded delta.
  for (const RowKey& key : {row, state_row})
    state.apply_record(AbsorbRecord{get_stripe_key(key), {version + 1}});
  state.apply_record(ProgressRecord{.stable_index = make_stamp(epoch, 6)});
  announce_commits(version, version + 1, make_stamp(epoch, 6));
  EXPECT_EQ(state.get_complete_index(), make_stamp(epoch, 6));
}

}  // namespace
}  // namespace batchstore::simulation

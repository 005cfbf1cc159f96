// Planners that read a real leader's PlanLog.
#include "coordinator/planner.h"

#include <array>
#include <future>

#include "unit/coordinator/group_fixture.h"

namespace batchstore {
namespace {

class PlannerTest : public GroupFixture {
 protected:
  struct Reader {
    size_t id = 0;
    std::unique_ptr<Planner> planner;
    PlanLog::Entries entries;
  };

  Reader add_reader() {
    const PlannerOptions options{.layout = layout_,
                                 .budget = ReadBudget(std::chrono::microseconds(10), config_.limits),
                                 .uses_copies = true,
                                 .remembered_changes = 16,
                                 .change_log_id = 1};
    return {group_.plan_log.add_reader(), std::make_unique<Planner>(options)};
  }

  void take_entries(Reader& reader) { group_.plan_log.take_entries(reader.id, reader.entries); }

  // Drafts a bulk request for kRow, as of the entries that `reader` has taken.
  static std::unique_ptr<PlanTask> draft_row(Reader& reader) {
    for (const auto& entry : std::exchange(reader.entries, {})) reader.planner->apply_entry(entry);
    auto task = std::make_unique<PlanTask>();
    encode_plan_request(
        {.tables = {{kRow.table}}, .is_bulk = true, .items = {{.stripe = kRow.stripe, .slot = 0}}},
        task->body);
    reader.planner->draft_tasks({&task, 1}, {.backlogs = std::vector<uint32_t>(14)});
    return task;
  }

  std::shared_ptr<const Layout> layout_ = make_layout("replica14", 0).value();
};

TEST_F(PlannerTest, NamesOnlyTheReadablePositionsOfItsOwnPrefix) {
  Reader reader = add_reader();
  add_reports(make_range(0, 14));
  group_.set_readable_positions(make_range(3, 4), {});
  take_entries(reader);
  group_.set_readable_positions(make_range(5, 6), {});
  const std::unique_ptr<PlanTask> first = draft_row(reader);
  take_entries(reader);
  const std::unique_ptr<PlanTask> second = draft_row(reader);
  EXPECT_EQ(first->draft.grants.at(0).position, 3);
  EXPECT_EQ(second->draft.grants.at(0).position, 5);
  EXPECT_NE(first->position.membership_count, second->position.membership_count);
}

TEST_F(PlannerTest, ARowOpensTogetherWithThePinOfItsRollForward) {
  Reader reader = add_reader();
  add_reports(make_range(0, 14), make_pending_report());
  group_.set_readable_positions(make_range(0, 14), {});
  take_entries(reader);
  ASSERT_EQ(group_.commit_unit({.prepare_epoch = kTerm,
                                .is_roll_forward = true,
                                .synced_holders = make_range(0, 14),
                                .entries = {{.row = kRow, .version = kOldVersion}}},
                               kNow),
            CommitDecision::kCommitted);
  EXPECT_EQ(draft_row(reader)->closed_items, std::vector<uint32_t>{0});
  take_entries(reader);
  const std::unique_ptr<PlanTask> task = draft_row(reader);
  EXPECT_TRUE(task->closed_items.empty());
  EXPECT_EQ(task->pins.at(0).version, kOldVersion);
}

// The threads share the entries, the tables and the layout with each other and with the leader.
TEST_F(PlannerTest, ConcurrentPlannersPinEveryCommitBeforeTheirRequest) {
  std::array readers{add_reader(), add_reader(), add_reader()};
  std::array<std::future<void>, 3> drafts;
  add_reports(make_range(0, 14));
  group_.set_readable_positions(make_range(0, 14), {});
  for (uint32_t count = 1; count <= 600; ++count) {
    const Version version = make_stamp(kTerm, count);
    const CommitIndex index =
        group_.commits.append_commits(std::array{CommitEntry{kRow, 0, version}}, make_range(0, 14));
    std::future<void>& draft = drafts[count % drafts.size()];
    if (draft.valid()) draft.get();
    Reader& reader = readers[count % readers.size()];
    take_entries(reader);
    draft = std::async(std::launch::async, [&reader, version, index] {
      const std::unique_ptr<PlanTask> task = draft_row(reader);
      EXPECT_EQ(task->pins.at(0).version, version);
      EXPECT_EQ(task->position.read_index, index);
    });
    if (count % 7 == 0) group_.commits.advance_stable_index(index);
    if (count % 50 != 0) continue;
    GroupView view = group_.view;
    ++view.epoch;
    install_view(view);
  }
  for (std::future<void>& draft : drafts) draft.get();
}

}  // namespace
}  // namespace batchstore

#include "client/api/incarnation_registry.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

class IncarnationRegistryTest : public testing::Test {
 protected:
  static constexpr uint64_t kCreationId = 7;

  void accept_incarnation(uint64_t incarnation, uint64_t start_tick) {
    const TableSpec table{.creation_id = kCreationId, .incarnation = incarnation};
    registry_.accept_incarnations({&table, 1}, start_tick);
  }
  void refresh_handle(uint64_t incarnation, uint64_t start_tick) {
    registry_.update_incarnation(handle_,
                                 {kCreationId, incarnation, {start_tick, registry_.advance_clock()}});
  }

  IncarnationRegistry registry_;
  HandleIncarnation handle_{kCreationId};
};

TEST_F(IncarnationRegistryTest, ADelayedReadDoesNotUndoARestoreOfTheClient) {
  const uint64_t delayed_start_tick = registry_.advance_clock();
  accept_incarnation(20, registry_.advance_clock());
  accept_incarnation(10, delayed_start_tick);
  refresh_handle(10, delayed_start_tick);
  EXPECT_EQ(registry_.get_incarnation(handle_), 20);
}

TEST_F(IncarnationRegistryTest, ADelayedReadDoesNotUndoARefresh) {
  const uint64_t delayed_start_tick = registry_.advance_clock();
  refresh_handle(20, registry_.advance_clock());
  accept_incarnation(10, delayed_start_tick);
  refresh_handle(10, delayed_start_tick);
  EXPECT_EQ(registry_.get_incarnation(handle_), 20);
}

TEST_F(IncarnationRegistryTest, ALaterReadLowersTheIncarnationAfterAColdCopy) {
  refresh_handle(30, registry_.advance_clock());
  accept_incarnation(20, registry_.advance_clock());
  EXPECT_EQ(registry_.get_incarnation(handle_), 20);
  refresh_handle(10, registry_.advance_clock());
  EXPECT_EQ(registry_.get_incarnation(handle_), 10);
}

}  // namespace
}  // namespace batchstore::client

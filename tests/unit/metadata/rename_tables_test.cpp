// Renames of several tables, and the records of the names that they release.
#include "metadata/name_releases.h"
#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

using Names = std::vector<std::string>;
using TableRenames = CatalogFixture;

TEST_F(TableRenames, ReplaceAllNamesInOneGeneration) {
  create_table("a");
  create_table("b");
  const RenameTables command{{{create_table("a.new"), "a"}, {create_table("b.new"), "b"}}, true};
  const uint64_t generation = catalog_.generation;
  ASSERT_EQ(apply_command(command), ReplyCode::kOk);
  EXPECT_EQ(catalog_.generation, generation + 1);
  EXPECT_EQ(list_names(), (Names{"a", "b"}));
  EXPECT_EQ(catalog_.tables.front().id, command.renames.front().table.id);
}

TEST_F(TableRenames, TakeTheNamesThatTheOthersGiveUp) {
  const TableSpec first = create_table("a");
  const TableSpec second = create_table("b");
  publish_snapshot(first, "saved");
  const CatalogRequest swap = make_request(RenameTables{{{first, "b"}, {second, "a"}}});
  for (int copy = 0; copy < 2; ++copy) {
    ASSERT_EQ(apply_request(swap), ReplyCode::kOk);
    EXPECT_EQ(list_names(), (Names{"b", "a", "saved"}));
  }
}

TEST_F(TableRenames, ChangeNothingIfOneIsRefused) {
  const TableSpec first = create_table("a");
  const TableSpec second = create_table("b");
  publish_snapshot(create_table("c"), "saved");
  EXPECT_EQ(apply_command(RenameTables{{{first, "x"}, {second, "c"}}}), ReplyCode::kAlreadyExists);
  EXPECT_EQ(apply_command(RenameTables{{{first, "x"}, {second, "c"}}, true}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RenameTables{{{first, "x"}, {second, "x"}}, true}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RenameTables{{{first, "a"}, {second, "a"}}, true}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RenameTables{{{first, "x"}, {first, "y"}}}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(apply_command(RenameTables{{{first, "x"}, {second, ""}}}), ReplyCode::kInvalidArgument);
  EXPECT_EQ(list_names(), (Names{"a", "b", "c", "saved"}));
}

TEST_F(TableRenames, KeepTheRecordsBoundedWithoutForgettingAName) {
  cluster_config_.other_pools = {{.pool_name = "second"}};
  const CatalogRequest late_creation = make_request(make_creation("0"));
  for (size_t index = 0; index < 100; ++index) create_table(std::to_string(index));
  for (size_t count = 0; count <= kMaxReleasedNameCount; count += 100) {
    RenameTables command;
    for (const TableSpec& table : catalog_.tables) command.renames.push_back({table, table.name + "x"});
    ASSERT_EQ(apply_command(command), ReplyCode::kOk);
    EXPECT_LE(catalog_.released_names.size(), kMaxReleasedNameCount);
    EXPECT_LE(catalog_.pool_releases.size(), kMaxReleaseCountPerPool);
  }
  EXPECT_EQ(apply_request(late_creation), ReplyCode::kVersionMismatch);
  EXPECT_EQ(apply_command(make_creation("0")), ReplyCode::kOk);
  EXPECT_EQ(catalog_.pool_releases.front().hash, kAnyNameHash);
}

TEST_F(TableRenames, AreForgottenOnlyUpToTheGenerationThatThePoolHasApplied) {
  cluster_config_.other_pools = {{.pool_name = "second"}};
  apply_command(RenameTables{{{create_table("a"), "b"}}});
  const uint64_t generation = catalog_.generation;
  apply_command(DropTable{catalog_.tables.front()});
  apply_command(ForgetReleases{1, catalog_.generation});
  apply_command(ForgetReleases{0, generation});
  ASSERT_EQ(catalog_.pool_releases.size(), 1U);
  EXPECT_EQ(catalog_.pool_releases.front().hash, hash_table_name("b"));
}

}  // namespace
}  // namespace batchstore

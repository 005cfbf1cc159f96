#include "metadata/rebuild_checks.h"

#include <gmock/gmock.h>

#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

// Two replica3 groups whose views have no branches, as release 0.5.0 wrote them.
class RebuildChecks : public CatalogFixture {
 protected:
  RebuildChecks() {
    for (ServerId id = 0; id < 6; ++id) {
      const ServerId first = id / 3 * 3;
      config_.servers.push_back({.name = "s" + std::to_string(id), .group = id / 3});
      replies_.emplace_back(
          MetadataReply{{.epoch = 5, .members = {{first}, {first + 1}, {first + 2}}}, catalog_});
    }
  }

  std::string get_error(const Catalog& stored) const {
    const LayoutParameters parameters = make_layout("replica3", 3).value()->get_parameters();
    return std::string(
        compute_metadata(config_, parameters, replies_, {.catalog = stored}).status().message());
  }

  const TableSpec table_ = create_table("items");
  const Catalog copy_ = catalog_;
  ClusterConfig config_{.layout_server_count = 6, .group_count = 2};
  MetadataReplies replies_;
};

TEST_F(RebuildChecks, NameTheServerWithADivergedCatalog) {
  apply_command(DropTable{table_});
  const Catalog discarded = std::exchange(catalog_, copy_);
  for (size_t index = 0; index < kMaxRecentChangeCount + 2; ++index) {
    create_table(std::to_string(index));
    for (std::optional<MetadataReply>& reply : replies_) reply->catalog = catalog_;
    replies_[0]->catalog = discarded;
    ASSERT_THAT(get_error({}), testing::HasSubstr("the history of s0 has diverged"));
  }
}

TEST_F(RebuildChecks, KeepATableThatEtcdAndOneGroupHave) {
  apply_command(DropTable{table_});
  for (const ServerId id : {3, 4, 5}) replies_[id]->catalog = catalog_;
  EXPECT_THAT(get_error(copy_), testing::HasSubstr("other tables than these servers: s3 s4 s5"));
  replies_[0]->catalog = catalog_;
  EXPECT_THAT(get_error(copy_), testing::HasSubstr("these servers lack it: s0 s3 s4 s5"));
  for (const ServerId id : {0, 1}) replies_[id]->catalog = catalog_;
  EXPECT_EQ(get_error(copy_), "");
}

TEST_F(RebuildChecks, RefuseDisksThatLackCommitsOfTheCurrentEpoch) {
  for (std::optional<MetadataReply>& reply : replies_) {
    reply->complete_index = make_stamp(5, 1);
    for (Member& member : reply->view.members) member.required_index = make_stamp(5, 2);
  }
  EXPECT_THAT(get_error({}), testing::HasSubstr("with their data: s0 s1 s2"));
}

TEST_F(RebuildChecks, RefuseACatalogThatOnlyAServerWithoutAPositionHas) {
  create_table("users");
  config_.servers.push_back({.name = "spare", .group = 0});
  replies_.emplace_back(MetadataReply{replies_[0]->view, catalog_});
  EXPECT_THAT(get_error(copy_), testing::HasSubstr("every member and etcd: spare"));
  EXPECT_THAT(get_error({}), testing::HasSubstr("every member and etcd: spare"));
  EXPECT_EQ(get_error(catalog_), "");
  replies_[3]->catalog = catalog_;
  ++replies_[3]->view.epoch;
  EXPECT_EQ(get_error({}), "");
}

TEST_F(RebuildChecks, RefuseTheCatalogOfAServerThatMissedItsEviction) {
  apply_command(DropTable{table_});
  replies_[0]->catalog = catalog_;
  EXPECT_THAT(get_error({}), testing::HasSubstr("every member and etcd: s0"));
  ++replies_[0]->view.epoch;
  EXPECT_EQ(get_error({}), "");
}

TEST_F(RebuildChecks, KeepATableThatOnlyEtcdHas) {
  create_table("users");
  EXPECT_THAT(get_error(catalog_), testing::HasSubstr("would drop table \"users\""));
}

}  // namespace
}  // namespace batchstore

#include "metadata/metadata_rebuild.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

// One simplex7 group, with f = 1.
class MetadataRebuild : public testing::Test {
 public:
  MetadataRebuild() {
    MetadataReply reply{
        .view = {.epoch = 5},
        .catalog = {
            .generation = 2, .next_table_id = 3, .tables = {{.id = 1, .name = "a"}, {.id = 2, .name = "b"}}}};
    for (ServerId id = 0; id < 7; ++id) {
      config.servers.push_back({.name = "s" + std::to_string(id)});
      reply.view.members.push_back({.server = id});
    }
    replies.assign(7, reply);
  }

  absl::StatusOr<ClusterMetadata> compute_result() const {
    return compute_metadata(config, {make_layout("simplex7", 0).value()}, replies);
  }

  ClusterConfig config{.layout_server_count = 7, .group_count = 1};
  std::vector<std::optional<MetadataReply>> replies;
};

TEST_F(MetadataRebuild, TakesTheNewestStateFromWhicheverServerHasIt) {
  const MetadataReply old_reply = *replies[0];
  for (std::optional<MetadataReply>& reply : replies) {
    reply->view.epoch = 6;
    reply->view.drained = {3};
    reply->catalog = {.generation = 5,
                      .next_table_id = 4,
                      .tables = {{.id = 2, .name = "renamed"}, {.id = 3, .name = "c"}}};
    const ClusterMetadata metadata = compute_result().value();
    EXPECT_EQ(metadata.catalog.tables, reply->catalog.tables);
    EXPECT_TRUE(metadata.catalog.descends_from(reply->catalog.get_version()));
    EXPECT_FALSE(metadata.catalog.includes_change({.generation = 6}));
    EXPECT_GE(metadata.catalog.next_table_id, 4U);
    EXPECT_GT(metadata.views.at(0).epoch, 6U);
    EXPECT_THAT(metadata.views[0].drained, testing::ElementsAre(3));
    reply = old_reply;
  }
}

TEST_F(MetadataRebuild, MakesTheNextLeaderFenceTheWitnesses) {
  config.witnesses.resize(3);
  EXPECT_EQ(compute_result().value().views[0].witness_count, 3U);
}

TEST_F(MetadataRebuild, EvictsUpToFSilentOrEmptyServers) {
  replies[2].reset();
  EXPECT_EQ(compute_result().value().views[0].members[2].state, MemberState::kOut);
  replies[4] = MetadataReply{};
  EXPECT_THAT(compute_result().status().ToString(), testing::HasSubstr("with their data: s2 s4"));
  replies.assign(7, MetadataReply{});
  EXPECT_THAT(compute_result().status().ToString(), testing::HasSubstr("none of its servers"));
}

TEST_F(MetadataRebuild, IgnoresTheCatalogOfAServerThatGetsNoViews) {
  replies[0]->catalog = {.generation = 3, .next_table_id = 3};
  EXPECT_EQ(compute_result().value().catalog.tables, replies[1]->catalog.tables);
}

TEST_F(MetadataRebuild, NamesTheSmallerOfTwoDivergedSides) {
  replies[6]->view.branches = {{.first_epoch = 5, .id = 1}};
  ++replies[6]->view.epoch;
  EXPECT_THAT(compute_result().status().ToString(), testing::HasSubstr("the history of s6 has diverged"));
}

TEST_F(MetadataRebuild, GoesBackInTimeOnlyInAnAdoption) {
  const PoolLayouts layouts{make_layout("simplex7", 0).value()};
  for (std::optional<MetadataReply>& reply : replies) {
    reply->complete_index = make_stamp(5, 1);
    reply->log_stamp = make_stamp(5, 1);
  }
  ClusterMetadata stored{{replies[0]->view}, {.generation = 9000, .next_table_id = 8000}};
  stored.views[0].epoch = 7000;
  for (Member& member : stored.views[0].members) member.required_stamp = make_stamp(5, 2);
  EXPECT_THAT(compute_metadata(config, layouts, replies, stored).status().ToString(),
              testing::HasSubstr("adopt-copy"));

  const ClusterMetadata adopted = compute_adopted_metadata(config, layouts, replies, stored, {}).value();
  EXPECT_GT(adopted.views[0].history_id, 0);
  EXPECT_GT(adopted.views[0].epoch, 7000);
  EXPECT_GT(adopted.catalog.generation, 9000);
  EXPECT_GE(adopted.catalog.next_table_id, 8000);
  EXPECT_THAT(compute_metadata(config, layouts, replies, adopted).status().ToString(),
              testing::HasSubstr("an earlier history than etcd"));
  const GroupView again = compute_adopted_metadata(config, layouts, replies, adopted, {}).value().views[0];
  EXPECT_GT(again.history_id, adopted.views[0].history_id);
  EXPECT_TRUE(have_diverged(again.get_lineage(), adopted.views[0].get_lineage()));

  replies[0]->stable_index = replies[0]->complete_index = make_stamp(5, 2);
  EXPECT_THAT(compute_adopted_metadata(config, layouts, replies, stored, {}).status().ToString(),
              testing::HasSubstr("the data directories of: s0"));
}

TEST_F(MetadataRebuild, AdoptsACopyOfOnePoolOnlyIfTheOtherPoolListsItsTables) {
  config.group_count = 2;
  config.group_pools = {0, 1};
  config.other_pools.resize(1);
  for (std::optional<MetadataReply>& reply : replies) {
    reply->complete_index = make_stamp(5, 1);
    reply->catalog.group_count = 2;
    reply->catalog.tables[1].pool = 1;
  }
  MetadataReply copy = *replies[0];
  for (Member& member : copy.view.members) {
    member.server += 7;
    config.servers.push_back({.group = 1});
  }
  replies.resize(14, copy);
  const auto adopt_beside = [&](const std::vector<TableSpec>& tables) {
    for (ServerId id = 0; id < 7; ++id)
      replies[id]->catalog = {.generation = 3, .next_table_id = 4, .tables = tables, .group_count = 2};
    const PoolLayouts layouts(2, make_layout("simplex7", 0).value());
    return compute_adopted_metadata(config, layouts, replies, {}, {}).status().ToString();
  };
  const TableSpec& own_table = copy.catalog.tables[0];
  const TableSpec& copied_table = copy.catalog.tables[1];
  const auto is_refusal = testing::HasSubstr("groups 0 and 1 have different tables");
  EXPECT_THAT(adopt_beside({own_table}), is_refusal);
  EXPECT_THAT(adopt_beside({own_table, copied_table, {.id = 3, .name = "c", .pool = 1}}), is_refusal);
  EXPECT_EQ(adopt_beside({copied_table, {.id = 3, .name = "c"}}), "OK");
}

}  // namespace
}  // namespace batchstore

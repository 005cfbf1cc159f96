#include <gmock/gmock.h>

#include <algorithm>

#include "code/recommendation.h"
#include "unit/code/layout_checks.h"

namespace batchstore {
namespace {

using testing::HasSubstr;

PositionSet make_first_positions(size_t count) {
  PositionSet set;
  for (size_t position = 0; position < count; ++position) set.insert(position);
  return set;
}

TEST(LayoutTest, HasDocumentedParameters) {
  using Figures = std::array<uint32_t, 6>;  // n, k, t, distance, f, t'.
  const std::pair<const char*, Figures> expected_figures[] = {
      {"simplex15,simplex15", {225, 16, 64, 64, 24, 40}},
      {"parity3,parity5,simplex31", {465, 40, 64, 64, 24, 40}},
      {"qc20_6,qc24_8", {480, 48, 64, 64, 24, 40}},
      {"qc17_8,qc27_10", {459, 80, 40, 40, 15, 25}},
      {"simplex63", {63, 6, 22, 32, 8, 14}},
      {"simplex127", {127, 7, 43, 64, 16, 27}},
      {"lifted8", {480, 111, 17, 74, 6, 11}},
      {"simplex3", {3, 2, 2, 2, 0, 2}},
      {"replica3", {240, 1, 3, 3, 1, 2}}};
  for (const auto& [spec, expected] : expected_figures) {
    const LayoutParameters actual = make_layout(spec, 480).value()->get_parameters();
    EXPECT_EQ((Figures{actual.position_count, actual.slot_count, actual.batch_size, actual.distance,
                       actual.fault_limit, actual.degraded_batch_size}),
              expected)
        << spec;
  }
}

// A change to these values makes existing data unreadable.
TEST(LayoutTest, MatchesDiskFormat) {
  const std::pair<const char*, uint64_t> expected_digests[] = {
      {"simplex3", 0xb3772859758b3eb5},
      {"simplex7", 0xf3dffc869ae7637c},
      {"simplex15", 0x983aed97ae500567},
      {"simplex31", 0xdd519b2eb4a7b01b},
      {"simplex63", 0xb6fd83526e04e665},
      {"simplex127", 0x1d2709d2181328fa},
      {"simplex15,simplex15", 0x8b1525085dca606b},
      {"parity4,simplex7,simplex15", 0xa62005aa8edcc63a},
      {"qc14_8", 0x2fde24d4a9c4875},
      {"qc17_8", 0x129a69cde58ea3a6},
      {"qc20_6", 0x9484693566165040},
      {"qc24_8", 0xec438bfe800d9c64},
      {"qc27_10", 0x261769938a9e9784},
      {"lifted8", 0xd717c59954858caf},
      {"replica3", 0x5661b274a08eb0d7},
      {"replica14", 0x53d12d66251de06e}};
  for (const auto& [spec, expected] : expected_digests) {
    const auto layout = make_layout(spec, 480).value();
    uint64_t digest = 0;
    for (Pattern pattern = 0; pattern < layout->get_parameters().pattern_count; ++pattern) {
      for (Slot slot = 0; slot < layout->get_parameters().slot_count; ++slot) {
        digest = mix_bits(digest + layout->get_plain_position(pattern, slot));
        for (const uint64_t word : layout->get_holders(pattern, slot).words) digest = mix_bits(digest + word);
      }
    }
    EXPECT_EQ(digest, expected) << spec;
  }
}

TEST(LayoutTest, RefusesBadSpecsWithCause) {
  const std::pair<std::string, const char*> cases[] = {{"", "unknown component ''"},
                                                       {"simplex15,", "unknown component ''"},
                                                       {"simplex16", "unknown component 'simplex16'"},
                                                       {"simplex255", "unknown component"},
                                                       {"simplex015", "unknown component"},
                                                       {"parity2", "unknown component"},
                                                       {"parity99999999999", "unknown component"},
                                                       {"replica3,simplex7", "unknown component 'replica3'"},
                                                       {"replica0", "1 to 128 copies"},
                                                       {"replica101", "at least 101 servers"},
                                                       {"simplex127", "at least 127 servers"},
                                                       {"simplex31,simplex31", "n <= 512"},
                                                       {"parity13,parity13", "k <= 128"},
                                                       {std::string(1000, ','), "the limit is 64"}};
  for (const auto& [spec, cause] : cases) {
    EXPECT_THAT(make_layout(spec, 100).status().ToString(), HasSubstr(cause)) << spec;
  }
}

TEST(LayoutTest, DefaultFitsAndSurvivesLossFromThreeServers) {
  EXPECT_FALSE(choose_default_spec(0).ok());
  EXPECT_EQ(choose_default_spec(480).value(), "simplex15,simplex15");
  for (const uint32_t count : {1, 2, 3, 6, 7, 14, 15, 48, 49, 104, 105, 224, 225, 1920}) {
    const auto layout = make_layout(choose_default_spec(count).value(), count).value();
    EXPECT_EQ(layout->get_parameters().fault_limit >= 1, count >= 3) << count;
  }
}

TEST(LayoutTest, LiveLayoutIsShared) {
  const auto layout = make_layout("replica3", 7).value();
  EXPECT_EQ(make_layout("replica3", 7).value(), layout);
  EXPECT_NE(make_layout("replica3", 8).value(), layout);
}

TEST(CodedLayoutTest, DefaultCodeHasLeastFanOutAndDurabilityLimit) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  EXPECT_EQ(layout->get_parameters().write_fan_out, 64);
  PositionSet out;
  for (const Position holder : layout->get_holders(0, 0)) {
    out.insert(holder);
    EXPECT_EQ(layout->is_durable_without(out), out.size() <= 39);
  }
}

TEST(CodedLayoutTest, RefusesMoreRepeatsThanHolders) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  for (const size_t count : {65, 600}) {
    std::vector<PositionSet> sets(count);
    EXPECT_FALSE(layout->solve_batch(std::vector<SymbolRequest>(count), {}, sets));
  }
}

TEST(CodedLayoutTest, DecodesFromBareInformationSet) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  PositionSet down = make_first_positions(225);
  for (Slot slot = 0; slot < 16; ++slot) down.erase(layout->get_plain_position(5, slot));
  for (Position position = 0; position < 225; ++position) {
    const PositionSet set = layout->find_recovery_set({0, position}, down).value();
    ASSERT_FALSE(set.intersects(down));
    ASSERT_EQ(xor_symbols(*layout, 0, set), layout->get_symbol_slots(0, position));
  }
}

TEST(ReplicaLayoutTest, UsesNearlyAllServersEqually) {
  for (const uint32_t server_count : {14, 15, 256, 257, 480, 1920}) {
    const auto layout = make_layout("replica14", server_count).value();
    const LayoutParameters& parameters = layout->get_parameters();
    EXPECT_LE(server_count % parameters.position_count, server_count / 256);
    std::vector<uint32_t> counts(parameters.position_count);
    for (Pattern pattern = 0; pattern < parameters.pattern_count; ++pattern) {
      for (const Position holder : layout->get_holders(pattern, 0)) ++counts[holder];
    }
    EXPECT_THAT(counts, testing::Each(parameters.pattern_count * 14 / parameters.position_count));
  }
}

TEST(ReplicaLayoutTest, IsDurableWhileEveryPatternKeepsTwoOfThreeCopies) {
  const auto layout = make_layout("replica3", 480).value();
  PositionSet out = layout->get_holders(9, 0);
  out.erase(*out.begin());
  EXPECT_FALSE(layout->is_durable_without(out));
  out.erase(*out.begin());
  EXPECT_TRUE(layout->is_durable_without(out));
}

TEST(ReplicaLayoutTest, MatchesAsManyRequestsAsServers) {
  const auto layout = make_layout("replica3", 480).value();
  std::vector<SymbolRequest> requests;
  for (Pattern pattern = 0; pattern < 240; ++pattern) {
    requests.push_back({pattern * 7 % 240, layout->get_plain_position(pattern * 7 % 240, 0)});
  }
  EXPECT_TRUE(check_batch_is_solved(*layout, requests, {}));
  EXPECT_FALSE(check_batch_is_solved(*layout, requests, make_first_positions(1)));
}

TEST(FindPrimaryTest, FollowsFixedOrderOfHoldersFromPlainPosition) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  PositionSet in_sync = make_first_positions(225);
  EXPECT_EQ(find_primary(*layout, 3, 5, in_sync), layout->get_plain_position(3, 5));
  std::vector<Position> order;
  while (const std::optional<Position> primary = find_primary(*layout, 3, 5, in_sync)) {
    order.push_back(*primary);
    in_sync.erase(*primary);
  }
  EXPECT_EQ(make_first_positions(225) - in_sync, layout->get_holders(3, 5));
  for (auto position = order.rbegin(); position != order.rend(); position += 2) {
    in_sync.insert(*position);
    EXPECT_EQ(find_primary(*layout, 3, 5, in_sync), *position);
  }
}

TEST(FindPrimaryTest, SpreadsRowsOfFailedServer) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  const PositionSet in_sync = make_first_positions(224);
  PositionSet successors;
  for (Pattern pattern = 0; pattern < 225; ++pattern) {
    for (Slot slot = 0; slot < 16; ++slot) {
      if (layout->get_plain_position(pattern, slot) != 224) continue;
      successors.insert(find_primary(*layout, pattern, slot, in_sync).value());
    }
  }
  EXPECT_GE(successors.size(), 12);  // Of 16 (pattern, slot) pairs.
}

TEST(RecommendationTest, ListsOnlyLayoutsThatMeetRequirements) {
  const auto layouts =
      recommend_layouts({.server_count = 480, .max_storage_overhead = 15, .min_batch_size = 40}).value();
  EXPECT_THAT(layouts, testing::ElementsAre(testing::Field(&LayoutParameters::spec, "qc20_6,qc24_8"),
                                            testing::Field(&LayoutParameters::spec, "simplex15,simplex15"),
                                            testing::Field(&LayoutParameters::spec, "qc17_8,qc27_10")));
}

TEST(RecommendationTest, ImpossibleRequestSaysWhatWouldFit) {
  const std::string message =
      recommend_layouts({.server_count = 100, .max_storage_overhead = 5, .min_batch_size = 32})
          .status()
          .ToString();
  EXPECT_THAT(message, testing::AllOf(HasSubstr("with a smaller batch: "), HasSubstr("with more storage: "),
                                      HasSubstr("with more servers: ")));
  EXPECT_THAT(recommend_layouts({.server_count = 100, .max_storage_overhead = 0.5}).status().ToString(),
              HasSubstr("one copy needs 1"));
}

}  // namespace
}  // namespace batchstore

#include "protocol/plan_messages.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

PlanRequest make_request(std::vector<PlanItem> items) {
  return {.tables = {{.id = 1}, {.id = 2}, {.id = 3}},
          .cached_items = {{.stripe = 9}},
          .items = std::move(items)};
}

TEST(PlanMessages, ItemsOfAnyWidthSurviveTheirEncoding) {
  for (uint32_t stripe_bits = 0; stripe_bits < 64; ++stripe_bits) {
    for (const Slot slot : {Slot{0}, Slot{15}, kNoSlot}) {
      const PlanRequest request =
          make_request({{uint64_t{1} << stripe_bits, 224, 1, slot, 2}, {1, 3, 1023, 0, 0}, {0, 0, 0, 0, 1}});
      Buffer storage;
      PlanRequest decoded;
      ASSERT_TRUE(decode_plan_request(encode_plan_request(request, storage), 0, decoded));
      EXPECT_EQ(wire::encode(decoded.items, decoded.cached_items),
                wire::encode(request.items, request.cached_items));
    }
  }
}

TEST(PlanMessages, ARowOfALargeTableTakesEightBytes) {
  Buffer storage;
  const size_t empty_size = encode_plan_request(make_request({}), storage).body.size();
  const std::vector<PlanItem> items(100,
                                    {.stripe = 10'000'000'000, .pattern = 224, .position = 224, .slot = 15});
  EXPECT_EQ(encode_plan_request(make_request(items), storage).body.size() - empty_size, 8 * items.size());
}

TEST(PlanMessages, RefusesTruncatedRequestsAndUnlistedTables) {
  Buffer storage;
  PlanRequest decoded;
  for (const StripeId stripe : {StripeId{5}, UINT64_MAX}) {
    const Bytes body = encode_plan_request(make_request({{.stripe = stripe}}), storage).body;
    for (size_t size = 0; size < body.size(); ++size)
      EXPECT_FALSE(decode_plan_request({.body = body.first(size)}, 0, decoded)) << size;
    const PlanRequest request = make_request({{.stripe = stripe, .table_index = 3}});
    EXPECT_FALSE(decode_plan_request(encode_plan_request(request, storage), 0, decoded));
  }
}

TEST(PlanMessages, ShowsTheLaneWithoutDecoding) {
  Buffer storage;
  EXPECT_TRUE(is_bulk_request(encode_plan_request({.is_bulk = true}, storage)));
  EXPECT_FALSE(is_bulk_request(encode_plan_request(make_request({}), storage)));
  EXPECT_FALSE(is_bulk_request({}));
}

TEST(PlanMessages, GrantsTakeTheirRoundsFromTheRuns) {
  PlanReply sent{.grants = {{7, 2}, {4, 0}, {4, 1}, {8, 3}}, .round_runs = {{10, 2}, {50, 1}, {3, 1}}};
  PlanReply plan;
  ASSERT_TRUE(decode_plan({.body = wire::encode(sent)}, plan));
  EXPECT_EQ(wire::encode(plan.grants), wire::encode(std::vector<Grant>{{7, 50}, {4, 10}, {4, 11}, {8, 3}}));
  EXPECT_TRUE(plan.round_runs.empty());

  sent.grants[0].round_offset = 4;
  EXPECT_FALSE(decode_plan({.body = wire::encode(sent)}, plan));
}

}  // namespace
}  // namespace batchstore

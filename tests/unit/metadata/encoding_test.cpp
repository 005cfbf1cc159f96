// The hexadecimal strings are encodings that clusters have stored or sent. They must keep their meaning.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/metadata_format.h"
#include "protocol/catalog_messages.h"
#include "protocol/import_part_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/status_messages.h"
#include "protocol/topology.h"

namespace batchstore {
namespace {

Buffer parse_hex(const char* hex) {
  const std::string text = absl::HexStringToBytes(hex);
  const Bytes bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

template <typename Value>
Value decode_hex(const char* hex) {
  Value value;
  EXPECT_TRUE(decode_protobuf(parse_hex(hex), value));
  return value;
}

template <typename Value>
void expect_encoding(const Value& expected, const char* hex) {
  EXPECT_EQ(encode_protobuf(decode_hex<Value>(hex)), encode_protobuf(expected)) << hex;
  // A member that is missing from the mapping would be absent on both sides above.
  EXPECT_GE(encode_protobuf(expected).size(), parse_hex(hex).size()) << hex;
}

GroupView make_sample_view() {
  return {.epoch = 9,
          .term = 7,
          .roster_epoch = 3,
          .leader_id = 77,
          .members = {{.server = 4,
                       .state = MemberState::kCatchingUp,
                       .joined_epoch = 5,
                       .reachable_epoch = 6,
                       .required_index = make_stamp(5, 2)}},
          .drained = {8}};
}

TableSpec make_sample_table() {
  return {.id = 3,
          .name = "items",
          .state = TableState::kImported,
          .options = {2'000'000'000, 1024, DataType::kBfloat16, UnwrittenRows::kRandom, 11, 0.5F},
          .shard_groups = {1, 0},
          .creation_id = 99,
          .placement_id = 2};
}

Catalog make_sample_catalog() {
  return {.generation = 12, .next_table_id = 4, .tables = {make_sample_table()}};
}

TEST(GoldenEncoding, StoredValues) {
  expect_encoding(make_sample_view(), "080910071803214d000000000000002a0e0804100118052006288280808050320108");
  expect_encoding(
      make_sample_catalog(),
      "080c10041a30080312056974656d73180222140880a8d6b90710800818022001280b350000003f2a0201003163000000"
      "000000003802");
}

TEST(GoldenEncoding, CatalogHead) {
  const TableSpec table{.id = 3, .generation = 9, .extents = {{100, {0, 1}}}, .replaces_existing = true};
  const Catalog catalog{.generation = 9,
                        .next_table_id = 4,
                        .tables = {table},
                        .recent_changes = {{5, ReplyCode::kAlreadyExists}},
                        .group_count = 2};
  expect_encoding(CatalogHead{catalog, 8, {1, 2}},
                  "0a2c080910041a1508032205350ad7233c50095a060864120200016001220d0100000005000000000000000728"
                  "0210081a020102");
}

TEST(GoldenEncoding, Topology) {
  expect_encoding(Topology{9, 1, "simplex7", 7, 2, 5000, {{"s", "a:1", 1}}, {{"c", "b:2", 1}}, 64, 1400},
                  "09090000000000000010011a0873696d706c657837200728023088273a0a0a01731203613a311801420a0a0163"
                  "1203623a321801484050f80a");
}

TEST(GoldenEncoding, ViewAndCatalogMessages) {
  expect_encoding(ViewRequest{.request_id = 5}, "0805");
  expect_encoding(ViewReply{.request_id = 5,
                            .code = ReplyCode::kRetry,
                            .view = make_sample_view(),
                            .commit_index = 8,
                            .catalog_generation = 2},
                  "080510021a22080910071803214d000000000000002a0e080410011805200628828080805032010820082802");
  expect_encoding(CatalogRequest{.request_id = 5, .command = DropTable{make_sample_table()}},
                  "08051225080512211d0000000a1b08031163000000000000001a056974656d73596300000000000000");
  expect_encoding(
      CatalogReply{
          .request_id = 5, .code = ReplyCode::kBusy, .cause = "full", .catalog = make_sample_catalog()},
      "080510011a0466756c6c2236080c10041a30080312056974656d73180222140880a8d6b90710800818022001280b3500"
      "00003f2a0201003163000000000000003802");
}

TEST(GoldenEncoding, AdministrativeMessages) {
  expect_encoding(DrainRequest{.server = 7, .is_drained = false}, "0807");
  expect_encoding(DrainReply{ReplyCode::kNotLeader}, "0803");
  expect_encoding(ServerStatus{.epoch = 9,
                               .is_serving = true,
                               .symbols_served = 3,
                               .unscanned_buckets = 4,
                               .read_latency = {{1, 2}, 5},
                               .write_latency = {{6}, 7}},
                  "08091001180378048201060a02010210058a01050a01061007");
  expect_encoding(
      CoordinatorStatus{.is_leader = true,
                        .accepts_writes = true,
                        .view = make_sample_view(),
                        .backlog_rounds = {3},
                        .confirmation_time = {{3}, 4},
                        .metadata_errors = 4,
                        .planning_time = {{1}, 2}},
      "080118012222080910071803214d000000000000002a0e08041001180520062882808080503201084201038801049201"
      "050a01011002ea02050a01031004");
}

TEST(GoldenEncoding, ImportPartMessages) {
  expect_encoding(
      ImportPartRequest{.request_id = 5,
                        .table = make_sample_table(),
                        .part = {1, 4},
                        .process_id = 6,
                        .timeout_nanoseconds = 7,
                        .row_count = 8,
                        .is_sent = true},
      "08051230080312056974656d73180222140880a8d6b90710800818022001280b350000003f2a02010031630000000000"
      "000038021a04080110042006280740085001");
  expect_encoding(
      ImportPartReply{.request_id = 5,
                      .table = make_sample_table(),
                      .membership = 6,
                      .missing_part = 7,
                      .sent_part_count = 8},
      "08052a30080312056974656d73180222140880a8d6b90710800818022001280b350000003f2a02010031630000000000"
      "00003802380640075808");
}

bool contains_hex(const Buffer& encoded, const char* hex) {
  return !std::ranges::search(encoded, parse_hex(hex)).empty();
}

// a006xx is field 100 with the value xx.
TEST(UnknownFields, SurviveARewriteOfTheCatalog) {
  auto catalog = decode_hex<Catalog>(
      "0801"
      "1a0c"
      "0803"
      "2205"
      "0807a00641"
      "a00642"
      "a00643");
  ++catalog.generation;
  catalog.tables.at(0).options.row_count = 8;
  catalog.tables.push_back(make_sample_table());
  const Buffer encoded = encode_protobuf(catalog);
  EXPECT_TRUE(contains_hex(encoded, "22050808a00641"));
  EXPECT_TRUE(contains_hex(encoded, "a00642"));
  EXPECT_TRUE(contains_hex(encoded, "a00643"));
}

TEST(UnknownFields, SurviveARewriteOfTheView) {
  auto view = decode_hex<GroupView>("08012a050804a00641a00642");
  ++view.epoch;
  view.members.at(0).state = MemberState::kOut;
  EXPECT_TRUE(contains_hex(encode_protobuf(view), "a00641"));
  EXPECT_TRUE(contains_hex(encode_protobuf(view), "a00642"));
}

TEST(ProtobufMapping, RejectsAValueThatDoesNotFitItsMember) {
  Member member;
  EXPECT_FALSE(decode_protobuf(parse_hex("108002"), member));  // state = 256
}

TEST(MetadataFormat, ReadsVersion1) {
  GroupView view;
  ASSERT_TRUE(
      decode_metadata_value(parse_hex("010000000900000007000000030000004d00000000000000010000000400000001"
                                      "050000000600000002000000050000000100000008000000"),
                            view)
          .ok());
  EXPECT_EQ(encode_metadata(view), encode_metadata(make_sample_view()));
}

TEST(MetadataFormat, NamesALaterVersion) {
  CatalogHead catalog;
  const absl::Status status =
      decode_metadata_value(wire::encode(kMetadataFormatVersion + 1, catalog), catalog);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("has format version 4"));
}

}  // namespace
}  // namespace batchstore

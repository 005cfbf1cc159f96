#include "metadata/catalog_edit.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

ReplyCode create_table(Catalog& catalog, TableState state, uint64_t creation_id) {
  const TableSpec table{.name = "items",
                        .state = state,
                        .options = {.row_count = 10, .dimension = 4},
                        .creation_id = creation_id};
  return edit_catalog(catalog, {0, CatalogAction::kCreate, table}, 2).code;
}

TEST(Catalog, RecognizesARetriedCreation) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kCreated, 1), ReplyCode::kOk);
  EXPECT_EQ(create_table(catalog, TableState::kCreated, 1), ReplyCode::kOk);
  EXPECT_EQ(create_table(catalog, TableState::kCreated, 2), ReplyCode::kAlreadyExists);
  EXPECT_EQ(catalog.generation, 1U);
}

TEST(Catalog, AReplacedImportCannotBePublished) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 1), ReplyCode::kOk);
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 2), ReplyCode::kOk);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1, .creation_id = 1}}, 2).code,
            ReplyCode::kUnknownTable);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 2, .creation_id = 2}}, 2).code,
            ReplyCode::kOk);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 2, .creation_id = 2}}, 2).code,
            ReplyCode::kOk);
}

TEST(Catalog, ASealIsRequiredAndLeavesTheImportUnfinished) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 1), ReplyCode::kOk);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1, .creation_id = 1}}, 2).code,
            ReplyCode::kInvalidArgument);
  edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 1, .creation_id = 1}}, 2);
  edit_catalog(catalog,
               {0, CatalogAction::kDrop, {.id = 1, .state = TableState::kImporting, .creation_id = 1}}, 2);
  EXPECT_TRUE(catalog.tables.empty());
}

TEST(Catalog, AbandoningAnImportSparesThePublishedTable) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 1), ReplyCode::kOk);
  edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 1, .creation_id = 1}}, 2);
  edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1, .creation_id = 1}}, 2);
  edit_catalog(catalog,
               {0, CatalogAction::kDrop, {.id = 1, .state = TableState::kImporting, .creation_id = 1}}, 2);
  EXPECT_EQ(catalog.tables.size(), 1U);
  edit_catalog(catalog, {0, CatalogAction::kDrop, {.id = 1, .creation_id = 1}}, 2);
  EXPECT_TRUE(catalog.tables.empty());
}

TEST(Catalog, AReplacingImportDropsTheOldTableOnlyWhenItIsPublished) {
  Catalog catalog;
  create_table(catalog, TableState::kCreated, 1);
  TableSpec table{
      .name = "items", .state = TableState::kImporting, .options = {10, 4}, .replaces_existing = true};
  for (const CatalogAction last_action :
       {CatalogAction::kDrop, CatalogAction::kList, CatalogAction::kPublish}) {
    EXPECT_EQ(catalog.tables.front().id, 1U);
    table.creation_id = table.id = catalog.next_table_id;
    for (const CatalogAction action : {CatalogAction::kCreate, CatalogAction::kSeal, last_action}) {
      EXPECT_EQ(edit_catalog(catalog, {0, action, table}, 2).code, ReplyCode::kOk);
    }
  }
  ASSERT_EQ(catalog.tables.size(), 1U);
  EXPECT_EQ(catalog.tables.front().id, 4U);
}

CatalogRequest make_creation(const Catalog& catalog, uint64_t id, std::string name = "items") {
  return {.action = CatalogAction::kCreate,
          .table = {.name = std::move(name), .options = {10, 4}, .creation_id = id},
          .change_id = id,
          .base_version = catalog.get_version()};
}

void drop_last_table(Catalog& catalog) {
  apply_catalog_request(
      catalog,
      {.action = CatalogAction::kDrop, .table = catalog.tables.back(), .change_id = ~catalog.generation}, 1);
}

TEST(Catalog, ALateCopyOfACreationDoesNotUndoADrop) {
  Catalog catalog;
  const CatalogRequest creation = make_creation(catalog, 1);
  apply_catalog_request(catalog, creation, 1);
  drop_last_table(catalog);
  for (uint64_t id = 2; id < kMaxRecentChangeCount; ++id) {
    EXPECT_EQ(apply_catalog_request(catalog, creation, 1).code,
              catalog.generation <= kMaxRecentChangeCount ? ReplyCode::kOk : ReplyCode::kHistoryTooShort);
    ASSERT_TRUE(catalog.tables.empty());
    apply_catalog_request(catalog, make_creation(catalog, id, "other"), 1);
    drop_last_table(catalog);
  }
}

TEST(Catalog, ALateCopyOfARefusedCreationIsRefused) {
  Catalog catalog;
  apply_catalog_request(catalog, make_creation(catalog, 1), 1);
  const CatalogRequest first_copy = make_creation(catalog, 2);
  CatalogRequest retry = first_copy;
  retry.is_retry = true;
  EXPECT_EQ(apply_catalog_request(catalog, retry, 1).code, ReplyCode::kAlreadyExists);
  drop_last_table(catalog);
  EXPECT_EQ(apply_catalog_request(catalog, first_copy, 1).code, ReplyCode::kAlreadyExists);
  EXPECT_TRUE(catalog.tables.empty());
}

TEST(Catalog, DescendsOnlyFromItsOwnHistory) {
  Catalog ancestor;
  apply_catalog_request(ancestor, make_creation(ancestor, 1, "a"), 1);
  Catalog catalog = ancestor;
  Catalog fork = ancestor;
  apply_catalog_request(catalog, make_creation(catalog, 2, "b"), 1);
  apply_catalog_request(fork, make_creation(fork, 3, "c"), 1);
  apply_catalog_request(fork, make_creation(fork, 4, "d"), 1);
  EXPECT_TRUE(fork.descends_from(ancestor.get_version()));
  EXPECT_TRUE(fork.descends_from(fork.get_version()));
  EXPECT_FALSE(fork.descends_from(catalog.get_version()));
  EXPECT_FALSE(ancestor.descends_from(catalog.get_version()));
  // Tables b and c have the same id.
  apply_catalog_request(fork,
                        {.action = CatalogAction::kDrop, .table = catalog.tables.back(), .change_id = 5}, 1);
  EXPECT_EQ(fork.tables.size(), 3U);
}

}  // namespace
}  // namespace batchstore

#include <gtest/gtest.h>

#include "coordinator/catalog_service.h"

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
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1}}, 2).code, ReplyCode::kUnknownTable);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 2}}, 2).code, ReplyCode::kOk);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 2}}, 2).code, ReplyCode::kOk);
}

TEST(Catalog, ASealIsRequiredAndLeavesTheImportUnfinished) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 1), ReplyCode::kOk);
  EXPECT_EQ(edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1}}, 2).code,
            ReplyCode::kInvalidArgument);
  edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 1}}, 2);
  edit_catalog(catalog, {0, CatalogAction::kDrop, {.id = 1, .state = TableState::kImporting}}, 2);
  EXPECT_TRUE(catalog.tables.empty());
}

TEST(Catalog, AbandoningAnImportSparesThePublishedTable) {
  Catalog catalog;
  EXPECT_EQ(create_table(catalog, TableState::kImporting, 1), ReplyCode::kOk);
  edit_catalog(catalog, {0, CatalogAction::kSeal, {.id = 1}}, 2);
  edit_catalog(catalog, {0, CatalogAction::kPublish, {.id = 1}}, 2);
  edit_catalog(catalog, {0, CatalogAction::kDrop, {.id = 1, .state = TableState::kImporting}}, 2);
  EXPECT_EQ(catalog.tables.size(), 1U);
  edit_catalog(catalog, {0, CatalogAction::kDrop, {.id = 1}}, 2);
  EXPECT_TRUE(catalog.tables.empty());
}

}  // namespace
}  // namespace batchstore

#include <gmock/gmock.h>

#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

using CatalogEdit = CatalogFixture;

TEST_F(CatalogEdit, RecognizesARetriedCreation) {
  const CatalogRequest request = make_request(make_creation("items"));
  EXPECT_EQ(apply_request(request), ReplyCode::kOk);
  EXPECT_EQ(apply_request(request), ReplyCode::kOk);
  EXPECT_EQ(apply_command(make_creation("items")), ReplyCode::kAlreadyExists);
  EXPECT_EQ(catalog_.generation, 1U);
}

TEST_F(CatalogEdit, AReplacedImportCannotBeSealed) {
  const TableSpec first = add_entry(BeginImport{make_creation("items")});
  const TableSpec second = add_entry(BeginImport{make_creation("items")});
  EXPECT_EQ(apply_command(SealImport{first}), ReplyCode::kUnknownTable);
  EXPECT_EQ(apply_command(SealImport{second}), ReplyCode::kOk);
}

TEST_F(CatalogEdit, ALateImportDoesNotReplaceItsRepetition) {
  const CatalogRequest first = make_request(BeginImport{make_creation("items")});
  const TableSpec second = add_entry(BeginImport{make_creation("items")});
  EXPECT_EQ(apply_request(first), ReplyCode::kVersionMismatch);
  EXPECT_THAT(catalog_.tables, testing::ElementsAre(second));
}

TEST_F(CatalogEdit, OnlyASealedImportIsPublished) {
  const TableSpec table = add_entry(BeginImport{make_creation("items")});
  EXPECT_EQ(advance_operation().state, TableState::kImporting);
  EXPECT_EQ(add_entry(SealImport{table}).state, TableState::kSealed);
  EXPECT_EQ(advance_operation().state, TableState::kImported);
}

TEST_F(CatalogEdit, AReplacingImportDropsTheOldTableOnlyWhenItIsPublished) {
  const TableSpec old_table = create_table("items");
  for (const bool is_abandoned : {true, false}) {
    const TableSpec table = add_entry(BeginImport{make_creation("items"), true});
    add_entry(SealImport{table});
    EXPECT_EQ(catalog_.tables.front(), old_table);
    if (!is_abandoned) advance_operation();
    EXPECT_EQ(add_entry(AbandonOperation{table.creation_id}).id, is_abandoned ? old_table.id : table.id);
    EXPECT_EQ(catalog_.tables.size(), 1U);
  }
}

TEST_F(CatalogEdit, ALateCopyOfACreationDoesNotUndoADrop) {
  const CatalogRequest creation = make_request(make_creation("items"));
  apply_request(creation);
  apply_command(DropTable{catalog_.tables.back()});
  for (size_t count = 2; count < kMaxRecentChangeCount; ++count) {
    EXPECT_EQ(apply_request(creation),
              catalog_.generation <= kMaxRecentChangeCount ? ReplyCode::kOk : ReplyCode::kHistoryTooShort);
    ASSERT_TRUE(catalog_.tables.empty());
    apply_command(DropTable{create_table("other")});
  }
}

TEST_F(CatalogEdit, ALateCopyOfARefusedCreationIsRefused) {
  const TableSpec table = create_table("items");
  const CatalogRequest first_copy = make_request(make_creation("items"));
  CatalogRequest retry = first_copy;
  retry.is_retry = true;
  EXPECT_EQ(apply_request(retry), ReplyCode::kAlreadyExists);
  apply_command(DropTable{table});
  EXPECT_EQ(apply_request(first_copy), ReplyCode::kAlreadyExists);
  EXPECT_TRUE(catalog_.tables.empty());
}

TEST_F(CatalogEdit, DescendsOnlyFromItsOwnHistory) {
  create_table("a");
  const Catalog ancestor = catalog_;
  const TableSpec lost_table = create_table("b");
  const Catalog other = std::exchange(catalog_, ancestor);
  create_table("c");
  create_table("d");
  EXPECT_TRUE(catalog_.descends_from(ancestor.get_version()));
  EXPECT_TRUE(catalog_.descends_from(catalog_.get_version()));
  EXPECT_FALSE(catalog_.descends_from(other.get_version()));
  EXPECT_FALSE(ancestor.descends_from(other.get_version()));
  apply_command(DropTable{lost_table});  // Tables b and c have the same id.
  EXPECT_EQ(catalog_.tables.size(), 3U);
}

}  // namespace
}  // namespace batchstore

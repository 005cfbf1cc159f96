// A delayed request must not add a name that its repetition has added, and a later call has released.
#include "unit/metadata/catalog_fixture.h"

namespace batchstore {
namespace {

using LateRequest = CatalogFixture;

TEST_F(LateRequest, DoesNotRecreateADroppedSnapshot) {
  const TableSpec table = create_table("items");
  const CatalogRequest first = make_request(CreateSnapshots{{{table, "step", ++last_id_}}});
  apply_command(DropTable{publish_snapshot(table, "step")});
  EXPECT_EQ(apply_request(first), ReplyCode::kVersionMismatch);
  EXPECT_EQ(catalog_.tables.size(), 1U);
  EXPECT_EQ(publish_snapshot(table, "step").name, "step");
}

TEST_F(LateRequest, DoesNotRecreateADroppedOrRenamedTable) {
  const CatalogRequest creation = make_request(make_creation("dropped"));
  const CatalogRequest import_request = make_request(BeginImport{make_creation("renamed")});
  const CatalogRequest unrelated = make_request(make_creation("unrelated"));
  apply_command(DropTable{create_table("dropped")});
  apply_command(RenameTables{{{create_table("renamed"), "new"}}});
  EXPECT_EQ(apply_request(creation), ReplyCode::kVersionMismatch);
  EXPECT_EQ(apply_request(import_request), ReplyCode::kVersionMismatch);
  EXPECT_EQ(apply_request(unrelated), ReplyCode::kOk);
}

TEST_F(LateRequest, DoesNotRecreateADroppedOptimizerState) {
  const CreateOptimizerState command{create_table("items"), OptimizerKind::kAdam};
  const CatalogRequest first = make_request(command);
  apply_command(DropTable{add_entry(command)});
  EXPECT_EQ(apply_request(first), ReplyCode::kVersionMismatch);
}

TEST_F(LateRequest, IsRefusedAtEveryAge) {
  const CatalogRequest first = make_request(make_creation("items"));
  apply_command(DropTable{create_table("items")});
  for (size_t index = 0; index < kMaxRecentChangeCount; ++index) {
    create_table(std::to_string(index));
    ASSERT_NE(apply_request(first), ReplyCode::kOk);
  }
}

}  // namespace
}  // namespace batchstore

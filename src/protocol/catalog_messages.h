// The commands on the table catalog, and how the cluster completes them. See docs/protocol.md.
#pragma once

#include <variant>

#include "protocol/catalog.h"

namespace batchstore {

BATCHSTORE_DECLARE_PROTOBUF(ImportPart);

struct TableReference {
  TableReference() = default;
  TableReference(const TableSpec& table)  // NOLINT(google-explicit-constructor)
      : id(table.id),
        creation_id(table.creation_id),
        name(table.name),
        pool(table.pool),
        origin_id(table.get_origin_id()) {}

  TableId id = 0;
  uint64_t creation_id = 0;
  std::string name;  // Only DropTable and RenameTables require that the table still has it.
  uint32_t pool = 0;
  uint64_t origin_id = 0;  // Finds the table after a migration.
};
BATCHSTORE_DECLARE_PROTOBUF(TableReference);

struct ListTables {
  BATCHSTORE_FIELDS()
};

// Like BeginImport and CreateSnapshots, abandons an unpublished table of that name.
struct CreateTable {
  std::string name;
  TableOptions options;
  uint64_t creation_id = 0;
  std::string pool_name;  // See find_pool.
};
BATCHSTORE_DECLARE_PROTOBUF(CreateTable);

struct BeginImport {
  CreateTable table;
  bool replaces_existing = false;
  uint64_t key_count = 0;  // Of a keyed table.
};
BATCHSTORE_DECLARE_PROTOBUF(BeginImport);

// All symbols are sent. The cluster publishes the table once it is durable.
struct SealImport {
  TableReference table;
};
BATCHSTORE_DECLARE_PROTOBUF(SealImport);

// Succeeds if the state exists.
struct CreateOptimizerState {
  TableReference table;
  OptimizerKind optimizer = OptimizerKind::kSgd;
};
BATCHSTORE_DECLARE_PROTOBUF(CreateOptimizerState);

// Drops the optimizer states too. Succeeds if the table is gone.
struct DropTable {
  TableReference table;
};
BATCHSTORE_DECLARE_PROTOBUF(DropTable);

struct ResizeTable {
  TableReference table;
  uint64_t row_count = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(ResizeTable);

struct NewTableName {
  TableReference table;
  std::string new_name;
};
BATCHSTORE_DECLARE_PROTOBUF(NewTableName);

// Renames all tables or none. A name that one of them gives up is free for another.
struct RenameTables {
  std::vector<NewTableName> renames;
  bool replaces_existing = false;
};
BATCHSTORE_DECLARE_PROTOBUF(RenameTables);

// All groups of `pool` have applied `generation`, so its PoolRelease entries up to that one are removed.
struct ForgetReleases {
  uint32_t pool = 0;
  uint64_t generation = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(ForgetReleases);

// Only a closed group without tables can be retired, and that is final. One group must stay open.
struct SetGroupUse {
  GroupId group = 0;
  GroupUse use = GroupUse::kOpen;
  uint32_t pool = 0;  // Of the group.
};
BATCHSTORE_DECLARE_PROTOBUF(SetGroupUse);

// Raises Catalog::group_count.
struct AddGroups {
  uint32_t group_count = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(AddGroups);

struct NamedSnapshot {
  TableReference table;
  std::string name;
  uint64_t creation_id = 0;  // Of a new snapshot. CatalogCall chooses it.
};
BATCHSTORE_DECLARE_PROTOBUF(NamedSnapshot);

// The cluster publishes all of the snapshots, or abandons all. The first one's creation_id is the request's
// change_id, so that Catalog::recent_changes tells an abandoned snapshot from one that was dropped later.
struct CreateSnapshots {
  std::vector<NamedSnapshot> snapshots;
  uint32_t lease_milliseconds = 0;    // See TableSpec.
  TableId migration_destination = 0;  // Nonzero for the one snapshot that starts a round of that migration.
  bool pauses_writes =
      false;  // For such a snapshot: until ContinueMigration, the switch or the end of its lease.
};
BATCHSTORE_DECLARE_PROTOBUF(CreateSnapshots);

// Commits the restore of all tables, which the cluster then completes.
struct RestoreSnapshots {
  std::vector<NamedSnapshot> snapshots;
};
BATCHSTORE_DECLARE_PROTOBUF(RestoreSnapshots);

// Takes the next step of the operation whose entries have this get_pending_generation().
struct AdvanceOperation {
  uint64_t generation = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(AdvanceOperation);

// Drops this table unless it is published, and with a snapshot the others of its operation.
struct AbandonOperation {
  uint64_t creation_id = 0;
  uint32_t pool = 0;  // Of the table. A client sends the command to that pool.
};
BATCHSTORE_DECLARE_PROTOBUF(AbandonOperation);

// Changes nothing. Is answered once the operations on these tables have ended, and every group of `pools`
// serves their result and `version`; or earlier, with CatalogReply::is_pending.
struct AwaitChange {
  CatalogVersion version;
  std::vector<uint64_t> creation_ids;
  std::vector<uint32_t> pools;  // Empty for all.
  // The answer also waits until every pool has applied the change that last removed one of these from it.
  std::vector<std::string> names;
};
BATCHSTORE_DECLARE_PROTOBUF(AwaitChange);

// The whole state of one of the processes that share a temporary snapshot. Only the leader's memory has it.
struct RenewLease {
  TableId table = 0;
  TableId snapshot = 0;  // 0 asks for the snapshot of `table` whose part 0 awaits the other parts.
  ImportPart part;
  bool has_all_parts = false;  // Part 0 decides this, and the others repeat it.
  bool is_released = false;
  uint32_t pool = 0;  // Of `table`.
};
BATCHSTORE_DECLARE_PROTOBUF(RenewLease);

struct LeaseStatus {
  TableId snapshot = 0;       // 0 if there is none, or if its lease has ended.
  uint32_t missing_part = 0;  // The lowest part that has not joined, or the part count.
  bool has_all_parts = false;
};
BATCHSTORE_DECLARE_PROTOBUF(LeaseStatus);

// Adds an unpublished destination for the table and its optimizer states, and abandons an earlier one. Is
// refused with kAlreadyExists if the table is on all groups of that pool, and on no others.
struct BeginMigration {
  TableReference table;
  std::string pool_name;  // Empty for the table's own.
  uint64_t creation_id = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(BeginMigration);

// Ends the pause of a migration of `table`. Of its rounds' snapshots only `snapshot` stays, or if that is
// gone, those that do not pause.
struct ContinueMigration {
  TableReference table;
  TableId destination = 0;
  TableId snapshot = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(ContinueMigration);

// The destination `table` has all rows as of the pause of `snapshot`. The cluster switches once it is
// durable.
struct SealMigration {
  TableReference table;
  TableId snapshot = 0;
  Epoch min_epoch = 0;  // See TableSpec.
};
BATCHSTORE_DECLARE_PROTOBUF(SealMigration);

// The index is on the wire, so a new command goes last.
using CatalogCommand =
    std::variant<ListTables, CreateTable, BeginImport, SealImport, CreateOptimizerState, DropTable,
                 ResizeTable, RenameTables, AddGroups, CreateSnapshots, RestoreSnapshots, AdvanceOperation,
                 AbandonOperation, AwaitChange, RenewLease, ForgetReleases, SetGroupUse, BeginMigration,
                 ContinueMigration, SealMigration>;
BATCHSTORE_DECLARE_PROTOBUF(CatalogCommand);

template <typename... Commands>
constexpr bool is_any_of(const CatalogCommand& command) {
  return (std::holds_alternative<Commands>(command) || ...);
}

constexpr bool changes_catalog(const CatalogCommand& command) {
  return !is_any_of<ListTables, AwaitChange, RenewLease>(command);
}

// A late copy of any other command could change a catalog that its sender has not seen.
constexpr bool is_idempotent(const CatalogCommand& command) {
  return !changes_catalog(command) ||
         is_any_of<SealImport, AddGroups, AdvanceOperation, AbandonOperation, ForgetReleases, SealMigration>(
             command);
}

// Gives each TableReference of `command` whose table has migrated the entry that `catalog` has for it now.
// Returns whether there was one.
bool follow_migrations(const Catalog& catalog, CatalogCommand& command);

// All copies of a request together take effect at most once, however late they arrive, and change no entry
// that is newer than base_version.
struct CatalogRequest {
  static constexpr MessageType kType = MessageType::kCatalogRequest;
  uint64_t request_id = 0;
  CatalogCommand command;
  uint64_t change_id = 0;       // Random, and equal in all copies.
  CatalogVersion base_version;  // Unless idempotent: a catalog from before the first copy was sent.
  bool is_retry = false;        // An earlier copy may still be executed.
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogRequest);

struct CatalogReply {
  static constexpr MessageType kType = MessageType::kCatalogReply;
  uint64_t request_id = 0;
  // kOk, kNotLeader, kBusy, kRetry (etcd did not answer), kAlreadyExists, kUnknownTable, kInvalidArgument,
  // kVersionMismatch (no copy will take effect, but a new request can), or kHistoryTooShort (the catalog is
  // not known to descend from the request's version).
  ReplyCode code = ReplyCode::kOk;
  std::string cause;
  Catalog catalog;          // With kOk: the catalog after the command, unpublished tables included.
  bool is_pending = false;  // For AwaitChange. Then `cause` is set instead of `catalog`.
  LeaseStatus lease;        // For RenewLease.
  bool is_cached = false;   // For ListTables: etcd did not answer, so an unacknowledged change may be absent.
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogReply);

// From the leader of a pool's first group to all coordinators. Only a leader answers, and only once a
// majority of its servers has its view.
struct ProgressRequest {
  static constexpr MessageType kType = MessageType::kProgressRequest;
  uint64_t generation = 0;  // Of the sender's catalog.
};
BATCHSTORE_DECLARE_PROTOBUF(ProgressRequest);

struct ProgressReply {
  static constexpr MessageType kType = MessageType::kProgressReply;
  CatalogVersion version;               // This leader and all later ones serve that catalog or a newer one.
  std::vector<TableId> unready_tables;  // Of that catalog: the group has not completed their current step.
};
BATCHSTORE_DECLARE_PROTOBUF(ProgressReply);

}  // namespace batchstore

#include "server/row_loader.h"

#include <limits>

#include "server/stored_symbol.h"
#include "server/symbol_loader.h"

namespace batchstore {
namespace {

using RecordCallback = absl::AnyInvocable<void(Buffer)>;

void read_from_peers(const ServerContext& context, TableId table_id, uint64_t row, RecordCallback on_record) {
  const TableEntry* table = context.state.get_tables().find_visible_table(table_id);
  if (table == nullptr) return on_record({});
  BATCHSTORE_PROBE("primary.coded_read");
  struct Call {
    TableSpec spec;
    int64_t id = 0;
    Version version = 0;
    Buffer record;
  };
  auto owner =
      std::make_unique<Call>(Call{table->spec, static_cast<int64_t>(row), 0, Buffer(table->record_bytes)});
  Call& call = *owner;
  call.spec.options.unwritten_rows = UnwrittenRows::kZeros;
  const MutableBytes content = MutableBytes(call.record).first(get_row_bytes(call.spec.options));
  context.peer_reader.get_rows(call.spec, {&call.id, 1}, content, {&call.version, 1},
                               context.get_time() + context.get_timing().get_settle_timeout(),
                               [owner = std::move(owner), row, content,
                                on_record = std::move(on_record)](const Status& status) mutable {
                                 if (!status.ok()) return on_record({});
                                 if (owner->version != 0) {
                                   write_trailer(owner->record,
                                                 make_trailer(owner->spec.id, row, owner->version, content));
                                 }
                                 on_record(std::move(owner->record));
                               });
}

// Returns an empty buffer if the symbol does not yield the row.
Buffer extract_record(const ServerContext& context, const TableEntry& table, StripeId stripe, uint64_t row,
                      Bytes stored) {
  Buffer symbol;
  copy_symbol(table, stored, symbol);
  if (!context.state.get_ledger().advance_to_snapshot(table, stripe, std::numeric_limits<CommitIndex>::max(),
                                                      {}, symbol)) {
    return {};
  }
  symbol.resize(table.record_bytes);
  const Bytes content = Bytes(symbol).first(get_row_bytes(table.spec.options));
  return verify_row(table.spec.id, row, content, read_trailer(symbol)) ? symbol : Buffer();
}

}  // namespace

void load_row_record(const ServerContext& context, Repairer& repairer, const TableEntry& table, uint64_t row,
                     RecordCallback on_record) {
  const StripeKey stripe{table.spec.id, table.placement.locate_row(row).stripe};
  if (context.get_own_slots(table, stripe.stripe).size() != 1 || !context.state.is_table_complete(table)) {
    return read_from_peers(context, stripe.table, row, std::move(on_record));
  }
  context.gate.request_maintenance(
      stripe, true, [&context, &repairer, stripe, row, on_record = std::move(on_record)]() mutable {
        load_symbol(context, repairer, stripe,
                    [&context, stripe, row, on_record = std::move(on_record)](const TableEntry* loaded,
                                                                              Bytes stored) mutable {
                      Buffer record;
                      if (loaded != nullptr)
                        record = extract_record(context, *loaded, stripe.stripe, row, stored);
                      record.empty() ? read_from_peers(context, stripe.table, row, std::move(on_record))
                                     : on_record(std::move(record));
                    });
      });
}

}  // namespace batchstore

#include "server/read/row_list.h"

namespace batchstore {
namespace {

// Buckets and rows together. A page takes about a millisecond, during which no read is served.
constexpr size_t kMaxPageSteps = 8192;

ReplyCode check_request(const ServerContext& context, const RowListRequest& request) {
  const ReplicaState& state = context.state;
  if (!context.session.is_serving() || request.position != state.get_position() ||
      state.get_view().term > request.term)
    return ReplyCode::kUnavailable;
  for (const TableId id : {request.table, request.base_table}) {
    if (id != 0 && state.get_tables().find_visible_table(id) == nullptr)
      return state.get_tables().get_missing_table_code(id);
  }
  // After a takeover, a closed row may have a commit that has skipped this server.
  const WriteAdmission& admission = context.session.get_admission();
  const bool is_current = state.get_view().term == request.term &&
                          state.get_applied_index() >= request.commit_index &&
                          admission.uncovered_classes.empty() && admission.undecided_rows.empty();
  return is_current ? ReplyCode::kOk : ReplyCode::kRetry;
}

class RowLister {
 public:
  RowLister(const ServerContext& context, const TableEntry& table, const RowListRequest& request)
      : context_(context), table_(table), request_(request) {}

  // A row was written if its table has a symbol or a delta for it. It has changed since a snapshot if the
  // snapshot has its own symbol (S1 in snapshot_symbols.h), or the table a delta after its cut.
  RowListReply list_page(const SymbolStore& store) {
    const TableId source = table_.spec.get_hash_id();
    const StripeId end_stripe =
        add_stored_rows(store, request_.base_table != 0 ? request_.base_table : source);
    const SnapshotCut* base_cut = context_.state.get_view().find_snapshot_cut(request_.base_table);
    const auto add_delta = [&](const RowKey& row, const Delta& delta) {
      const bool is_in_base = base_cut != nullptr && get_stamp_epoch(delta.version) < base_cut->epoch;
      if (!is_in_base && is_own_row(row.stripe, row.slot)) add_row(row.stripe, row.slot);
    };
    context_.state.get_ledger().visit_deltas({source, request_.first_stripe}, {source, end_stripe - 1},
                                             add_delta);
    return {request_.request_id, ReplyCode::kOk, end_stripe < placement_.get_stripe_count() ? end_stripe : 0,
            std::move(rows_)};
  }

 private:
  // Returns the first stripe that the page does not cover.
  StripeId add_stored_rows(const SymbolStore& store, TableId stored_table) {
    const uint32_t bucket_stripes = placement_.get_bucket_stripes();
    StripeId end_stripe = request_.first_stripe;
    for (size_t step_count = 0; step_count < kMaxPageSteps; ++step_count) {
      std::optional<StripeId> stripe = store.find_next_symbol(stored_table, end_stripe);
      if (!stripe || *stripe >= placement_.get_stripe_count()) return placement_.get_stripe_count();
      end_stripe = (*stripe / bucket_stripes + 1) * bucket_stripes;
      const SlotSet slots = find_listed_slots(*stripe, end_stripe - 1);
      for (; !slots.empty() && stripe && *stripe < end_stripe;
           stripe = store.find_next_symbol(stored_table, *stripe + 1)) {
        for (const Slot slot : slots) add_row(*stripe, slot);
        step_count += slots.size();
      }
    }
    return end_stripe;
  }

  // Within a bucket, the rows of a slot increase with the stripe.
  SlotSet find_listed_slots(StripeId first_stripe, StripeId last_stripe) const {
    SlotSet slots;
    for (const Slot slot : context_.get_own_slots(table_, first_stripe)) {
      if (is_own_row(first_stripe, slot) &&
          placement_.find_row(first_stripe, slot).value_or(UINT64_MAX) < request_.end_row &&
          placement_.find_row(last_stripe, slot).value_or(UINT64_MAX) >= request_.first_row) {
        slots.insert(slot);
      }
    }
    return slots;
  }

  bool is_own_row(StripeId stripe, Slot slot) const {
    return find_primary(*context_.environment.layout, placement_.get_pattern(stripe), slot,
                        request_.positions) == request_.position;
  }

  void add_row(StripeId stripe, Slot slot) {
    const std::optional<uint64_t> row = placement_.find_row(stripe, slot);
    if (row && *row >= request_.first_row && *row < request_.end_row) rows_.push_back(*row);
  }

  const ServerContext& context_;
  const TableEntry& table_;
  const Placement& placement_ = table_.placement;
  const RowListRequest& request_;
  std::vector<uint64_t> rows_;
};

}  // namespace

RowListReply list_rows(const ServerContext& context, const SymbolStore& store,
                       const RowListRequest& request) {
  if (const ReplyCode code = check_request(context, request); code != ReplyCode::kOk)
    return {request.request_id, code};
  const TableDirectory& tables = context.state.get_tables();
  const TableEntry& table = *tables.find_table(request.table);
  const TableEntry* source = tables.find_table(table.spec.get_hash_id());
  if (source == nullptr) return {request.request_id, ReplyCode::kUnknownTable};
  if (!context.state.is_table_complete(*source)) return {request.request_id, ReplyCode::kUnavailable};
  if (request.first_stripe >= table.placement.get_stripe_count()) return {request.request_id};
  return RowLister(context, table, request).list_page(store);
}

}  // namespace batchstore

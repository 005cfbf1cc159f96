#include "server/write/row_loader.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

// Twice the longest delay that the leader gives a refused plan.
constexpr int kRefusedReadTimeoutQuanta = 2048;
// Lookups wait for this many reads from the page cache, which take about 0.5 ms.
constexpr size_t kMaxLoadsPerTurn = 256;

}  // namespace

void RowLoader::start_load(const Load& load) {
  if (queued_loads_.empty()) timer_->set_deadline({});
  queued_loads_.push_back(load);
}

void RowLoader::start_queued_loads() {
  const Duration now = context_.get_time();
  for (size_t count = 0; count < kMaxLoadsPerTurn && !queued_loads_.empty(); ++count) {
    const Load load = queued_loads_.front();
    queued_loads_.pop_front();
    const StripeKey stripe = get_stripe_key(load.key);
    const TableEntry* table = context_.state.get_tables().find_visible_table(stripe.table);
    if (table == nullptr || context_.get_own_slots(*table, stripe.stripe).size() != 1 ||
        !context_.state.is_table_complete(*table)) {
      queue_coded_read(load);
    } else if (gate_.try_spend_urgent_token(stripe, now)) {
      read_own_symbol(load);
    } else {
      gate_.request_maintenance(stripe, /*is_urgent=*/true, [this, load] { read_own_symbol(load); });
    }
  }
  queued_loads_.empty() ? start_coded_reads() : timer_->set_deadline({});
}

void RowLoader::read_own_symbol(const Load& load) {
  symbols_.load_symbol(get_stripe_key(load.key), [this, load](const TableEntry* table, Bytes stored) {
    const Bytes record = table == nullptr ? Bytes() : extract_record(*table, load, stored);
    record.empty() ? queue_coded_read(load) : on_record_(load, record);
  });
}

Bytes RowLoader::extract_record(const TableEntry& table, const Load& load, Bytes stored) {
  const DeltaLedger& ledger = context_.state.get_ledger();
  Bytes symbol = stored;
  if (stored.empty() || ledger.has_deltas(get_stripe_key(load.key))) {
    copy_symbol(table, stored, symbol_);
    if (!ledger.advance_to_read_index(table, load.key.stripe, kMaxCommitIndex, {}, symbol_)) return {};
    symbol = symbol_;
  }
  const Bytes record = symbol.first(table.record_bytes);
  const Bytes content = record.first(record.size() - sizeof(RowTrailer));
  return verify_row(table.spec.id, load.row, content, read_trailer(record)) ? record : Bytes();
}

void RowLoader::queue_coded_read(const Load& load) {
  BATCHSTORE_PROBE("primary.coded_read");
  queued_coded_loads_[load.key.table].push_back(load);
  timer_->set_deadline({});
}

void RowLoader::start_coded_reads() {
  for (auto& [table_id, loads] : std::exchange(queued_coded_loads_, {})) {
    auto owner = std::make_unique<CodedRead>(CodedRead{.loads = std::move(loads)});
    CodedRead& read = *owner;
    const TableEntry* table = context_.state.get_tables().find_visible_table(table_id);
    if (table == nullptr) {
      finish_coded_read(read, false);
      continue;
    }
    read.table = table->spec;
    read.table.options.unwritten_rows = UnwrittenRows::kZeros;
    for (const Load& load : read.loads) read.ids.push_back(static_cast<int64_t>(load.row));
    read.versions.resize(read.ids.size());
    read.contents.resize(read.ids.size() * get_stored_row_bytes(read.table));
    start_coded_read(std::move(owner));
  }
}

// The first attempt reports an undecodable row soon. Under overload, the second queues like any lookup.
void RowLoader::start_coded_read(std::unique_ptr<CodedRead> owner) {
  CodedRead& read = *owner;
  const ClusterConfig& config = context_.environment.config;
  const Duration scheduling_delay = read.was_refused
                                        ? kRefusedReadTimeoutQuanta * ReadBudget(config).get_quantum()
                                        : get_max_grant_delay(config, Lane::kSmall);
  peer_reader_.get_rows(read.table, read.ids, read.contents, read.versions,
                        context_.get_time() + config.timing.get_settle_timeout() + scheduling_delay,
                        [this, owner = std::move(owner)](const Status& status) mutable {
                          if (status.code == ErrorCode::kBusy && !std::exchange(owner->was_refused, true))
                            return start_coded_read(std::move(owner));
                          finish_coded_read(*owner, status.ok());
                        });
}

void RowLoader::finish_coded_read(const CodedRead& read, bool has_succeeded) {
  const size_t row_bytes = read.contents.size() / read.loads.size();
  // A plan of a later epoch can yield a commit whose request ids this server's history lacks. A retry of one
  // of those writes would then be applied again.
  if (get_stamp_epoch(peer_reader_.get_commit_index(context_.get_group())) > context_.get_epoch()) {
    BATCHSTORE_PROBE("primary.load_from_later_epoch");
    has_succeeded = false;
  }
  for (size_t index = 0; index < read.loads.size(); ++index) {
    const Load& load = read.loads[index];
    Buffer record(has_succeeded ? get_record_bytes(row_bytes) : 0);
    if (has_succeeded && read.versions[index] != 0) {
      const Bytes content = Bytes(read.contents).subspan(index * row_bytes, row_bytes);
      std::ranges::copy(content, record.begin());
      write_trailer(record, make_trailer(read.table.id, load.row, read.versions[index], content));
    }
    on_record_(load, record);
  }
}

}  // namespace batchstore

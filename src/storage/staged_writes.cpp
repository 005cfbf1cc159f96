#include "storage/staged_writes.h"

#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {

StagedWrites::StagedWrites(const StoreParts& store, SymbolWriter& writer)
    : store_(store), writer_(writer), timeout_timer_(store.runtime.create_timer([this] {
        BATCHSTORE_PROBE("storage.staged_write_timeout");
        deliver_next_batch(false);
      })) {}

bool StagedWrites::stage_symbol(TableId table_id, const TableIndex& table, StripeId stripe, uint64_t tag,
                                Bytes symbol) {
  if (delivered_count_ != 0 || store_.buffer.lacks_space()) return false;
  const std::optional<SlotNumber> slot = writer_.allocate_staged_slot(table, stripe);
  if (!slot) return false;
  Batch& batch = *batches_.back();
  const MutableBytes content = batch.arena.allocate_slot(get_slot_bytes(table.get_shape()));
  encode_slot({table.get_instance(), stripe}, tag, symbol, content);
  batch.symbols.push_back({table_id,
                           table.get_shape().id,
                           table.get_instance(),
                           stripe,
                           tag,
                           content,
                           {*slot},
                           table.find_mapped_slot(stripe)});
  const FileLocation location = locate_mapped_slot(table.get_definition(), *slot);
  if (SymbolFiles::Extent* last = batch.extents.empty() ? nullptr : &batch.extents.back();
      last != nullptr && last->location + last->data.size() == location &&
      std::to_address(last->data.end()) == content.data()) {
    last->data = {last->data.data(), last->data.size() + content.size()};
  } else {
    batch.extents.push_back({location, content});
  }
  if (writer_.has_spare_space()) batch.may_use_reserve = false;
  batch.memory_bytes += sizeof(Symbol) + content.size();
  buffered_bytes_ += sizeof(Symbol) + content.size();
  return true;
}

bool StagedWrites::start_neighbor_read() {
  Batch& batch = *batches_.back();
  const auto get_end = [&](size_t index) {
    return batch.extents[index].location + batch.extents[index].data.size();
  };
  const auto start_block_read = [&](FileLocation boundary) {
    const uint64_t offset_in_block = boundary.offset % kBlockBytes;
    boundary.offset -= offset_in_block;
    return offset_in_block != 0 && batch.checked_blocks.insert(boundary).second &&
           store_.symbol_files.start_block_read(boundary);
  };
  for (size_t index = batch.first_unchecked_index; index < batch.extents.size(); ++index) {
    batch.first_unchecked_index = index;  // The last extent can still grow.
    const FileLocation start = batch.extents[index].location;
    const bool starts_run = index == 0 || get_end(index - 1) != start;
    const bool ends_run =
        index + 1 == batch.extents.size() || batch.extents[index + 1].location != get_end(index);
    if ((starts_run && start_block_read(start)) || (ends_run && start_block_read(get_end(index))))
      return true;
  }
  return false;
}

void StagedWrites::write_staged_symbols(StagedSymbolCallback on_symbol) {
  const std::shared_ptr<Batch> batch = batches_.back();
  batches_.push_back(std::make_shared<Batch>());
  batch->on_symbol = std::move(on_symbol);
  batch->deadline = store_.runtime.get_time() + kStagedWriteTimeout;
  if (!timeout_timer_->is_set()) timeout_timer_->set_deadline(batch->deadline);
  // The files of a table that was dropped meanwhile must not be created again.
  if (!std::ranges::all_of(batch->symbols,
                           [this](const Symbol& symbol) { return find_table(symbol) != nullptr; }))
    batch->extents.clear();
  store_.buffer.submit_job(
      [this, batch] {
        if (batch->extents.empty()) return absl::OkStatus();
        BATCHSTORE_ASSIGN_OR_RETURN(batch->is_durable, store_.symbol_files.write_unused_slots(
                                                           batch->extents, batch->may_use_reserve));
        return absl::OkStatus();
      },
      [this] { finish_oldest_batch(); });
}

bool StagedWrites::write_symbol(TableId table_id, const TableIndex& table, StripeId stripe, uint64_t tag,
                                Bytes symbol, Bytes record) {
  const bool is_staged = delivered_symbol_ != nullptr &&
                         delivered_symbol_->instance == table.get_instance() &&
                         delivered_symbol_->stripe == stripe && delivered_symbol_->tag == tag &&
                         !delivered_symbol_->slot.is_taken;
  if (!writer_.write_symbol(table, stripe, tag, symbol, record,
                            is_staged ? &delivered_symbol_->slot : nullptr))
    return false;
  // The stripe's other staged symbols detect a change of its slot by themselves.
  if (!is_staged || !delivered_symbol_->slot.is_taken) record_write(table_id, stripe);
  return true;
}

void StagedWrites::record_write(TableId table_id, StripeId stripe) {
  for (size_t index = delivered_count_; index < batches_.size(); ++index) {
    if (!batches_[index]->symbols.empty()) batches_[index]->written_stripes.emplace(table_id, stripe);
  }
}

const TableIndex* StagedWrites::find_table(const Symbol& symbol) const {
  const TableIndex* table = store_.index.find_table(symbol.resolved_id);
  return table != nullptr && table->get_instance() == symbol.instance ? table : nullptr;
}

void StagedWrites::prefetch_writes(std::span<const Symbol> symbols) const {
  for (const Symbol& symbol : symbols.first(std::min(symbols.size(), kPrefetchCount))) {
    if (const TableIndex* table = find_table(symbol)) table->prefetch_mapped_slot(symbol.stripe);
    writer_.prefetch_write(symbol.resolved_id, symbol.stripe,
                           symbol.replaced ? symbol.replaced->slot : symbol.stripe);
  }
}

void StagedWrites::deliver_next_batch(bool is_durable) {
  Batch& batch = *batches_[delivered_count_];
  for (size_t index = 0; index < batch.symbols.size(); ++index) {
    if (index % kPrefetchCount == 0) prefetch_writes(std::span(batch.symbols).subspan(index));
    Symbol& symbol = batch.symbols[index];
    const TableIndex* table = find_table(symbol);
    const bool is_current = table != nullptr && table->find_mapped_slot(symbol.stripe) == symbol.replaced &&
                            !batch.written_stripes.contains({symbol.table_id, symbol.stripe});
    symbol.slot.is_durable = is_durable;
    delivered_symbol_ = &symbol;
    batch.on_symbol(
        {symbol.table_id, symbol.stripe, symbol.tag, symbol.content.subspan(sizeof(SlotHeader)), is_current});
  }
  delivered_symbol_ = nullptr;
  writer_.record_change();
  ++delivered_count_;
  delivered_count_ + 1 < batches_.size() ? timeout_timer_->set_deadline(batches_[delivered_count_]->deadline)
                                         : timeout_timer_->cancel();
}

void StagedWrites::finish_oldest_batch() {
  if (delivered_count_ == 0) deliver_next_batch(batches_.front()->is_durable);
  const std::shared_ptr<Batch> batch = std::move(batches_.front());
  batches_.pop_front();
  --delivered_count_;
  buffered_bytes_ -= batch->memory_bytes;
  for (const Symbol& symbol : batch->symbols) {
    if (!symbol.slot.is_taken && find_table(symbol) != nullptr)
      writer_.release_slot(symbol.resolved_id, symbol.slot.number);
  }
}

}  // namespace batchstore::storage

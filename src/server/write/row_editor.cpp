#include "server/write/row_editor.h"

#include "protocol/row_record.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

MutableBytes get_content(MutableBytes record) { return record.first(record.size() - sizeof(RowTrailer)); }

}  // namespace

void RowEditor::start_edit(const TableEntry& table, uint64_t row, RowRecords& records) {
  options_ = &table.spec.options;
  row_ = row;
  records_ = &records;
  version_ = read_trailer(records.record).version;
  has_changed_state_ = false;
  old_record_ = records.record;
  old_state_record_ = records.state_record;
  deltas_[0].writes.clear();
}

void RowEditor::apply_write(QueuedWrite& write, Version new_version) {
  WriteResult& result = write.result;
  AppliedWrites& applied = deltas_[0].writes;
  const auto earlier_attempt = std::ranges::find(applied, result.request_id, &AppliedWrite::request_id);
  if (earlier_attempt != applied.end()) {
    result.code = ReplyCode::kOk;
    result.version = earlier_attempt->version;
    return;
  }
  result.code = change_records(write.request->operation, write.input, new_version);
  if (result.code == ReplyCode::kOk) {
    version_ = new_version;
    applied.push_back({result.request_id, version_});
  }
  result.version = version_;
}

ReplyCode RowEditor::change_records(const WriteOperation& operation, Bytes input, Version new_version) {
  const MutableBytes content = get_content(records_->record);
  if (operation.kind == WriteKind::kCompareAndSet && operation.expected_version != version_) {
    return ReplyCode::kVersionMismatch;
  }
  if (operation.kind == WriteKind::kPut || operation.kind == WriteKind::kCompareAndSet) {
    std::ranges::copy(input, content.begin());
    return ReplyCode::kOk;
  }
  if (version_ == 0) {
    if (options_->unwritten_rows == UnwrittenRows::kError) return ReplyCode::kUnwrittenRow;
    fill_initial_content(*options_, row_, content);
  }
  if (operation.kind == WriteKind::kAdd) {
    add_row_content(options_->data_type, content, input);
    return ReplyCode::kOk;
  }
  const bool uses_state = operation.get_state_table() != 0;
  BATCHSTORE_CHECK(!uses_state || operation.get_state_table() == records_->state_table);
  if (!apply_row_update(*options_, operation.update, mix_bits(row_) + new_version, input, content,
                        uses_state ? get_content(records_->state_record) : MutableBytes())) {
    if (version_ == 0) std::ranges::fill(content, std::byte{0});
    return ReplyCode::kNonFinite;
  }
  has_changed_state_ |= uses_state;
  return ReplyCode::kOk;
}

std::span<const RowDelta> RowEditor::finish_edit(const RowKey& key) {
  if (deltas_[0].writes.empty()) return {};
  finish_record(key, records_->record, old_record_, deltas_[0]);
  if (!has_changed_state_) return std::span(deltas_).first(1);
  finish_record({key.stripe, records_->state_table, key.slot}, records_->state_record, old_state_record_,
                deltas_[1]);
  return deltas_;
}

void RowEditor::finish_record(const RowKey& key, MutableBytes record, Buffer& old_record,
                              RowDelta& delta) const {
  write_trailer(record, make_trailer(key.table, row_, version_, get_content(record)));
  delta.row = key;
  delta.base_version = read_trailer(old_record).version;
  delta.version = version_;
  xor_bytes(old_record, record);
  delta.bytes = old_record;
}

}  // namespace batchstore

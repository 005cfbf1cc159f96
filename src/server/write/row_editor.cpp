#include "server/write/row_editor.h"

#include "protocol/row_values.h"

namespace batchstore {

void RowEditor::start_edit(const TableEntry& table, uint64_t row, RowRecords& records) {
  options_ = &table.spec.options;
  row_ = row;
  records_ = &records;
  is_blind_ = records.record.empty();
  records.record.resize(table.record_bytes);
  version_ = read_trailer(records.record).version;
  has_changed_state_ = false;
  applied_writes_.clear();
  if (uses_images_) return;
  old_record_ = records.record;
  if (records.state_table != 0) old_state_record_ = records.state_record;
}

void RowEditor::apply_write(QueuedWrite& write, Version new_version) {
  WriteResult& result = write.result;
  AppliedWrites& applied = applied_writes_;
  const auto earlier_attempt = std::ranges::find(applied, result.request_id, &AppliedWrite::request_id);
  if (earlier_attempt != applied.end()) {
    result.code = ReplyCode::kOk;
    result.version = earlier_attempt->version;
    return;
  }
  const WriteOperation& operation = write.request->operation;
  const bool is_keyed = options_->key_type != KeyType::kRowId;
  result.code = is_keyed ? change_keyed_records(operation, write.input, new_version)
                         : change_records(operation, write.input, new_version,
                                          {row_, version_, get_content(records_->record)});
  if (result.code == ReplyCode::kOk) {
    version_ = new_version;
    applied.push_back({result.request_id, version_});
  }
  // A deletion returns a key to version 0, so such a mismatch must not settle the delayed attempts.
  const bool may_match_later =
      is_keyed && result.code == ReplyCode::kVersionMismatch && operation.expected_version == 0;
  result.version = may_match_later ? Version{} : version_;
}

ReplyCode RowEditor::change_records(const WriteOperation& operation, Bytes input, Version new_version,
                                    const UserRow& row) {
  const MutableBytes content = row.content;
  if (operation.kind == WriteKind::kCompareAndSet && operation.expected_version != row.version) {
    return ReplyCode::kVersionMismatch;
  }
  if (operation.kind == WriteKind::kPut || operation.kind == WriteKind::kCompareAndSet) {
    std::ranges::copy(input, content.begin());
    return ReplyCode::kOk;
  }
  if (row.version == 0) {
    if (options_->unwritten_rows == UnwrittenRows::kError) return ReplyCode::kUnwrittenRow;
    fill_initial_content(*options_, row.id, content);
  }
  if (operation.kind == WriteKind::kAdd) {
    add_row_content(options_->data_type, content, input);
    return ReplyCode::kOk;
  }
  const bool uses_state = operation.get_state_table() != 0;
  BATCHSTORE_CHECK(!uses_state || operation.get_state_table() == records_->state_table);
  if (!apply_row_update(*options_, operation.update, mix_bits(row_) + new_version, input, content,
                        uses_state ? get_content(records_->state_record) : MutableBytes())) {
    if (row.version == 0) std::ranges::fill(content, std::byte{0});
    return ReplyCode::kNonFinite;
  }
  has_changed_state_ |= uses_state;
  return ReplyCode::kOk;
}

bool RowEditor::finish_edit(const RowKey& key) {
  if (applied_writes_.empty()) return false;
  RowDelta& delta = add_delta(key, records_->record, old_record_);
  delta.writes = applied_writes_;
  if (is_blind_) delta.base_version = version_;
  if (has_changed_state_) {
    add_delta({key.stripe, records_->state_table, key.slot}, records_->state_record, old_state_record_)
        .anchor_table = key.table;
  }
  return true;
}

RowDelta& RowEditor::add_delta(const RowKey& key, MutableBytes record, Buffer& old_record) {
  RowDelta& delta = deltas_.emplace_back();
  delta.row = key;
  delta.base_version = read_trailer(record).version;
  delta.version = version_;
  delta.is_image = uses_images_;
  write_trailer(record, make_trailer(key.table, row_, version_, get_content(record)));
  delta.bytes = record;
  if (uses_images_) return delta;
  xor_bytes(old_record, record);
  if (delta_bytes_.size() < deltas_.size()) delta_bytes_.resize(deltas_.size());
  delta_bytes_[deltas_.size() - 1].swap(old_record);
  delta.bytes = delta_bytes_[deltas_.size() - 1];
  return delta;
}

}  // namespace batchstore

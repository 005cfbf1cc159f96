// RowEditor's rules for the rows of keyed tables. See docs/keyed-protocol.md.
#include "common/check.h"
#include "server/write/row_editor.h"

namespace batchstore {

ReplyCode RowEditor::change_keyed_records(const WriteOperation& operation, Bytes input, Version new_version) {
  const KeyedInput prefix = read_keyed_input(input);
  const Bytes value = input.subspan(sizeof prefix);
  if (operation.kind == WriteKind::kDelete) return delete_keyed_row(prefix);
  if (operation.kind != WriteKind::kSwapPage) return write_keyed_row(operation, prefix, value, new_version);
  if (prefix.page_version != version_) return ReplyCode::kPreconditionFailed;
  std::ranges::copy(value, records_->record.begin());
  return ReplyCode::kOk;
}

// After kOk, the row stays without a key until its page has a later version than the input's.
ReplyCode RowEditor::delete_keyed_row(const KeyedInput& input) {
  const MutableBytes stored_row = get_content(records_->record);
  const KeyHeader header = read_key_header(stored_row);
  const bool is_recent = input.time != kAnyTime && header.write_time >= input.time;
  if (header.is_live() && (input.page_version <= header.fence || is_recent))
    return ReplyCode::kPreconditionFailed;
  std::ranges::fill(stored_row, std::byte{0});
  write_key_header(stored_row, {.fence = std::max(header.fence, input.page_version)});
  // The state gets the batch's last version, which a later creation in the batch would not void.
  if (has_changed_state_) std::ranges::fill(get_content(records_->state_record), std::byte{0});
  return ReplyCode::kOk;
}

ReplyCode RowEditor::write_keyed_row(const WriteOperation& operation, const KeyedInput& input, Bytes value,
                                     Version new_version) {
  const MutableBytes stored_row = get_content(records_->record);
  KeyHeader header = read_key_header(stored_row);
  if (input.page_version <= header.fence) {
    BATCHSTORE_PROBE("keyed.write_fenced");
    return ReplyCode::kPreconditionFailed;
  }
  // Only a page of a discarded history can name the row of another key.
  if (header.is_live() && header.key != input.key) return ReplyCode::kPreconditionFailed;
  const UserRow row{input.key, header.is_live() ? version_ : Version{},
                    stored_row.first(get_row_bytes(*options_))};
  const bool is_state_replacement = operation.kind == WriteKind::kUpdate && operation.update.replaces_state;
  if (!header.is_live()) {
    header = {input.key, new_version, header.fence, input.time};
  } else if (!is_state_replacement) {
    header.write_time = std::max(header.write_time, input.time);
  }
  Buffer void_state;  // A refused write must leave the record as it is stored.
  if (operation.get_state_table() != 0 && !has_changed_state_) {
    const Version state_version = read_trailer(records_->state_record).version;
    if (state_version != 0 && state_version < header.creation_version) {
      BATCHSTORE_PROBE("keyed.state_reset");
      void_state = records_->state_record;
      std::ranges::fill(get_content(records_->state_record), std::byte{0});
    }
  }
  const ReplyCode code = change_records(operation, value, new_version, row);
  if (code == ReplyCode::kOk) {
    write_key_header(stored_row, header);
  } else if (!void_state.empty()) {
    records_->state_record = std::move(void_state);
  }
  return code;
}

}  // namespace batchstore

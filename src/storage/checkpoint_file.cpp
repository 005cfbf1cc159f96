#include "storage/checkpoint_file.h"

#include "common/bytes.h"
#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/file_restoration.h"
#include "storage/unreadable_blocks.h"

namespace batchstore::storage {
namespace {

constexpr uint32_t kMagic = 0x54535342;  // "BSST"

// Every format version keeps the size, the checksum, the magic and the version field.
struct CheckpointHeader {
  uint64_t checksum = 0;
  uint32_t magic = kMagic;
  uint32_t format_version = kStoreFormatVersion;
  LogPosition log_position;
  uint64_t batch_count = 0;
};

// Follows the header, from format version 2 on.
struct AlignmentField {
  uint64_t checksum = 0;
  uint64_t batch_alignment = 0;
};

uint64_t compute_checksum(const CheckpointHeader& header) {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).subspan(sizeof header.checksum));
}

AlignmentField make_alignment_field(const LogStart& log_start) {
  return {hash_bytes(wire::encode(log_start)), log_start.batch_alignment};
}

// Differs between checkpoints and from the log's, so that no batch is valid in another file.
BatchCursor get_first_cursor(const LogPosition& log_position) {
  return {.salt = mix_bits(log_position.cursor.salt + log_position.generation + 1)};
}

// Appends entries to the body of a checkpoint. Discards them after a failed write.
class BodyWriter {
 public:
  BodyWriter(const StoreDirectory& directory, File& file, BatchCursor cursor)
      : directory_(directory), file_(file), cursor_(cursor) {}

  void append_entry(const LogEntry& entry) {
    batch_.append_entry(entry);
    if (batch_.is_full()) write_batch();
  }
  absl::Status finish_body() {
    if (batch_.get_payload_bytes() != 0) write_batch();
    return status_;
  }
  uint64_t get_batch_count() const { return cursor_.sequence; }
  uint64_t get_payload_bytes() const { return payload_bytes_; }

 private:
  void write_batch() {
    payload_bytes_ += batch_.get_payload_bytes();
    const Bytes encoded = batch_.encode(cursor_, 0, batch_.get_encoded_bytes(kBlockBytes));
    if (status_.ok()) status_ = directory_.write_file(file_, file_bytes_, encoded);
    file_bytes_ += encoded.size();
    ++cursor_.sequence;
    batch_.clear();
  }

  const StoreDirectory& directory_;
  File& file_;
  BatchCursor cursor_;
  Batch batch_;
  uint64_t file_bytes_ = kBlockBytes;
  uint64_t payload_bytes_ = 0;
  absl::Status status_;
};

}  // namespace

absl::StatusOr<CheckpointSize> write_checkpoint(const StoreDirectory& directory,
                                                const std::string& temporary_name, CapturedState& state,
                                                const DeferredWrites& deferred_writes,
                                                const LogStart& log_start, std::shared_ptr<File>& file) {
  BATCHSTORE_ASSIGN_OR_RETURN(file, directory.open_file(temporary_name, OpenMode::kCreate));
  BATCHSTORE_RETURN_IF_ERROR(file->truncate(0));
  BodyWriter body(directory, *file, get_first_cursor(log_start.position));
  uint64_t record_bytes = 0;
  state.emit_records([&](Bytes record) {
    record_bytes += record.size();
    body.append_entry(RecordEntry{record});
  });
  const auto append_entry = [&](const LogEntry& entry) { body.append_entry(entry); };
  for (const auto& [id, table] : state.index.get_tables()) table.emit_entries(append_entry);
  deferred_writes.emit_entries(append_entry);
  BATCHSTORE_RETURN_IF_ERROR(body.finish_body());
  CheckpointHeader header{.log_position = log_start.position, .batch_count = body.get_batch_count()};
  header.checksum = compute_checksum(header);
  BATCHSTORE_RETURN_IF_ERROR(
      directory.write_file(*file, 0, wire::encode(header, make_alignment_field(log_start))));
  const CheckpointSize size{body.get_payload_bytes(), std::min(state.pending_bytes, record_bytes)};
  state = {};  // Frees the leaves that the store has replaced meanwhile.
  BATCHSTORE_RETURN_IF_ERROR(file->sync());
  return size;
}

absl::Status install_checkpoint(const StoreDirectory& directory, const std::string& temporary_name,
                                std::shared_ptr<File>& file) {
  BATCHSTORE_RETURN_IF_ERROR(directory.sync_directory());
  absl::Status status = file->check_name();
  // An earlier attempt that lacked space may have left an incomplete copy under `temporary_name`.
  const bool is_replaced = absl::IsFailedPrecondition(status);
  if (status.ok()) status = directory.rename_file(temporary_name, kCheckpointName);
  if (is_replaced || (absl::IsNotFound(status) && absl::IsNotFound(file->check_name())))
    return restore_file(directory, temporary_name, kCheckpointName, file);
  return status.ok() ? directory.sync_directory() : status;
}

absl::Status enable_log(const StoreDirectory& directory, File& file, const LogStart& log_start) {
  BATCHSTORE_RETURN_IF_ERROR(
      directory.write_file(file, sizeof(CheckpointHeader), wire::encode(make_alignment_field(log_start))));
  return file.sync();
}

absl::StatusOr<CheckpointInfo> read_checkpoint(const StoreDirectory& directory, BatchVisitor visit_batch) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                              directory.open_file(kCheckpointName, OpenMode::kExisting));
  CheckpointHeader header;
  AlignmentField alignment;
  Buffer encoded(sizeof header + sizeof alignment);
  BATCHSTORE_RETURN_IF_ERROR(read_and_confirm_errors(directory, *file, 0, encoded));
  BATCHSTORE_CHECK(wire::decode(encoded, header, alignment));
  if (header.magic != kMagic || header.checksum != compute_checksum(header)) {
    return absl::DataLossError(
        fmt::format("the header has the magic {:#x} and the checksum {:#x}, not {:#x} and {:#x}",
                    header.magic, header.checksum, kMagic, compute_checksum(header)));
  }
  if (header.format_version < 1 || header.format_version > kStoreFormatVersion) {
    return make_failed_precondition("the store has format version {}, and this build reads versions 1 to {}",
                                    header.format_version, kStoreFormatVersion);
  }
  const LogStart log_start{header.log_position,
                           header.format_version == 1 ? kBlockBytes : alignment.batch_alignment};
  if (header.format_version > 1 && alignment.checksum != make_alignment_field(log_start).checksum) {
    return absl::DataLossError(
        fmt::format("the batch alignment {} fails its checksum", alignment.batch_alignment));
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  BatchCursor cursor = get_first_cursor(header.log_position);
  const auto read_file = [&](uint64_t offset, MutableBytes output) {
    return read_and_confirm_errors(directory, *file, offset, output);
  };
  BATCHSTORE_RETURN_IF_ERROR(
      parse_batches(read_file, {kBlockBytes, file_bytes, kBlockBytes}, cursor, visit_batch));
  if (cursor.sequence != header.batch_count) {
    return absl::DataLossError(
        fmt::format("only {} of {} batches are intact", cursor.sequence, header.batch_count));
  }
  return CheckpointInfo{header.format_version, log_start};
}

}  // namespace batchstore::storage

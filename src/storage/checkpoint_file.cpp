#include "storage/checkpoint_file.h"

#include "common/bytes.h"
#include "common/errors.h"
#include "storage/file_names.h"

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

}  // namespace

absl::Status write_checkpoint(const StoreDirectory& directory, const std::string& temporary_name,
                              std::vector<Batch> batches, const LogStart& log_start) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                              directory.open_file(temporary_name, OpenMode::kCreate));
  BATCHSTORE_RETURN_IF_ERROR(file->truncate(0));
  BatchCursor cursor = get_first_cursor(log_start.position);
  uint64_t file_bytes = kBlockBytes;
  for (Batch& batch : batches) {
    if (batch.get_payload_bytes() == 0) continue;
    const Buffer encoded = std::move(batch).encode(cursor, 0, kBlockBytes);
    BATCHSTORE_RETURN_IF_ERROR(directory.write_file(*file, file_bytes, encoded));
    file_bytes += encoded.size();
    ++cursor.sequence;
  }
  CheckpointHeader header{.log_position = log_start.position, .batch_count = cursor.sequence};
  header.checksum = compute_checksum(header);
  BATCHSTORE_RETURN_IF_ERROR(
      directory.write_file(*file, 0, wire::encode(header, make_alignment_field(log_start))));
  BATCHSTORE_RETURN_IF_ERROR(file->sync());
  BATCHSTORE_RETURN_IF_ERROR(directory.sync_directory());
  BATCHSTORE_RETURN_IF_ERROR(directory.rename_file(temporary_name, kCheckpointName));
  return directory.sync_directory();
}

absl::Status enable_log(const StoreDirectory& directory, const LogStart& log_start) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                              directory.open_file(kCheckpointName, OpenMode::kExisting));
  BATCHSTORE_RETURN_IF_ERROR(
      directory.write_file(*file, sizeof(CheckpointHeader), wire::encode(make_alignment_field(log_start))));
  return file->sync();
}

absl::StatusOr<CheckpointInfo> read_checkpoint(const StoreDirectory& directory, BatchVisitor visit_batch) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                              directory.open_file(kCheckpointName, OpenMode::kExisting));
  CheckpointHeader header;
  AlignmentField alignment;
  Buffer encoded(sizeof header + sizeof alignment);
  BATCHSTORE_RETURN_IF_ERROR(file->read(0, encoded));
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
  const auto read_file = [&](uint64_t offset, MutableBytes output) { return file->read(offset, output); };
  BATCHSTORE_RETURN_IF_ERROR(
      parse_batches(read_file, {kBlockBytes, file_bytes, kBlockBytes}, cursor, visit_batch));
  if (cursor.sequence != header.batch_count) {
    return absl::DataLossError(
        fmt::format("only {} of {} batches are intact", cursor.sequence, header.batch_count));
  }
  return CheckpointInfo{header.format_version, log_start};
}

}  // namespace batchstore::storage

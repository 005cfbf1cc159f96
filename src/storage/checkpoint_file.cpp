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
  LogPosition log_start;
  uint64_t batch_count = 0;
};

uint64_t compute_checksum(const CheckpointHeader& header) {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).subspan(sizeof header.checksum));
}

// Differs between checkpoints and from the log's, so that no batch is valid in another file.
BatchCursor get_first_cursor(const LogPosition& log_start) {
  return {.salt = mix_bits(log_start.cursor.salt + log_start.generation + 1)};
}

}  // namespace

absl::StatusOr<CheckpointWriter> CheckpointWriter::create(FileSystem& files,
                                                          const std::string& temporary_name,
                                                          const LogPosition& log_start) {
  absl::StatusOr<std::shared_ptr<File>> file = files.open_file(temporary_name, OpenMode::kCreate);
  BATCHSTORE_RETURN_IF_ERROR(file.status());
  BATCHSTORE_RETURN_IF_ERROR((*file)->truncate(0));
  return CheckpointWriter(files, temporary_name, *std::move(file), log_start);
}

CheckpointWriter::CheckpointWriter(FileSystem& files, std::string name, std::shared_ptr<File> file,
                                   const LogPosition& log_start)
    : files_(files),
      name_(std::move(name)),
      file_(std::move(file)),
      log_start_(log_start),
      cursor_(get_first_cursor(log_start)) {}

absl::Status CheckpointWriter::write_batch(Batch batch) {
  if (batch.get_payload_bytes() == 0) return absl::OkStatus();
  const Buffer encoded = std::move(batch).encode(cursor_, 0);
  ++cursor_.sequence;
  return file_->write(std::exchange(file_bytes_, file_bytes_ + encoded.size()), encoded);
}

absl::Status CheckpointWriter::commit() {
  CheckpointHeader header{.log_start = log_start_, .batch_count = cursor_.sequence};
  header.checksum = compute_checksum(header);
  BATCHSTORE_RETURN_IF_ERROR(file_->write(0, wire::encode(header)));
  BATCHSTORE_RETURN_IF_ERROR(file_->sync());
  BATCHSTORE_RETURN_IF_ERROR(files_.sync_directory());
  BATCHSTORE_RETURN_IF_ERROR(files_.rename_file(name_, kCheckpointName));
  return files_.sync_directory();
}

absl::StatusOr<LogPosition> read_checkpoint(File& file, BatchVisitor visit_batch) {
  CheckpointHeader header;
  BATCHSTORE_RETURN_IF_ERROR(file.read(0, std::as_writable_bytes(std::span(&header, 1))));
  if (header.magic != kMagic || header.checksum != compute_checksum(header)) {
    return absl::DataLossError("the header is damaged");
  }
  if (header.format_version != kStoreFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the store has format version {}, and this build reads version {}", header.format_version,
                    kStoreFormatVersion));
  }
  const absl::StatusOr<uint64_t> file_bytes = file.get_size();
  BATCHSTORE_RETURN_IF_ERROR(file_bytes.status());
  BatchCursor cursor = get_first_cursor(header.log_start);
  const auto read_file = [&](uint64_t offset, MutableBytes output) { return file.read(offset, output); };
  BATCHSTORE_RETURN_IF_ERROR(parse_batches(read_file, *file_bytes, kBlockBytes, cursor, visit_batch));
  if (cursor.sequence != header.batch_count) {
    return absl::DataLossError(
        fmt::format("only {} of {} batches are intact", cursor.sequence, header.batch_count));
  }
  return header.log_start;
}

}  // namespace batchstore::storage

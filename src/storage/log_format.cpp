#include "storage/log_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {
namespace {

struct BatchHeader {
  uint64_t header_checksum = 0;
  uint64_t payload_checksum = 0;
  uint64_t sequence = 0;
  uint64_t payload_bytes = 0;
  // A multiple of kBlockBytes, minus the batch's number of zero sectors up to kBlockBytes - 1.
  uint64_t min_file_bytes = 0;
};

constexpr size_t kAtomicWriteBytes = 512;

// `bytes` has at most kAtomicWriteBytes.
bool has_only_zeros(Bytes bytes) {
  static constexpr std::array<std::byte, kAtomicWriteBytes> kZeros{};
  return std::memcmp(bytes.data(), kZeros.data(), bytes.size()) == 0;
}

// Counts the sectors after the header's whose payload bytes are all zero.
uint64_t count_zero_sectors(Bytes payload) {
  uint64_t sector_count = 0;
  for (size_t offset = kAtomicWriteBytes - sizeof(BatchHeader); offset < payload.size();
       offset += kAtomicWriteBytes) {
    if (has_only_zeros(payload.subspan(offset, std::min(kAtomicWriteBytes, payload.size() - offset))))
      ++sector_count;
  }
  return sector_count;
}

uint64_t compute_header_checksum(BatchHeader header, uint64_t salt) {
  header.header_checksum = salt;
  return hash_bytes(std::as_bytes(std::span(&header, 1)));
}

// Reads a file in large pieces, so that a small batch does not cost a device read of its own.
class ReadWindow {
 public:
  ReadWindow(FileReader read_file, uint64_t file_bytes) : read_file_(read_file), file_bytes_(file_bytes) {}

  // The range must be inside the file. The result is valid until the next call.
  absl::StatusOr<Bytes> read_range(uint64_t offset, uint64_t size) {
    if (offset < start_ || offset + size > start_ + bytes_.size()) {
      start_ = offset;
      bytes_.resize(std::min(std::max<uint64_t>(size, kFullBatchBytes), file_bytes_ - offset));
      BATCHSTORE_RETURN_IF_ERROR(read_file_(start_, bytes_));
    }
    return Bytes(bytes_).subspan(offset - start_, size);
  }

 private:
  FileReader read_file_;
  uint64_t file_bytes_;
  uint64_t start_ = 0;
  Buffer bytes_;
};

template <size_t kType = 0>
bool consume_entry(uint8_t type, Bytes& input, LogEntry& entry) {
  if constexpr (kType == std::variant_size_v<LogEntry>) {
    return false;
  } else {
    return type == kType ? wire::consume_value(input, entry.emplace<kType>())
                         : consume_entry<kType + 1>(type, input, entry);
  }
}

}  // namespace

size_t get_batch_bytes(size_t payload_bytes, size_t alignment) {
  return round_up(sizeof(BatchHeader) + payload_bytes, alignment);
}

Buffer encode_empty_log(const LogHeader& header) {
  Buffer encoded = wire::encode(hash_bytes(wire::encode(header)), header);
  encoded.resize(kEmptyLogBytes);
  return encoded;
}

absl::StatusOr<LogHeader> check_log_header(Bytes encoded, uint64_t file_index, const LogPosition& start) {
  uint64_t checksum = 0;
  LogHeader header;
  if (!wire::consume_value(encoded, checksum) || !wire::consume_value(encoded, header) ||
      checksum != hash_bytes(wire::encode(header))) {
    return absl::DataLossError(fmt::format("the file header does not match its checksum {:#x}", checksum));
  }
  if (header.salt == start.cursor.salt && header.file_index == file_index &&
      header.min_generation <= start.generation) {
    return header;
  }
  return absl::DataLossError(
      fmt::format("the file does not belong to the checkpoint: it is file {} of log {:#x} from generation {} "
                  "on, and the checkpoint "
                  "needs file {} of log {:#x} from generation {} on",
                  header.file_index, header.salt, header.min_generation, file_index, start.cursor.salt,
                  start.generation));
}

void Batch::reserve_memory(size_t size) {
  if (size <= memory_.get_bytes().size()) return;
  const AlignedBuffer old_memory = std::exchange(memory_, AlignedBuffer(size + payload_bytes_));
  if (payload_bytes_ == 0) return;
  std::ranges::copy(old_memory.get_bytes().first(sizeof(BatchHeader) + payload_bytes_),
                    memory_.get_bytes().begin());
}

std::byte* Batch::extend_payload(size_t byte_count) {
  const size_t offset = sizeof(BatchHeader) + payload_bytes_;
  reserve_memory(offset + byte_count);
  payload_bytes_ += byte_count;
  return memory_.get_bytes().data() + offset;
}

void Batch::append_entry(const LogEntry& entry) {
  const auto type = static_cast<uint8_t>(entry.index());
  std::visit(
      [&](const auto& fields) {
        wire::encode_into(extend_payload(wire::get_encoded_size(type, fields)), type, fields);
      },
      entry);
}

std::byte* Batch::append_record(size_t record_bytes) {
  const auto type = static_cast<uint8_t>(LogEntry(RecordEntry{}).index());
  const auto length = static_cast<uint32_t>(record_bytes);
  wire::encode_into(extend_payload(sizeof type + sizeof length), type, length);
  return extend_payload(record_bytes);
}

Bytes Batch::encode(BatchCursor cursor, uint64_t min_file_bytes, size_t size) {
  BatchHeader header{
      .sequence = cursor.sequence, .payload_bytes = payload_bytes_, .min_file_bytes = min_file_bytes};
  BATCHSTORE_CHECK(size >= sizeof header + payload_bytes_);
  reserve_memory(size);
  const MutableBytes encoded = memory_.get_bytes().first(size);
  std::ranges::fill(encoded.subspan(sizeof header + payload_bytes_), std::byte{0});
  header.payload_checksum = hash_bytes(encoded.subspan(sizeof header, payload_bytes_));
  if (min_file_bytes != 0) {
    header.min_file_bytes -=
        std::min(count_zero_sectors(encoded.subspan(sizeof header, payload_bytes_)), kBlockBytes - 1);
  }
  header.header_checksum = compute_header_checksum(header, cursor.salt);
  wire::encode_into(encoded.data(), header);
  return encoded;
}

absl::Status parse_batches(FileReader read_file, const BatchRange& range, BatchCursor& cursor,
                           BatchVisitor visit_batch) {
  auto [offset, file_bytes, alignment, was_erased] = range;
  ReadWindow window(read_file, file_bytes);
  bool is_past_end = false;  // From the first gap on, headers are only searched for proof of damage.
  while (offset + alignment <= file_bytes) {
    const absl::StatusOr<Bytes> block = window.read_range(offset, sizeof(BatchHeader));
    BATCHSTORE_RETURN_IF_ERROR(block.status());
    BatchHeader header;
    BATCHSTORE_CHECK(wire::decode(*block, header));
    const bool is_valid = header.header_checksum == compute_header_checksum(header, cursor.salt);
    // A batch is written only after its predecessor is durable, so a successor rules out a torn write.
    if (is_valid && header.sequence > cursor.sequence) {
      return absl::DataLossError(fmt::format("batch {} is damaged, and batch {} follows at offset {}",
                                             cursor.sequence, header.sequence, offset));
    }
    if (!is_past_end && !is_valid && was_erased && !has_only_zeros(*block)) {
      return absl::DataLossError(
          fmt::format("the header of batch {} at offset {} is damaged", cursor.sequence, offset));
    }
    if (!is_past_end && is_valid && header.sequence == cursor.sequence) {
      const uint64_t min_file_bytes = round_up(header.min_file_bytes, kBlockBytes);
      if (min_file_bytes > file_bytes || header.payload_bytes > file_bytes - offset - sizeof header) {
        return absl::DataLossError(fmt::format("the file was truncated to {} bytes", file_bytes));
      }
      const absl::StatusOr<Bytes> payload = window.read_range(offset + sizeof header, header.payload_bytes);
      BATCHSTORE_RETURN_IF_ERROR(payload.status());
      if (hash_bytes(*payload) == header.payload_checksum) {
        BATCHSTORE_RETURN_IF_ERROR(visit_batch(offset, *payload));
        ++cursor.sequence;
        offset += get_batch_bytes(header.payload_bytes, alignment);
        continue;
      }
      if (was_erased && count_zero_sectors(*payload) <= min_file_bytes - header.min_file_bytes) {
        return absl::DataLossError(fmt::format(
            "batch {} is damaged at offset {}, although it lacks no sector", cursor.sequence, offset));
      }
      BATCHSTORE_PROBE("storage.torn_log_batch");
    }
    is_past_end = true;
    offset += alignment;
  }
  return absl::OkStatus();
}

absl::Status parse_entries(Bytes payload, absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry) {
  LogEntry entry;
  uint8_t type = 0;
  while (wire::consume_value(payload, type)) {
    if (!consume_entry(type, payload, entry)) {
      return make_failed_precondition("this build cannot parse an intact entry of type {}", type);
    }
    BATCHSTORE_RETURN_IF_ERROR(visit_entry(entry));
  }
  return absl::OkStatus();
}

absl::Status parse_log(Bytes content, BatchCursor cursor, size_t alignment,
                       absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry) {
  const auto read_content = [&](uint64_t offset, MutableBytes output) {
    std::ranges::copy(content.subspan(offset, output.size()), output.begin());
    return absl::OkStatus();
  };
  return parse_batches(read_content, {0, content.size(), alignment}, cursor,
                       [&](uint64_t, Bytes payload) { return parse_entries(payload, visit_entry); });
}

}  // namespace batchstore::storage

#include "tensor_file/shard_set.h"

#include <algorithm>
#include <cstring>
#include <mutex>

#include "common/bytes.h"
#include "io/open_file_limit.h"

namespace batchstore {
namespace {

constexpr uint64_t kSampledRowCount = 64;
constexpr uint64_t kComparedBlockBytes = uint64_t{4} << 20U;

size_t get_shard_row_bytes(const Shard& shard) {
  return shard.region.shape.column_count * shard.reader.get_layout().element.bytes;
}

}  // namespace

absl::Status ShardSet::open_shards(const InputFiles& input, const ShardOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(list_, open_shard_list(input, options));
  // Each row reads every file of its band, so a band with more files than max_open_count_ reopens them all.
  for (const RowBand& band : list_.bands)
    max_open_count_ = std::max(max_open_count_, kOpenBandCount * band.tile_indexes.size());
  if (std::min(max_open_count_, list_.shards.size()) > kOpenBandCount)
    limit_open_files(raise_open_file_limit() / 2);
  if (list_.shape.row_count != 0) return absl::OkStatus();
  const TensorReader& reader = list_.shards.front().reader;
  return make_invalid_argument("the input has no rows: {} has shape {}", reader.get_path().string(),
                               format_shape(reader.get_layout().shape));
}

absl::Status ShardSet::compare_replicas(const std::function<bool()>& should_continue) {
  for (size_t index = 1; index < list_.shards.size(); ++index) {
    const Shard& previous = list_.shards[index - 1];
    const Shard& replica = list_.shards[index];
    if (replica.region != previous.region || replica.region.is_empty()) continue;
    const size_t row_bytes = get_shard_row_bytes(replica);
    const uint64_t row_count = replica.region.shape.row_count;
    const uint64_t block_row_count = kComparedBlockBytes / row_bytes;
    for (uint64_t first_row = 0; first_row < row_count; first_row += block_row_count) {
      if (!should_continue()) return absl::CancelledError("the import was cancelled");
      Buffer expected(std::min(block_row_count, row_count - first_row) * row_bytes);
      Buffer actual(expected.size());
      BATCHSTORE_RETURN_IF_ERROR(read_shard_rows(index - 1, first_row, expected));
      BATCHSTORE_RETURN_IF_ERROR(read_shard_rows(index, first_row, actual));
      if (std::memcmp(expected.data(), actual.data(), actual.size()) == 0) continue;
      const auto offset = static_cast<size_t>(std::ranges::mismatch(expected, actual).in1 - expected.begin());
      return make_invalid_argument(
          "{} and {} have the same shard, but differ in row {}; pass the files of one checkpoint",
          previous.reader.get_path().string(), replica.reader.get_path().string(),
          replica.region.first_row + first_row + offset / row_bytes);
    }
  }
  return absl::OkStatus();
}

absl::Status ShardSet::convert_to_c_order(const std::function<bool()>& should_continue) {
  std::shared_ptr<std::FILE> copy;
  for (Shard& shard : list_.shards) {
    BATCHSTORE_RETURN_IF_ERROR(shard.reader.convert_to_c_order(copy, should_continue));
  }
  return absl::OkStatus();
}

TableOptions ShardSet::get_table_options() const {
  const TensorLayout& layout = list_.shards.front().reader.get_layout();
  return {.row_count = list_.shape.row_count,
          .dimension = static_cast<uint32_t>(list_.shape.column_count),
          .data_type = layout.element.data_type.value_or(DataType{})};
}

absl::Status ShardSet::read_row(uint64_t id, MutableBytes row) {
  const RowBand& band = *std::prev(std::ranges::upper_bound(list_.bands, id, {}, &RowBand::first_row));
  for (const size_t index : band.tile_indexes) {
    const Shard& shard = list_.shards[index];
    const MutableBytes columns = row.first(get_shard_row_bytes(shard));
    BATCHSTORE_RETURN_IF_ERROR(read_shard_rows(index, id - shard.region.first_row, columns));
    row = row.subspan(columns.size());
  }
  return absl::OkStatus();
}

absl::Status ShardSet::read_shard_rows(size_t index, uint64_t first_row, MutableBytes rows) {
  TensorReader& reader = list_.shards[index].reader;
  if (const std::shared_lock lock(mutex_); reader.is_open()) return reader.read_rows(first_row, rows);
  const std::scoped_lock lock(mutex_);
  if (!reader.is_open()) {
    if (open_indexes_.size() >= max_open_count_) {
      list_.shards[open_indexes_.front()].reader.close_file();
      open_indexes_.pop_front();
    }
    BATCHSTORE_RETURN_IF_ERROR(reader.reopen_file());
    open_indexes_.push_back(index);
  }
  return reader.read_rows(first_row, rows);
}

absl::StatusOr<uint64_t> ShardSet::compute_source_id() {
  uint64_t source_id = 0;
  for (const auto& [reader, region] : list_.shards) {
    source_id = mix_bits(mix_bits(source_id + reader.get_file_identity()) + reader.get_layout().data_offset);
  }
  Buffer row(get_row_bytes(get_table_options()));
  for (uint64_t index = 0; index < kSampledRowCount; ++index) {
    BATCHSTORE_RETURN_IF_ERROR(read_row(mix_bits(index) % list_.shape.row_count, row));
    source_id = mix_bits(source_id + hash_bytes(row));
  }
  return source_id;
}

absl::Status ShardSet::check_unchanged() const {
  for (const Shard& shard : list_.shards) BATCHSTORE_RETURN_IF_ERROR(shard.reader.check_unchanged());
  return absl::OkStatus();
}

absl::StatusOr<bool> ShardSet::compare_next_block() {
  for (; compared_shard_count_ < list_.shards.size(); ++compared_shard_count_) {
    BATCHSTORE_ASSIGN_OR_RETURN(const bool is_complete,
                                list_.shards[compared_shard_count_].reader.compare_next_block());
    if (!is_complete) return false;
  }
  return true;
}

}  // namespace batchstore

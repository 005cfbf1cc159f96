#include "tensor_file/backup_format.h"

#include <bit>

#include "common/bytes.h"
#include "common/check.h"
#include "protocol/import_part_messages.h"
#include "protocol/row_values.h"
#include "tensor_file/bounded_json.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {
namespace {

constexpr int kBackupVersion = 1;
constexpr uint64_t kBackupJsonBytes = 1024 - sizeof(uint64_t);

}  // namespace

std::string format_backup_header(const BackupHeader& header) {
  const TableOptions& options = header.options;
  const nlohmann::json metadata = {{"version", kBackupVersion},
                                   {"rows", options.row_count},
                                   {"dim", options.dimension},
                                   {"dtype", get_data_type_name(options.data_type)},
                                   {"unwritten_rows", options.unwritten_rows},
                                   {"initial_seed", options.initial_seed},
                                   {"initial_scale", options.initial_scale},
                                   {"creation_id", header.creation_id},
                                   {"part_index", header.part.index},
                                   {"part_count", header.part.count},
                                   {"written_rows", header.written_row_count},
                                   {"checksum_sum", header.checksum_sum}};
  const uint64_t row_count = header.written_row_count;
  const uint64_t keys_offset = row_count * get_row_bytes(options);
  nlohmann::json tensors;
  tensors["__metadata__"][kBackupMetadataKey] = metadata.dump();
  tensors[kBackupRowsTensor] = {{"dtype", get_element_type(options.data_type).safetensors_code},
                                {"shape", {row_count, options.dimension}},
                                {"data_offsets", {0, keys_offset}}};
  tensors[kBackupKeysTensor] = {{"dtype", "I64"},
                                {"shape", {row_count, 2}},
                                {"data_offsets", {keys_offset, keys_offset + row_count * sizeof(BackupKey)}}};
  std::string text = tensors.dump();
  BATCHSTORE_CHECK(text.size() <= kBackupJsonBytes);
  text.resize(kBackupJsonBytes, ' ');
  return std::string(reinterpret_cast<const char*>(&kBackupJsonBytes), sizeof kBackupJsonBytes) + text;
}

absl::StatusOr<BackupHeader> parse_backup_metadata(std::string_view text) try {
  BATCHSTORE_ASSIGN_OR_RETURN(const nlohmann::json metadata,
                              parse_json_object(text, "the backup's metadata"));
  if (metadata.at("version") != kBackupVersion) {
    return make_invalid_argument("the backup has version {}; this release reads version {}",
                                 metadata.at("version").dump(), kBackupVersion);
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const DataType data_type,
                              parse_data_type(metadata.at("dtype").get<std::string>()));
  BackupHeader header{.options = {.row_count = metadata.at("rows"),
                                  .dimension = metadata.at("dim"),
                                  .data_type = data_type,
                                  .unwritten_rows = metadata.at("unwritten_rows"),
                                  .initial_seed = metadata.at("initial_seed"),
                                  .initial_scale = metadata.at("initial_scale")},
                      .creation_id = metadata.at("creation_id"),
                      .part = {metadata.at("part_index"), metadata.at("part_count")},
                      .written_row_count = metadata.at("written_rows"),
                      .checksum_sum = metadata.at("checksum_sum")};
  BATCHSTORE_RETURN_IF_ERROR(validate_table("backup", header.options));
  if (is_valid_part(header.part)) return header;
  return make_invalid_argument("the backup's part {}/{} is invalid", header.part.index, header.part.count);
} catch (const nlohmann::json::exception& error) {
  return make_invalid_argument("the backup's metadata is malformed: {}", error.what());
}

uint64_t hash_backup_table(const BackupHeader& header) {
  const TableOptions& options = header.options;
  const uint64_t fields[] = {options.row_count,
                             options.dimension,
                             static_cast<uint64_t>(options.data_type),
                             static_cast<uint64_t>(options.unwritten_rows),
                             options.initial_seed,
                             std::bit_cast<uint32_t>(options.initial_scale),
                             header.creation_id,
                             header.part.count};
  return hash_bytes(std::as_bytes(std::span(fields)));
}

uint64_t compute_row_checksum(uint64_t table_hash, uint64_t id, Bytes row) {
  const uint64_t fields[] = {table_hash, id, hash_bytes(row)};
  return hash_bytes(std::as_bytes(std::span(fields)));
}

}  // namespace batchstore

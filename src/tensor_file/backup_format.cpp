#include "tensor_file/backup_format.h"

#include <algorithm>
#include <bit>

#include "common/bytes.h"
#include "common/check.h"
#include "protocol/import_part_messages.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"
#include "tensor_file/bounded_json.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {
namespace {

constexpr int kBackupVersion = 1;
constexpr int kKeyedBackupVersion = 2;
constexpr uint64_t kHeaderBytesPerSection = 1024;

std::string get_tensor_prefix(OptimizerKind optimizer) {
  return optimizer == OptimizerKind::kSgd ? "" : fmt::format("{}.", get_optimizer_name(optimizer));
}

bool has_valid_sections(const std::vector<BackupSection>& sections) {
  return !sections.empty() && sections.front().optimizer == OptimizerKind::kSgd &&
         sections.back().optimizer <= OptimizerKind::kAdam &&
         std::ranges::adjacent_find(sections, std::greater_equal(), &BackupSection::optimizer) ==
             sections.end();
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupSection, optimizer, is_incremental, row_count, checksum_sum)

std::string get_rows_tensor_name(OptimizerKind optimizer) { return get_tensor_prefix(optimizer) + "rows"; }

std::string get_keys_tensor_name(OptimizerKind optimizer) {
  return get_tensor_prefix(optimizer) + "ids_and_checksums";
}

TableOptions get_section_options(const TableOptions& table, OptimizerKind optimizer) {
  return optimizer == OptimizerKind::kSgd ? table : get_state_options(table, optimizer);
}

std::string format_backup_header(const BackupHeader& header) {
  const TableOptions& options = header.options;
  nlohmann::json metadata = {{"version", header.is_keyed() ? kKeyedBackupVersion : kBackupVersion},
                             {"rows", options.row_count},
                             {"dim", options.dimension},
                             {"dtype", get_data_type_name(options.data_type)},
                             {"unwritten_rows", options.unwritten_rows},
                             {"initial_seed", options.initial_seed},
                             {"initial_scale", options.initial_scale},
                             {"creation_id", header.creation_id},
                             {"part_index", header.part.index},
                             {"part_count", header.part.count},
                             {"base_creation_id", header.base_creation_id},
                             {"table_hash", hash_backup_table(header)},
                             {"sections", header.sections}};
  if (header.is_keyed()) {
    metadata["deleted_key_count"] = header.deleted_key_count;
    metadata["key_checksum_sum"] = header.key_checksum_sum;
  }
  nlohmann::json tensors;
  tensors["__metadata__"][kBackupMetadataKey] = metadata.dump();
  uint64_t offset = 0;
  const auto add_tensor = [&](const std::string& name, uint64_t row_count, const TableOptions& shape) {
    const uint64_t start_offset = std::exchange(offset, offset + row_count * get_row_bytes(shape));
    tensors[name] = {{"dtype", get_element_type(shape.data_type).safetensors_code},
                     {"shape", {row_count, shape.dimension}},
                     {"data_offsets", {start_offset, offset}}};
  };
  for (const BackupSection& section : header.sections) {
    add_tensor(get_rows_tensor_name(section.optimizer), section.row_count,
               get_section_options(options, section.optimizer));
  }
  for (const BackupSection& section : header.sections) {
    add_tensor(get_keys_tensor_name(section.optimizer), section.row_count,
               {.dimension = 2, .data_type = DataType::kInt64});
  }
  if (header.is_keyed()) {
    const TableOptions column{.dimension = 1, .data_type = DataType::kInt64};
    add_tensor(kWriteTimesTensorName, header.sections.front().row_count, column);
    add_tensor(kDeletedKeysTensorName, header.deleted_key_count, column);
  }
  const size_t block_count = header.sections.size() + (header.is_keyed() ? 1 : 0);
  const uint64_t json_bytes = block_count * kHeaderBytesPerSection - sizeof(uint64_t);
  std::string text = tensors.dump();
  BATCHSTORE_CHECK(text.size() <= json_bytes);
  text.resize(json_bytes, ' ');
  return std::string(reinterpret_cast<const char*>(&json_bytes), sizeof json_bytes) + text;
}

absl::StatusOr<BackupHeader> parse_backup_metadata(std::string_view text) try {
  BATCHSTORE_ASSIGN_OR_RETURN(const nlohmann::json metadata,
                              parse_json_object(text, "the backup's metadata"));
  const bool is_keyed = metadata.at("version") == kKeyedBackupVersion;
  if (metadata.at("version") != kBackupVersion && !is_keyed) {
    return make_invalid_argument("the backup has version {}; this release reads versions {} and {}",
                                 metadata.at("version").dump(), kBackupVersion, kKeyedBackupVersion);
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
                      .base_creation_id = metadata.at("base_creation_id"),
                      .part = {metadata.at("part_index"), metadata.at("part_count")},
                      .sections = metadata.at("sections")};
  if (is_keyed) {
    header.options.key_type = KeyType::kUint64;
    header.deleted_key_count = metadata.at("deleted_key_count");
    header.key_checksum_sum = metadata.at("key_checksum_sum");
  }
  BATCHSTORE_RETURN_IF_ERROR(validate_table("backup", header.options));
  if (!has_valid_sections(header.sections) || metadata.at("table_hash") != hash_backup_table(header))
    return make_invalid_argument("the backup's metadata is corrupt");
  if (is_valid_part(header.part) && (!is_keyed || header.part.count == 1)) return header;
  return make_invalid_argument("the backup's part {}/{} is invalid", header.part.index, header.part.count);
} catch (const nlohmann::json::exception& error) {
  return make_invalid_argument("the backup's metadata is malformed: {}", error.what());
}

uint64_t hash_backup_table(const BackupHeader& header) {
  const TableOptions& options = header.options;
  std::vector<uint64_t> fields = {options.row_count,
                                  options.dimension,
                                  static_cast<uint64_t>(options.data_type),
                                  static_cast<uint64_t>(options.unwritten_rows),
                                  options.initial_seed,
                                  std::bit_cast<uint32_t>(options.initial_scale),
                                  header.creation_id,
                                  header.base_creation_id,
                                  header.part.count};
  for (const BackupSection& section : header.sections) {
    fields.push_back(static_cast<uint64_t>(section.optimizer));
    fields.push_back(section.is_incremental ? 1 : 0);
  }
  if (header.is_keyed()) fields.push_back(static_cast<uint64_t>(header.options.key_type));
  return hash_bytes(std::as_bytes(std::span(fields)));
}

uint64_t compute_row_checksum(uint64_t section_hash, uint64_t id, Bytes row) {
  const uint64_t fields[] = {section_hash, id, hash_bytes(row)};
  return hash_bytes(std::as_bytes(std::span(fields)));
}

uint64_t compute_key_checksum(uint64_t table_hash, int64_t key, std::optional<int64_t> write_time) {
  return compute_row_checksum(table_hash - 1, static_cast<uint64_t>(key),
                              write_time ? std::as_bytes(std::span(&*write_time, 1)) : Bytes());
}

}  // namespace batchstore

#include "tensor_file/safetensors_format.h"

#include <algorithm>
#include <cstring>

#include "tensor_file/backup_format.h"
#include "tensor_file/bounded_json.h"

namespace batchstore {
namespace {

using nlohmann::json;

constexpr uint64_t kMaxHeaderBytes = 100'000'000;  // The format's own limit.
constexpr size_t kMaxListedNames = 20;
constexpr const char* kMetadataKey = "__metadata__";
constexpr const char* kShardingKey = "DCP_SHARDING_INFO";  // Of torch.distributed.checkpoint.
constexpr uint64_t kMaxShardOffset = uint64_t{1} << 62U;

std::string list_tensor_names(const json& header) {
  std::vector<std::string> names;
  for (const auto& entry : header.items()) {
    names.push_back(names.size() == kMaxListedNames ? "..." : json(entry.key()).dump());
    if (names.size() > kMaxListedNames) break;
  }
  return fmt::format("[{}]", fmt::join(names, ", "));
}

absl::StatusOr<json::const_iterator> find_tensor(const json& tensors, std::string_view tensor_name) {
  if (tensor_name.empty() && tensors.size() != 1) {
    return make_invalid_argument("the file has {} tensors; choose one of {} with --tensor", tensors.size(),
                                 list_tensor_names(tensors));
  }
  auto entry = tensor_name.empty() ? tensors.begin() : tensors.find(std::string(tensor_name));
  if (entry != tensors.end()) return entry;
  return absl::NotFoundError(
      fmt::format("no tensor is named \"{}\"; the file has {}", tensor_name, list_tensor_names(tensors)));
}

std::optional<std::vector<uint64_t>> get_integer_list(const json& entry, const char* key) {
  const auto list = entry.find(key);
  if (list == entry.end() || !list->is_array()) return std::nullopt;
  if (!std::all_of(list->begin(), list->end(), [](const json& item) { return item.is_number_unsigned(); })) {
    return std::nullopt;
  }
  return list->get<std::vector<uint64_t>>();
}

absl::StatusOr<TensorLayout> parse_entry(const json& entry, uint64_t data_start, uint64_t file_bytes) {
  const auto shape = get_integer_list(entry, "shape");
  const auto offsets = get_integer_list(entry, "data_offsets");
  const auto code = entry.find("dtype");
  if (!shape || !offsets || offsets->size() != 2 || code == entry.end() || !code->is_string()) {
    return make_invalid_argument("the tensor's header entry needs a valid dtype, shape and data_offsets");
  }
  const auto* element =
      std::find_if(std::begin(kElementTypes), std::end(kElementTypes), [&](const ElementType& candidate) {
        return candidate.safetensors_code == code->get_ref<const std::string&>();
      });
  if (element == std::end(kElementTypes))
    return make_invalid_argument("dtype {} is not supported", code->dump());

  const uint64_t begin = offsets->front();
  const uint64_t end = offsets->back();
  if (end > file_bytes - data_start) {
    return make_invalid_argument(
        "the file is truncated: the tensor ends at data byte {}, but the file has {}", end,
        file_bytes - data_start);
  }
  TensorLayout layout{.element = *element, .shape = *shape, .data_offset = data_start + begin};
  if (begin > end || get_data_bytes(layout) != end - begin) {
    return make_invalid_argument("data_offsets [{}, {}] do not match shape {} of {}", begin, end,
                                 format_shape(*shape), element->name);
  }
  return layout;
}

// `sharding` is a string with a JSON object: {"TENSOR": {"saved_offsets": [ROW, COLUMN]}, ...}.
absl::StatusOr<std::vector<uint64_t>> parse_shard_offsets(const json& sharding, const TensorLayout& layout) {
  BATCHSTORE_ASSIGN_OR_RETURN(json tensors,
                              parse_json_object(sharding.is_string() ? sharding.get<std::string>() : "",
                                                fmt::format("the text of {}", kShardingKey)));
  const auto offsets = get_integer_list(tensors[layout.name], "saved_offsets");
  if (offsets && offsets->size() == layout.shape.size() &&
      std::ranges::all_of(*offsets, [](uint64_t offset) { return offset < kMaxShardOffset; })) {
    return *offsets;
  }
  return make_invalid_argument(
      R"({} lacks "saved_offsets" with {} integers in [0, 2^62) for the tensor "{}")", kShardingKey,
      layout.shape.size(), layout.name);
}

}  // namespace

absl::StatusOr<TensorLayout> parse_safetensors(Bytes file, std::string_view tensor_name) {
  uint64_t header_bytes = 0;
  if (file.size() < sizeof header_bytes)
    return make_invalid_argument("the file is truncated inside its header");
  std::memcpy(&header_bytes, file.data(), sizeof header_bytes);
  if (header_bytes > kMaxHeaderBytes) {
    return make_invalid_argument("not a .safetensors file: its header length {} exceeds {}", header_bytes,
                                 kMaxHeaderBytes);
  }
  const uint64_t data_start = sizeof header_bytes + header_bytes;
  if (data_start > file.size()) return make_invalid_argument("the file is truncated inside its header");

  const auto* text = reinterpret_cast<const char*>(file.data());
  BATCHSTORE_ASSIGN_OR_RETURN(json header, parse_json_object({text + sizeof header_bytes, header_bytes},
                                                             "not a .safetensors file: the header"));
  const json& metadata = header[kMetadataKey];
  const auto backup = metadata.find(kBackupMetadataKey);
  const std::string backup_metadata =
      backup != metadata.end() && backup->is_string() ? backup->get<std::string>() : "";
  const json sharding = metadata.contains(kShardingKey) ? metadata.at(kShardingKey) : json();
  header.erase(kMetadataKey);
  if (!backup_metadata.empty()) {  // The keys follow all rows, so they show a truncation.
    BATCHSTORE_RETURN_IF_ERROR(
        parse_entry(header[get_keys_tensor_name(OptimizerKind::kSgd)], data_start, file.size()).status());
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const auto entry, find_tensor(header, tensor_name));
  BATCHSTORE_ASSIGN_OR_RETURN(TensorLayout layout, parse_entry(*entry, data_start, file.size()));
  layout.name = entry.key();
  layout.backup_metadata = backup_metadata;
  if (!sharding.is_null()) {
    BATCHSTORE_ASSIGN_OR_RETURN(layout.shard_offsets, parse_shard_offsets(sharding, layout));
  }
  return layout;
}

absl::StatusOr<IndexEntry> parse_safetensors_index(std::string_view text, std::string_view tensor_name) {
  BATCHSTORE_ASSIGN_OR_RETURN(json index, parse_json_object(text, "the checkpoint index"));
  const json& files = index["weight_map"];
  if (!files.is_object()) return make_invalid_argument("the checkpoint index has no \"weight_map\" object");
  BATCHSTORE_ASSIGN_OR_RETURN(const auto entry, find_tensor(files, tensor_name));
  const std::string file_name = entry->is_string() ? entry->get<std::string>() : "";
  if (file_name.empty() || file_name.find('/') != std::string::npos) {
    return make_invalid_argument("the weight_map entry {} is not a file name", entry->dump());
  }
  IndexEntry result{entry.key(), file_name};
  for (const json& name : files) {
    if (name.is_string()) result.all_file_names.insert(name.get<std::string>());
  }
  const json& metadata = index["metadata"];
  if (const auto size = metadata.find("total_size"); size != metadata.end() && size->is_number_unsigned())
    result.total_data_bytes = size->get<uint64_t>();
  return result;
}

absl::StatusOr<std::string> make_safetensors_header(std::string_view tensor_name, DataType data_type,
                                                    uint64_t row_count, uint32_t dimension) {
  if (tensor_name == kMetadataKey)
    return make_invalid_argument("the tensor name {} is reserved", kMetadataKey);
  const ElementType& element = get_element_type(data_type);
  json header;
  header[std::string(tensor_name)] = {{"dtype", element.safetensors_code},
                                      {"shape", {row_count, dimension}},
                                      {"data_offsets", {0, row_count * dimension * element.bytes}}};
  std::string text = header.dump(-1, ' ', false, json::error_handler_t::replace);
  text.append(-text.size() % 8, ' ');
  const uint64_t header_bytes = text.size();
  return std::string(reinterpret_cast<const char*>(&header_bytes), sizeof header_bytes) + text;
}

}  // namespace batchstore

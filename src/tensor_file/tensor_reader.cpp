#include "tensor_file/tensor_reader.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/bytes.h"
#include "common/check.h"
#include "tensor_file/npy_format.h"
#include "tensor_file/safetensors_format.h"

namespace batchstore {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kTransposeBlockBytes = 16 << 20;

absl::StatusOr<TensorLayout> describe_raw_file(Bytes file, const TensorSelection& selection) {
  if (has_npy_magic(file)) return make_invalid_argument("the file is .npy, not raw; omit --shape");
  if (!selection.data_type) return make_invalid_argument("a raw file needs --dtype (in Python, dtype)");
  const ElementType& element = get_element_type(*selection.data_type);
  const uint64_t row_bytes = uint64_t{selection.dimension} * element.bytes;
  if (file.size() % row_bytes != 0) {
    return make_invalid_argument(
        "the file is truncated or the shape is wrong: {} bytes are no multiple of a row of {} {} ({} bytes)",
        file.size(), selection.dimension, element.name, row_bytes);
  }
  return TensorLayout{.element = element, .shape = {file.size() / row_bytes, selection.dimension}};
}

uint64_t compute_file_identity(const struct stat& attributes) {
  uint64_t identity = mix_bits(attributes.st_ino);
  for (const int64_t value : {attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec}) {
    identity = mix_bits(identity + static_cast<uint64_t>(value));
  }
  return identity;
}

absl::StatusOr<TensorLayout> parse_file(const std::filesystem::path& path, Bytes file,
                                        const TensorSelection& selection, std::string_view format_advice) {
  const bool is_safetensors = find_format_by_extension(path) == FileFormat::kSafetensors;
  const bool is_raw = selection.dimension != 0 && !is_safetensors;
  if (file.empty() && !is_raw) return make_invalid_argument("the file is empty");
  if (is_safetensors) {
    absl::StatusOr<TensorLayout> layout = parse_safetensors(file, selection.tensor_name);
    // The header's length can equal another format's signature.
    if (layout.ok() || (file.size() > 8 && file[8] == std::byte{'{'})) return layout;
    BATCHSTORE_RETURN_IF_ERROR(check_input_format(path, file, is_raw));
    return layout;
  }
  if (!has_npy_magic(file)) {
    BATCHSTORE_RETURN_IF_ERROR(check_input_format(path, file, is_raw));
  }
  if (!selection.tensor_name.empty())
    return make_invalid_argument("--tensor applies to .safetensors files only");
  if (is_raw) return describe_raw_file(file, selection);
  if (!find_format_by_extension(path) && !has_npy_magic(file)) {
    return make_invalid_argument("not a .npy or .safetensors file; {}", format_advice);
  }
  absl::StatusOr<TensorLayout> layout = parse_npy(file);
  if (layout.ok() && layout->element.data_type == DataType::kBfloat16 && !selection.data_type) {
    return make_invalid_argument("the dtype is a 2-byte void; if it holds bfloat16, pass --dtype bfloat16");
  }
  return layout;
}

// Applies the caller's `data_type`, and checks that the tensor can be a table.
absl::Status interpret_as_matrix(TensorLayout& layout, std::optional<DataType> data_type) {
  // An uneven split can leave a rank no columns.
  if (layout.shape.size() != 2 || (layout.shape[1] == 0 && layout.shard_offsets.empty())) {
    return make_invalid_argument("shape {} is not 2-D (rows, dimension) with a dimension above 0",
                                 format_shape(layout.shape));
  }
  if (data_type == DataType::kBfloat16 && !layout.element.data_type && layout.element.bytes == 2) {
    layout.element = get_element_type(*data_type);
  }
  if (!layout.element.data_type) {
    return make_invalid_argument("dtype {} is not a table type; convert the array with astype()",
                                 layout.element.name);
  }
  if (data_type && data_type != layout.element.data_type) {
    return make_invalid_argument("the dtype is {}, but --dtype is {}; import does not convert values",
                                 layout.element.name, get_element_type(*data_type).name);
  }
  if (layout.shape[1] > kMaxRowBytes / layout.element.bytes) {
    return make_invalid_argument("shape {} of {} has rows above the limit of {} bytes",
                                 format_shape(layout.shape), layout.element.name, kMaxRowBytes);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status make_file_error(const std::filesystem::path& path, std::string_view action) {
  const std::string cause = std::generic_category().message(errno);
  return make_invalid_argument("{}: {}: {}", path.string(), action, cause);
}

FileHandle open_unbuffered_stream(int descriptor) {
  FileHandle file(descriptor < 0 ? nullptr : fdopen(descriptor, "w+b"));
  BATCHSTORE_CHECK(!file || std::setvbuf(file.get(), nullptr, _IONBF, 0) == 0);
  return file;
}

TensorReader::TensorReader(std::filesystem::path path, FileHandle file, uint64_t file_identity,
                           TensorLayout layout)
    : path_(std::move(path)),
      file_(std::move(file)),
      file_identity_(file_identity),
      layout_(std::move(layout)) {}

absl::StatusOr<TensorReader> TensorReader::open_tensor(const std::filesystem::path& path,
                                                       const TensorSelection& selection,
                                                       std::string_view format_advice) {
  struct stat attributes {};
  if (stat(path.c_str(), &attributes) != 0) return make_file_error(path, "cannot open");
  if (!S_ISREG(attributes.st_mode)) return make_invalid_argument("{}: not a regular file", path.string());
  FileHandle file(std::fopen(path.c_str(), "rbe"));
  if (!file) return make_file_error(path, "cannot open");

  // Only the header is read through the mapping; data read that way would count as resident memory.
  const auto file_bytes = static_cast<size_t>(attributes.st_size);
  void* mapping =
      file_bytes == 0 ? nullptr : mmap(nullptr, file_bytes, PROT_READ, MAP_SHARED, fileno(file.get()), 0);
  if (mapping == MAP_FAILED) return make_file_error(path, "cannot map");
  auto layout =
      parse_file(path, {static_cast<const std::byte*>(mapping), file_bytes}, selection, format_advice);
  if (mapping != nullptr) munmap(mapping, file_bytes);
  if (!layout.ok()) return add_error_context(path.string(), layout.status());
  return TensorReader(path, std::move(file), compute_file_identity(attributes), *std::move(layout));
}

absl::StatusOr<TensorReader> TensorReader::open_matrix(const std::filesystem::path& path,
                                                       const TensorSelection& selection) {
  absl::StatusOr<TensorReader> reader =
      open_tensor(path, selection, "for raw binary, pass --shape and --dtype");
  if (!reader.ok()) return reader;
  const absl::Status status = interpret_as_matrix(reader->layout_, selection.data_type);
  if (!status.ok()) return add_error_context(path.string(), status);
  return reader;
}

absl::StatusOr<TensorReader> TensorReader::open_ids(const std::filesystem::path& path) {
  absl::StatusOr<TensorReader> reader = open_tensor(path, {}, "save the ids with numpy.save");
  if (!reader.ok()) return reader;
  TensorLayout& layout = reader->layout_;
  if (layout.element.name.find("int") == std::string_view::npos) {
    return make_invalid_argument("{}: ids must be integers, but the dtype is {}", path.string(),
                                 layout.element.name);
  }
  if (std::count_if(layout.shape.begin(), layout.shape.end(), [](uint64_t size) { return size > 1; }) > 1) {
    return make_invalid_argument("{}: ids must be 1-D, but the shape is {}; flatten the array with ravel()",
                                 path.string(), format_shape(layout.shape));
  }
  layout.shape = {get_data_bytes(layout).value_or(0) / layout.element.bytes, 1};
  layout.is_fortran_order = false;
  return reader;
}

absl::Status TensorReader::reopen_file() {
  FileHandle file(std::fopen(path_.c_str(), "rbe"));
  if (!file) return make_file_error(path_, "cannot open");
  BATCHSTORE_RETURN_IF_ERROR(check_unchanged());
  file_ = std::move(file);
  return absl::OkStatus();
}

absl::Status TensorReader::check_unchanged() const {
  struct stat attributes {};
  if (stat(path_.c_str(), &attributes) != 0) return make_file_error(path_, "cannot open");
  if (compute_file_identity(attributes) == file_identity_) return absl::OkStatus();
  return describe_modification();
}

absl::Status TensorReader::describe_modification() const {
  return make_invalid_argument("{}: the file was modified while it was read", path_.string());
}

absl::Status TensorReader::read_elements(uint64_t first_element, MutableBytes elements) const {
  const size_t element_bytes = layout_.element.bytes;
  const auto offset = static_cast<off_t>(layout_.data_offset + first_element * element_bytes);
  const ssize_t read_bytes =
      pread(fileno(copy_ ? copy_.get() : file_.get()), elements.data(), elements.size(), offset);
  if (read_bytes < 0) return make_file_error(path_, "cannot read");
  if (static_cast<size_t>(read_bytes) != elements.size()) {
    return make_invalid_argument("{}: the file was truncated while it was read", path_.string());
  }
  for (size_t index = 0; layout_.is_big_endian && index < elements.size(); index += element_bytes) {
    std::reverse(&elements[index], &elements[index] + element_bytes);
  }
  return absl::OkStatus();
}

absl::Status TensorReader::read_rows(uint64_t first_row, MutableBytes rows) const {
  BATCHSTORE_CHECK(!layout_.is_fortran_order);
  return read_elements(first_row * layout_.shape[1], rows);
}

absl::Status TensorReader::read_ids(uint64_t first_index, std::span<int64_t> ids,
                                    std::optional<uint64_t> table_row_count) const {
  const size_t element_bytes = layout_.element.bytes;
  Buffer elements(ids.size() * element_bytes);
  BATCHSTORE_RETURN_IF_ERROR(read_elements(first_index, elements));
  const size_t unused_bits = 64 - 8 * element_bytes;
  for (size_t index = 0; index < ids.size(); ++index) {
    uint64_t bits = 0;
    std::memcpy(&bits, &elements[index * element_bytes], element_bytes);
    const int64_t signed_id = static_cast<int64_t>(bits << unused_bits) >> unused_bits;
    const bool is_negative = signed_id < 0 && layout_.element.name.starts_with("int");
    ids[index] = is_negative ? signed_id : static_cast<int64_t>(bits);
    if (!table_row_count) continue;
    if (is_negative) {
      return make_invalid_argument("{}: id {} at index {} is negative", path_.string(), signed_id,
                                   first_index + index);
    }
    if (bits >= *table_row_count) {
      return make_invalid_argument("{}: id {} at index {} is out of range for a table of {} rows",
                                   path_.string(), bits, first_index + index, *table_row_count);
    }
  }
  return absl::OkStatus();
}

uint64_t TensorReader::get_rows_per_block() const {
  return kTransposeBlockBytes / (layout_.shape[1] * layout_.element.bytes);
}

absl::StatusOr<uint64_t> TensorReader::read_block(size_t block_index, Buffer* rows) const {
  const size_t element_bytes = layout_.element.bytes;
  const size_t row_bytes = layout_.shape[1] * element_bytes;
  const uint64_t first_row = block_index * get_rows_per_block();
  const size_t row_count = std::min(get_rows_per_block(), get_row_count() - first_row);
  Buffer column(row_count * element_bytes);
  if (rows != nullptr) rows->resize(row_count * row_bytes);
  uint64_t hash = 0;
  for (size_t index = 0; index < layout_.shape[1]; ++index) {
    BATCHSTORE_RETURN_IF_ERROR(read_elements(index * get_row_count() + first_row, column));
    hash = mix_bits(hash + hash_bytes(column));
    for (size_t row = 0; rows != nullptr && row < row_count; ++row) {
      std::memcpy(&(*rows)[row * row_bytes + index * element_bytes], &column[row * element_bytes],
                  element_bytes);
    }
  }
  return hash;
}

absl::Status TensorReader::check_block_hash(size_t block_index, uint64_t expected_hash) const {
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t hash, read_block(block_index, nullptr));
  return hash == expected_hash ? absl::OkStatus() : describe_modification();
}

absl::Status TensorReader::convert_to_c_order(std::shared_ptr<std::FILE>& copy,
                                              const std::function<bool()>& should_continue) {
  if (!layout_.is_fortran_order) return absl::OkStatus();
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  if (error) return make_invalid_argument("TMPDIR is not a usable directory: {}", error.message());
  if (!copy) {
    std::string copy_path = directory / "batchstore-XXXXXX";
    copy = open_unbuffered_stream(mkostemp(copy_path.data(), O_CLOEXEC));
    if (!copy || unlink(copy_path.c_str()) != 0) return make_file_error(directory, "cannot create a file");
  }
  BATCHSTORE_RETURN_IF_ERROR(reopen_file());
  const auto copy_offset = static_cast<uint64_t>(ftello(copy.get()));

  Buffer rows;
  for (size_t index = 0; index * get_rows_per_block() < get_row_count(); ++index) {
    if (!should_continue()) return absl::CancelledError("the import was cancelled");
    BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t hash, read_block(index, &rows));
    block_hashes_.push_back(hash);
    if (std::fwrite(rows.data(), rows.size(), 1, copy.get()) != 1)
      return make_file_error(directory, "cannot write the C-order copy (TMPDIR selects its directory)");
  }
  for (size_t index = 0; index < block_hashes_.size(); ++index) {
    if (!should_continue()) return absl::CancelledError("the import was cancelled");
    BATCHSTORE_RETURN_IF_ERROR(check_block_hash(index, block_hashes_[index]));
  }
  close_file();
  original_ = std::make_unique<TensorReader>(TensorReader(path_, nullptr, file_identity_, layout_));
  copy_ = copy;
  layout_ = {.element = layout_.element, .shape = layout_.shape, .data_offset = copy_offset};
  return absl::OkStatus();
}

absl::StatusOr<bool> TensorReader::compare_next_block() {
  if (!original_) return true;
  if (compared_block_count_ == block_hashes_.size()) {
    original_->close_file();
    return true;
  }
  if (!original_->is_open()) BATCHSTORE_RETURN_IF_ERROR(original_->reopen_file());
  BATCHSTORE_RETURN_IF_ERROR(
      original_->check_block_hash(compared_block_count_, block_hashes_[compared_block_count_]));
  ++compared_block_count_;
  return false;
}

}  // namespace batchstore

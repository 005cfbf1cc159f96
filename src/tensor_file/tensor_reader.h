// Reads the rows of a tensor file, or a file of ids, in bounded memory. Errors name the file.
#pragma once

#include <absl/status/statusor.h>

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>

#include "common/types.h"
#include "tensor_file/file_format.h"
#include "tensor_file/tensor_layout.h"

namespace batchstore {

struct TensorSelection {
  std::string tensor_name;  // For .safetensors; empty selects the file's only tensor.
  // The element type of a raw file. For other formats it must equal the file's, except that bfloat16
  // reinterprets a 2-byte void or integer type.
  std::optional<DataType> data_type;
  // Of the whole matrix, or 0. A file is .safetensors if its extension says so. Any other is raw
  // little-endian rows if this is nonzero, and else .npy.
  uint32_t dimension = 0;
};

struct FileCloser {
  void operator()(std::FILE* file) const { static_cast<void>(std::fclose(file)); }
};
using FileHandle = std::unique_ptr<std::FILE, FileCloser>;

// Returns a stream for reading and writing, or null with errno set. It has no buffer, because the exit of a
// forked child would write that again, at the file offset that both processes share.
FileHandle open_unbuffered_stream(int descriptor);

// The const methods are thread-safe.
class TensorReader {
 public:
  // Requires a 2-D tensor of a DataType. Fails with kNotFound if the file lacks the selected tensor.
  static absl::StatusOr<TensorReader> open_matrix(const std::filesystem::path& path,
                                                  const TensorSelection& selection);
  // Requires an integer .npy array with at most one axis longer than 1. Its shape becomes (count, 1).
  static absl::StatusOr<TensorReader> open_ids(const std::filesystem::path& path);

  const TensorLayout& get_layout() const { return layout_; }
  uint64_t get_row_count() const { return layout_.shape[0]; }
  const std::filesystem::path& get_path() const { return path_; }
  // A hash of the inode number, size and modification time, equal on all clients of a shared file system.
  uint64_t get_file_identity() const { return file_identity_; }

  // Reads require is_open(), which a new reader is.
  bool is_open() const { return file_ || copy_; }
  void close_file() { file_.reset(); }
  // These two fail if the file was modified or replaced since it was first opened.
  absl::Status reopen_file();
  absl::Status check_unchanged() const;

  // Appends the transpose of a matrix in Fortran order to `copy`, and reads that from then on; otherwise does
  // nothing. A null `copy` becomes an unlinked file in the temporary directory. Fails with kCancelled once
  // `should_continue` returns false.
  absl::Status convert_to_c_order(std::shared_ptr<std::FILE>& copy,
                                  const std::function<bool()>& should_continue);

  // Reads the next block of the file that convert_to_c_order transposed, and fails if it has changed. Returns
  // true once no block remains. Other threads may read rows meanwhile.
  absl::StatusOr<bool> compare_next_block();

  // Fills `rows` with little-endian rows from `first_row` on. Requires C order.
  absl::Status read_rows(uint64_t first_row, MutableBytes rows) const;

  // Fills `ids` from `first_index` on, and checks that each is in [0, table_row_count). Without that, they
  // are keys: any value is valid, and a signed one is extended to 64 bits.
  absl::Status read_ids(uint64_t first_index, std::span<int64_t> ids,
                        std::optional<uint64_t> table_row_count) const;

 private:
  TensorReader(std::filesystem::path path, FileHandle file, uint64_t file_identity, TensorLayout layout);

  static absl::StatusOr<TensorReader> open_tensor(const std::filesystem::path& path,
                                                  const TensorSelection& selection,
                                                  std::string_view format_advice);
  absl::Status read_elements(uint64_t first_element, MutableBytes elements) const;
  uint64_t get_rows_per_block() const;
  // Returns a hash of a block of rows of a matrix in Fortran order, and stores them in `rows` unless null.
  absl::StatusOr<uint64_t> read_block(size_t block_index, Buffer* rows) const;
  absl::Status check_block_hash(size_t block_index, uint64_t expected_hash) const;
  absl::Status describe_modification() const;

  std::filesystem::path path_;
  FileHandle file_;
  std::shared_ptr<std::FILE> copy_;
  uint64_t file_identity_;
  TensorLayout layout_;
  std::unique_ptr<TensorReader> original_;  // Reads the file of which copy_ has the transpose.
  std::vector<uint64_t> block_hashes_;
  size_t compared_block_count_ = 0;
};

// Returns "<path>: <action>: <description of errno>".
absl::Status make_file_error(const std::filesystem::path& path, std::string_view action);

}  // namespace batchstore

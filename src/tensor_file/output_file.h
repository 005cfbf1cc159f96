// A file that replaces its destination only when it is complete.
#pragma once

#include "tensor_file/tensor_reader.h"

namespace batchstore {

// Destroying it before commit_file deletes the temporary file.
class OutputFile {
 public:
  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  // Creates a temporary file next to `path`. If `path` exists, it must be a writable regular file, and the
  // new file gets its permissions.
  absl::Status open_file(const std::filesystem::path& path);
  // Fails if the file system has less than `required_bytes` available.
  absl::Status check_free_space(uint64_t required_bytes) const;
  absl::Status append_bytes(Bytes data);
  // Appends the content of `other`, which accepts no further bytes.
  absl::Status append_file(OutputFile& other);
  // Replaces the first bytes. Only commit_file may follow.
  absl::Status overwrite_start(Bytes data);
  // Syncs the file, and renames it to the destination unless the CancellationScope has been cancelled by
  // then.
  absl::Status commit_file();

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileHandle file_;
};

}  // namespace batchstore

// Recognizes file formats by their extensions and signatures.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>

#include "common/types.h"

namespace batchstore {

enum class FileFormat : uint8_t { kNpy, kSafetensors, kRaw };

// Returns the format that the extension .npy or .safetensors names.
std::optional<FileFormat> find_format_by_extension(const std::filesystem::path& path);

// Fails, with advice on the conversion, if `file` has a known format that batchstore does not read. Raw rows
// can start with any bytes, so with `is_raw` the signature alone is no reason to fail.
absl::Status check_input_format(const std::filesystem::path& path, Bytes file, bool is_raw);

// Returns `requested_format`, or else the extension's, or .npy for a path without an extension. Fails if the
// extension would misname the content.
absl::StatusOr<FileFormat> choose_output_format(const std::filesystem::path& path,
                                                std::optional<FileFormat> requested_format);

}  // namespace batchstore

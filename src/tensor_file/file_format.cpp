#include "tensor_file/file_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/errors.h"

namespace batchstore {
namespace {

struct UnsupportedFormat {
  std::string_view signature;  // Empty if the format has none.
  std::array<std::string_view, 6> extensions;
  std::string_view description;
  std::string_view advice = "load it and save the array with numpy.save";
};

constexpr std::string_view kArrowAdvice =
    "import it in Python, with client.import_table(name, paths, id_column=..., row_column=...)";

constexpr UnsupportedFormat kUnsupportedFormats[] = {
    {"PK\3\4",
     {".npz", ".pt", ".pth", ".ckpt", ".zip", ".xlsx"},
     "a zip archive, such as .npz or PyTorch's .pt"},
    {"\x1f\x8b", {".gz", ".tgz"}, "compressed with gzip", "decompress it with gunzip"},
    {"\x28\xb5\x2f\xfd", {".zst"}, "compressed with zstd", "decompress it with unzstd"},
    {"\3757zXZ", {".xz"}, "compressed with xz", "decompress it with unxz"},
    {"BZh", {".bz2"}, "compressed with bzip2", "decompress it with bunzip2"},
    {"\x89HDF", {".h5", ".hdf5"}, "in HDF5 format"},
    {"PAR1", {".parquet"}, "in Parquet format", kArrowAdvice},
    {"ARROW1", {".arrow", ".feather"}, "in Arrow format", kArrowAdvice},
    {"GGUF", {".gguf"}, "in GGUF format"},
    {"version https://git-lfs", {}, "a Git LFS pointer", "download the content with git lfs pull"},
    {"", {".pkl", ".pickle", ".pt", ".pth"}, "a Python pickle"},
    {"", {".csv", ".tsv", ".txt", ".json", ".jsonl"}, "text"},
    {"", {".tar"}, "a tar archive", "extract it"},
};

std::string get_extension(const std::filesystem::path& path) {
  return absl::AsciiStrToLower(path.extension().string());
}

bool has_extension_of(const std::filesystem::path& path, const UnsupportedFormat& format) {
  return path.has_extension() && std::ranges::count(format.extensions, get_extension(path)) != 0;
}

}  // namespace

std::optional<FileFormat> find_format_by_extension(const std::filesystem::path& path) {
  const std::string extension = get_extension(path);
  if (extension == ".npy") return FileFormat::kNpy;
  if (extension == ".safetensors") return FileFormat::kSafetensors;
  return std::nullopt;
}

absl::Status check_input_format(const std::filesystem::path& path, Bytes file, bool is_raw) {
  const std::string_view content(reinterpret_cast<const char*>(file.data()), file.size());
  for (const UnsupportedFormat& format : kUnsupportedFormats) {
    if (!content.starts_with(format.signature)) continue;
    if ((is_raw || format.signature.empty()) && !has_extension_of(path, format)) continue;
    return make_invalid_argument("expected .npy or .safetensors, but the file is {}; {}", format.description,
                                 format.advice);
  }
  return absl::OkStatus();
}

absl::StatusOr<FileFormat> choose_output_format(const std::filesystem::path& path,
                                                std::optional<FileFormat> requested_format) {
  const std::optional<FileFormat> named_format = find_format_by_extension(path);
  if (!requested_format) {
    if (named_format || !path.has_extension()) return named_format.value_or(FileFormat::kNpy);
    return make_invalid_argument(
        "{}: cannot export the format {}; name the file .npy or .safetensors, or pass --raw", path.string(),
        path.extension().string());
  }
  const auto is_named = [&](const UnsupportedFormat& format) { return has_extension_of(path, format); };
  if ((named_format && named_format != requested_format) ||
      std::ranges::any_of(kUnsupportedFormats, is_named)) {
    return make_invalid_argument(
        "{}: the extension {} is not that of the requested format; for --raw, use .bin", path.string(),
        path.extension().string());
  }
  return *requested_format;
}

}  // namespace batchstore

#include "io/secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/check.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr size_t kDigitCount = 2 * sizeof(Secret);
constexpr size_t kMaxFileBytes = 1024;

void initialize_sodium() {
  static const bool is_initialized = sodium_init() >= 0;
  BATCHSTORE_CHECK(is_initialized);
}

absl::Status make_file_error(std::string_view action, const std::filesystem::path& path) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} secret file {}", action, path.string()));
}

bool sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory.is_open() && fsync(directory.get()) == 0;
}

}  // namespace

bool Secret::operator==(const Secret& other) const {
  return crypto_verify_32(bytes.data(), other.bytes.data()) == 0;
}

Secret generate_node_secret() {
  initialize_sodium();
  Secret secret;
  randombytes_buf(secret.bytes.data(), secret.bytes.size());
  return secret;
}

Secret compute_hmac(const Secret& key, Bytes message) {
  initialize_sodium();
  Secret result;
  crypto_auth_hmacsha256(result.bytes.data(), reinterpret_cast<const uint8_t*>(message.data()),
                         message.size(), key.bytes.data());
  return result;
}

Secret derive_client_secret(const Secret& node_secret) {
  constexpr std::string_view kLabel = "batchstore client secret";
  return compute_hmac(node_secret, std::as_bytes(std::span(kLabel)));
}

absl::Status write_secret_file(const std::filesystem::path& path, const Secret& secret) {
  const std::string text =
      absl::BytesToHexString(std::string(secret.bytes.begin(), secret.bytes.end())) + "\n";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("create", path);
  errno = ENOSPC;  // The cause of a short write.
  if (write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0 &&
      sync_parent_directory(path)) {
    return absl::OkStatus();
  }
  absl::Status status = make_file_error("write", path);
  unlink(path.c_str());
  return status;
}

absl::StatusOr<Secret> read_secret_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_file_error("open", path);
  std::array<char, kMaxFileBytes + 1> text{};
  const ssize_t size = read(file.get(), text.data(), text.size());
  if (size < 0) return make_file_error("read", path);
  const absl::string_view digits = absl::StripAsciiWhitespace({text.data(), static_cast<size_t>(size)});
  if (size == std::ssize(text) || digits.size() != kDigitCount ||
      !std::all_of(digits.begin(), digits.end(), absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(
        fmt::format("secret file {} must hold exactly {} hexadecimal digits", path.string(), kDigitCount));
  }
  Secret secret;
  std::memcpy(secret.bytes.data(), absl::HexStringToBytes(digits).data(), secret.bytes.size());
  return secret;
}

}  // namespace batchstore

#include "io/credential.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sodium.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/errors.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr size_t kDigitCount = 2 * sizeof(Secret);
constexpr size_t kMaxSecretFileBytes = 1024;
constexpr const char* kCredentialFormat = "batchstore-1";

Secret derive_secret(const Secret& node_secret, std::string_view purpose) {
  const std::string label = fmt::format("batchstore {} secret", purpose);
  return compute_hmac(node_secret, std::as_bytes(std::span(label)));
}

std::string format_digits(const Secret& secret) {
  return absl::BytesToHexString(std::string(secret.bytes.begin(), secret.bytes.end()));
}

std::optional<Secret> parse_digits(const std::string& digits) {
  if (digits.size() != kDigitCount || !std::ranges::all_of(digits, absl::ascii_isxdigit)) return std::nullopt;
  Secret secret;
  std::memcpy(secret.bytes.data(), absl::HexStringToBytes(digits).data(), secret.bytes.size());
  return secret;
}

// Bare digits are a secret of `default_role`.
std::optional<Credential> parse_credential(absl::string_view text, Role default_role) {
  const std::vector<std::string> fields = absl::StrSplit(text, ':');
  if (const auto secret = parse_digits(fields[0]); secret && fields.size() == 1) {
    return Credential{default_role, *secret};
  }
  if (fields.size() != 4 || fields[0] != kCredentialFormat) return std::nullopt;
  const std::optional<Secret> secret = parse_digits(fields[2]);
  const std::optional<Secret> public_key = parse_digits(fields[3]);
  for (const Role role : kClientRoles) {
    if (secret && public_key && fields[1] == get_role_name(role))
      return Credential{role, *secret, public_key};
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<Credential>> read_secret_file(const std::filesystem::path& path,
                                                         Role default_role) {
  const std::string read_error = "cannot read secret file " + path.string();
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::array<char, kMaxSecretFileBytes + 1> text{};
  const ssize_t size = file.is_open() ? read(file.get(), text.data(), text.size()) : -1;
  if (size < 0) return absl::ErrnoToStatus(errno, read_error);
  absl::Status format_error =
      make_invalid_argument("secret file {} must hold {} hexadecimal digits or {}:ROLE:SECRET:PUBLIC_KEY",
                            path.string(), kDigitCount, kCredentialFormat);
  std::vector<Credential> credentials;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(text.data(), static_cast<size_t>(size)), absl::ByAnyChar(" \t\r\n"),
                      absl::SkipEmpty())) {
    const std::optional<Credential> credential = parse_credential(word, default_role);
    if (!credential) return format_error;
    if (default_role == Role::kNode && credential->role != Role::kNode) {
      return make_invalid_argument("secret file {} holds the {} secret instead of the node secret",
                                   path.string(), get_role_name(credential->role));
    }
    credentials.push_back(*credential);
  }
  const bool has_valid_count = default_role == Role::kNode ? !credentials.empty() : credentials.size() == 1;
  if (!has_valid_count || size == std::ssize(text)) return format_error;
  return credentials;
}

}  // namespace

KeyPair KeyPair::derive_from_seed(const Secret& seed) {
  KeyPair pair;
  crypto_kx_seed_keypair(pair.public_key.bytes.data(), pair.private_key.bytes.data(), seed.bytes.data());
  return pair;
}

KeyPair derive_node_key_pair(const Secret& node_secret) {
  return KeyPair::derive_from_seed(derive_secret(node_secret, "key pair"));
}

Credential derive_client_credential(const Secret& node_secret, Role role) {
  return {role, derive_secret(node_secret, role == Role::kAdministrator ? "client" : get_role_name(role)),
          derive_node_key_pair(node_secret).public_key};
}

std::string format_credentials(std::span<const Credential> credentials) {
  std::string text;
  for (const Credential& credential : credentials) {
    text += credential.node_public_key
                ? fmt::format("{}:{}:{}:{}\n", kCredentialFormat, get_role_name(credential.role),
                              format_digits(credential.secret), format_digits(*credential.node_public_key))
                : format_digits(credential.secret) + "\n";
  }
  return text;
}

absl::StatusOr<std::vector<Credential>> read_node_secret_file(const std::filesystem::path& path) {
  return read_secret_file(path, Role::kNode);
}

absl::StatusOr<std::vector<Credential>> read_client_secret_file(const std::filesystem::path& path) {
  return read_secret_file(path, Role::kAdministrator);
}

}  // namespace batchstore

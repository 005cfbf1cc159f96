// The credentials of a cluster's roles, and the text of their files. See docs/security.md.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "io/network.h"
#include "io/secret.h"

namespace batchstore {

inline constexpr std::array kClientRoles{Role::kReader, Role::kWriter, Role::kAdministrator};

// X25519.
struct KeyPair {
  static KeyPair derive_from_seed(const Secret& seed);

  Secret public_key;
  Secret private_key;
};

struct Credential {
  Role role = Role::kNode;
  Secret secret;
  // Tells the nodes from the other holders of a client's secret. Files of release 0.3 lack it.
  std::optional<Secret> node_public_key;

  bool operator==(const Credential&) const = default;
};

// Both are one-way: the result reveals nothing about `node_secret`, or about another role's credential.
KeyPair derive_node_key_pair(const Secret& node_secret);
Credential derive_client_credential(const Secret& node_secret, Role role);

// Returns the content of a secret file, with one line per credential.
std::string format_credentials(std::span<const Credential> credentials);

// Returns at least one credential, all of one role. Ignores whitespace, CRLF included, around them.
absl::StatusOr<std::vector<Credential>> read_node_secret_file(const std::filesystem::path& path);
absl::StatusOr<std::vector<Credential>> read_client_secret_file(const std::filesystem::path& path);

}  // namespace batchstore

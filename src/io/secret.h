// The cluster's two shared secrets and their files. See docs/security.md.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <filesystem>

#include "common/types.h"

namespace batchstore {

struct Secret {
  std::array<uint8_t, 32> bytes{};
  bool operator==(const Secret& other) const;  // Takes constant time.
};

// Draws a secret from the operating system's random number generator.
Secret generate_node_secret();

// Returns the HMAC-SHA-256 of `message` under `key`.
Secret compute_hmac(const Secret& key, Bytes message);

// One-way: the result reveals nothing about `node_secret`.
Secret derive_client_secret(const Secret& node_secret);

// Durably creates `path` with mode 0600, holding 64 hexadecimal digits and a newline. Returns AlreadyExists
// instead of replacing a file.
absl::Status write_secret_file(const std::filesystem::path& path, const Secret& secret);

// Ignores whitespace, CRLF included, around the digits.
absl::StatusOr<Secret> read_secret_file(const std::filesystem::path& path);

}  // namespace batchstore

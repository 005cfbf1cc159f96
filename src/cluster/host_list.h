// The operator's list of machines. See docs/operations.md.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

namespace batchstore {

struct Host {
  std::string name;  // A DNS name or an IP address.
  uint32_t server_count = 0;
  std::string rack;  // Empty on all hosts or on none.
  bool operator==(const Host&) const = default;
};

// A host whose line gives no count gets `default_server_count`.
absl::StatusOr<std::vector<Host>> parse_host_list(std::string_view text, uint32_t default_server_count);

uint32_t count_servers(const std::vector<Host>& hosts);

}  // namespace batchstore

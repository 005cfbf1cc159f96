// The operator's list of machines. See docs/deployment.md.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace batchstore {

struct Host {
  std::string name;  // A DNS name or an IP address.
  uint32_t server_count = 0;
  std::string rack;  // Empty on all hosts or on none.
  std::string zone;  // Likewise.
  bool operator==(const Host&) const = default;
};

struct HostList {
  std::vector<Host> hosts;
  std::vector<std::string> warnings;  // One for each line or column that was ignored.
};

// A host whose line gives no count gets `default_server_count`, or 1 if no line gives a count.
absl::StatusOr<HostList> parse_host_list(std::string_view text, std::optional<uint32_t> default_server_count);

// Returns the one spelling of a host that the plan uses: lower case, and for IPv6 the shortest form.
std::string normalize_host(std::string host);

uint32_t count_servers(const std::vector<Host>& hosts);

}  // namespace batchstore

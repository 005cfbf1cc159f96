#include "config/earlier_defaults.h"

#include <algorithm>

namespace batchstore {
namespace {

// Each release lists its differences from the previous one.
constexpr std::string_view kEarlierDefaults = R"(
[[timing]]  # 0.3
heartbeat_interval_ms = 50
eviction_timeout_ms = 250
lease_duration_ms = 400
delta_retention_ms = 1000
replacement_delay_ms = 60000
scrub_period_ms = 604800000

[[timing]]  # 0.4
lag_timeout_ms = 100
eviction_timeout_ms = 2000

[[limits]]  # 0.3
token_burst = 16
queued_reads = 4096
queued_write_bytes = 16777216
retained_delta_bytes = 33554432
remembered_writes = 65536
unstable_commits = 65536
remembered_changes = 65536
checkpoint_log_bytes = 16777216
symbol_cache_bytes = 33554432
datagram_bytes = 65535

[[limits]]  # 0.4
skipped_holder_percent = 50
hot_copy_bytes = 16777216
)";

bool erase_defaults(const toml::table& defaults, toml::table& table) {
  const auto has_key = [&](const auto& entry) { return table.contains(entry.first); };
  if (table.size() != defaults.size() || !std::all_of(defaults.begin(), defaults.end(), has_key))
    return false;
  for (const auto& [key, value] : defaults) {
    if (table[key].value_exact<int64_t>() == value.value_exact<int64_t>()) table.erase(key);
  }
  return true;
}

}  // namespace

void erase_earlier_defaults(toml::table& file) {
  for (const toml::table tables = toml::parse(kEarlierDefaults); const auto& [name, releases] : tables) {
    toml::table* table = file[name].as_table();
    if (table == nullptr) continue;
    toml::table defaults;
    for (const toml::node& differences : *releases.as_array()) {
      for (const auto& [key, value] : *differences.as_table()) defaults.insert_or_assign(key, value);
      if (erase_defaults(defaults, *table)) break;
    }
  }
}

}  // namespace batchstore

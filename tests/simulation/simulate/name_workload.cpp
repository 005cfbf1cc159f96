#include "simulation/simulate/name_workload.h"

#include <spdlog/spdlog.h>

#include "protocol/row_values.h"

namespace batchstore::simulation {
namespace {

constexpr TableOptions kTableOptions{.row_count = 64, .dimension = 1};

}  // namespace

struct NameWorkload::Lookup {
  struct Part {
    client::TableBinding* binding = nullptr;
    std::shared_ptr<const TableSpec> spec;
    int64_t id = 0;
    Buffer row = Buffer(get_row_bytes(kTableOptions));
  };

  ClientNode& client;
  Duration timeout;
  StatusCallback on_complete;
  uint32_t min_version = 0;
  std::vector<Part> parts;
  size_t open_count = 0;
  Status status;
};

void NameWorkload::start_publisher_step(ClientNode& client, Duration timeout, StatusCallback on_complete) {
  if (publication_.renames.size() < kNameCount) {
    auto on_table = [this, on_complete = std::move(on_complete)](const Result<TableSpec>& table) mutable {
      if (table.ok()) {
        versions_[table->get_origin_id()] = next_version_;
        publication_.renames.push_back({*table, kNamePrefix + std::to_string(publication_.renames.size())});
      }
      on_complete(table.get_status());
    };
    return client.start_creation(fmt::format("{}.{}", kNamePrefix, staging_name_count_++), kTableOptions,
                                 timeout, std::move(on_table),
                                 cluster_.config.get_pool(cluster_.draw_active_pool()).pool_name);
  }
  spdlog::info("publishing version {}", next_version_);
  client.start_command(
      publication_, timeout,
      [this, on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
        if (catalog.ok()) acknowledged_version_ = next_version_;
        for (size_t index = bindings_.size(); catalog.ok() && index < kNameCount; ++index)
          bindings_.emplace_back(
              *std::ranges::find(catalog->tables, publication_.renames[index].new_name, &TableSpec::name),
              nullptr, true);
        // After an unknown outcome, the publisher repeats the call or goes on to the next
        // version.
        if (catalog.ok() || random_.draw_boolean(0.5)) {
          ++next_version_;
          publication_.renames.clear();
        }
        on_complete(catalog.get_status());
      });
}

void NameWorkload::start_reader_step(ClientNode& client, Duration timeout, StatusCallback on_complete) {
  if (bindings_.empty()) return on_complete({});
  const auto lookup =
      std::make_shared<Lookup>(Lookup{client, timeout, std::move(on_complete), acknowledged_version_});
  const size_t omitted_index = random_.draw_index(2 * kNameCount);
  GenerationRange generations;
  for (size_t index = 0; index < kNameCount; ++index) {
    if (index == omitted_index) continue;
    lookup->parts.push_back({&bindings_[index], bindings_[index].resolve_name(generations),
                             static_cast<int64_t>(random_.draw_index(kTableOptions.row_count))});
  }
  if (generations.is_empty()) return refresh_bindings(lookup);
  lookup->open_count = lookup->parts.size();
  const Duration deadline = client.get_process()->get_runtime().get_time() + timeout;
  for (Lookup::Part& part : lookup->parts) {
    const TableRows rows{part.spec.get(), {&part.id, 1}, part.row};
    client.get_core().get_rows({&rows, 1}, {}, deadline, [this, lookup](const Status& status) {
      if (!status.ok()) lookup->status = status;
      if (--lookup->open_count == 0) finish_lookup(lookup);
    });
  }
}

void NameWorkload::refresh_bindings(const std::shared_ptr<Lookup>& lookup) {
  lookup->client.start_command(ListTables{}, lookup->timeout, [this, lookup](const Result<Catalog>& catalog) {
    for (const Lookup::Part& part : lookup->parts) {
      const Status status = catalog.ok() ? part.binding->update_entry(catalog->tables, part.spec) : Status{};
      if (!status.ok()) cluster_.monitor.report_violation("a published name is missing: " + status.message);
    }
    lookup->on_complete(catalog.get_status());
  });
}

void NameWorkload::finish_lookup(const std::shared_ptr<Lookup>& lookup) {
  if (lookup->status.code == ErrorCode::kNotFound) return refresh_bindings(lookup);
  const uint32_t first_version = versions_.at(lookup->parts.front().spec->get_origin_id());
  const uint32_t last_version = versions_.at(lookup->parts.back().spec->get_origin_id());
  if (lookup->status.ok() && (first_version != last_version || first_version < lookup->min_version)) {
    cluster_.monitor.report_violation(
        fmt::format("a lookup by names read the versions {} and {} after version {} was acknowledged",
                    first_version, last_version, lookup->min_version));
  }
  lookup->on_complete(lookup->status);
}

}  // namespace batchstore::simulation

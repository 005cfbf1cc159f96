#include "simulation/simulate/state_workload.h"

#include <fmt/core.h>

#include "protocol/row_update.h"
#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {
namespace {

constexpr float kKeptElement = -1;  // What a put sends in the parts that it keeps.

}  // namespace

bool StateWorkload::create_tables(ClientNode& client) {
  const auto run_command = [&](const CatalogCommand& command, TableSpec& created) {
    const auto catalog = cluster_.run_call<Result<Catalog>>(
        [&](auto on_complete) { client.start_command(command, kRecoveryTimeout, std::move(on_complete)); },
        2 * kRecoveryTimeout);
    if (catalog.ok()) {
      created = std::ranges::max(catalog->tables, {}, &TableSpec::id);
    } else {
      cluster_.monitor.report_violation("a state's creation failed: " + catalog.get_status().message);
    }
    return catalog.ok();
  };
  const TableOptions options{.row_count = 12, .dimension = random_.draw_element({1U, 3U, 16U})};
  for (size_t index = 0; index < rows_.size(); ++index)
    rows_[index].id = static_cast<int64_t>(4 * index + random_.draw_index(4));
  return run_command(CreateTable{"trained", options, 0,
                                 cluster_.config.get_pool(cluster_.draw_active_pool()).pool_name},
                     parent_) &&
         run_command(CreateOptimizerState{parent_, OptimizerKind::kAdam}, state_);
}

CallId StateWorkload::start_call(ClientNode& client, Duration timeout, StatusCallback on_complete) {
  if (may_migrate_ && random_.draw_boolean(0.05)) {
    for (TableSpec* table : {&parent_, &state_}) adopt_migration(cluster_.get_catalog(), *table);
  }
  Row& row = rows_[random_.draw_index(rows_.size())];
  return random_.draw_boolean(0.5) ? start_put(client, row, timeout, std::move(on_complete))
                                   : start_read(client, row, timeout, std::move(on_complete));
}

CallId StateWorkload::start_read(ClientNode& client, Row& row, Duration timeout, StatusCallback on_complete) {
  auto read = std::make_shared<Read>(row.newest_version, 0, std::vector<float>(state_.options.dimension));
  const Duration deadline = client.get_process()->get_runtime().get_time() + timeout;
  const auto attempt = [&client, &row, read, deadline](std::span<const TableSpec> tables,
                                                       StatusCallback on_result) {
    return client.get_core().get_rows(tables[0], {&row.id, 1},
                                      std::as_writable_bytes(std::span(read->elements)), {&read->version, 1},
                                      deadline, std::move(on_result));
  };
  return client.start_attempts(
      {state_}, may_migrate_, deadline, attempt,
      [&row, read, on_complete = std::move(on_complete)](const Status& status) mutable {
        if (status.ok()) {
          row.newest_version = std::max<Version>(row.newest_version, read->version);
          row.reads.push_back(*read);
        }
        on_complete(status);
      });
}

CallId StateWorkload::start_put(ClientNode& client, Row& row, Duration timeout, StatusCallback on_complete) {
  const Write write = row.writes.emplace_back(Write{static_cast<uint8_t>(random_.draw_index(0b111))});
  const size_t number = row.writes.size();
  auto elements = std::make_shared<std::vector<float>>();
  for (size_t index = 0; index < state_.options.dimension; ++index)
    elements->push_back(keeps_element(write, index) ? kKeptElement : static_cast<float>(number));
  auto version = std::make_shared<uint64_t>(0);
  const Duration deadline = client.get_process()->get_runtime().get_time() + timeout;
  const auto attempt = [=, &client, &row](std::span<const TableSpec> tables, StatusCallback on_result) {
    return client.get_core().update_rows(
        tables[0], make_state_replacement(OptimizerKind::kAdam, tables[1].id, write.kept_parts), {&row.id, 1},
        std::as_bytes(std::span(*elements)), {version.get(), 1}, deadline, std::move(on_result));
  };
  return client.start_attempts(
      {parent_, state_}, may_migrate_, deadline, attempt,
      [this, &row, number, elements, version,
       on_complete = std::move(on_complete)](const Status& status) mutable {
        if (status.code == ErrorCode::kInvalidArgument || status.code == ErrorCode::kNotFound ||
            status.code == ErrorCode::kNonFinite) {
          cluster_.monitor.report_violation("a put of a state failed: " + status.message);
        }
        row.writes[number - 1].version = *version;
        row.writes[number - 1].is_rejected = *version == 0 && status.code != ErrorCode::kOutcomeUnknown;
        row.newest_version = std::max<Version>(row.newest_version, *version);
        on_complete(status);
      });
}

bool StateWorkload::keeps_element(const Write& write, size_t index) const {
  return ((write.kept_parts >> (index / parent_.options.dimension)) & 1U) != 0;
}

// It must come from the last acknowledged put of its part up to the read's version, or from a put of that
// part with an unknown outcome. The elements of one part are equal.
bool StateWorkload::is_valid_element(const Row& row, const Read& read, size_t index) const {
  const float element = read.elements[index];
  if (element != read.elements[index - index % parent_.options.dimension]) return false;
  size_t expected_number = 0;
  Version expected_version = 0;
  for (size_t number = 1; number <= row.writes.size(); ++number) {
    const Write& write = row.writes[number - 1];
    if (write.is_rejected || keeps_element(write, index)) continue;
    if (write.version == 0 && element == static_cast<float>(number)) return true;
    if (write.version > expected_version && write.version <= read.version) {
      expected_number = number;
      expected_version = write.version;
    }
  }
  return element == static_cast<float>(expected_number);
}

bool StateWorkload::check_rows(ClientNode& client) {
  for (Row& row : rows_) {
    const auto status = cluster_.run_call<Status>(
        [&](auto on_complete) { start_read(client, row, kRecoveryTimeout, std::move(on_complete)); },
        2 * kRecoveryTimeout);
    if (!status.ok()) cluster_.monitor.report_violation("a state's read failed: " + status.message);
    for (const Read& read : row.reads) {
      for (size_t index = 0; index < read.elements.size(); ++index) {
        if (read.version >= read.min_version && is_valid_element(row, read, index)) continue;
        cluster_.monitor.report_violation(fmt::format(
            "state row {} had {} in element {} at version {:#x}, after a call had returned version {:#x}",
            row.id, read.elements[index], index, read.version, read.min_version));
        return false;
      }
    }
  }
  return !cluster_.monitor.get_violation();
}

}  // namespace batchstore::simulation

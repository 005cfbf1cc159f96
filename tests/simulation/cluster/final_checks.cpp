#include "simulation/cluster/final_checks.h"

#include <fmt/core.h>

#include <set>

#include "common/check.h"
#include "config/cluster_layout.h"
#include "placement/placement.h"
#include "protocol/read_messages.h"
#include "protocol/row_record.h"

namespace batchstore::simulation {
namespace {

std::set<StripeId> list_used_stripes(const RecordedTable& table, const Placement& placement) {
  std::set<StripeId> stripes;
  for (const auto& [id, row] : table.rows) stripes.insert(placement.locate_row(id).stripe);
  for (uint64_t id = 0; table.spec.is_imported_row(id); ++id) stripes.insert(placement.locate_row(id).stripe);
  if (table.spec.count_imported_rows() != table.spec.options.row_count) return stripes;
  for (StripeId stripe = 0; stripe < placement.get_stripe_count(); ++stripe) stripes.insert(stripe);
  return stripes;
}

// Returns the rows that can differ from zeros.
std::vector<int64_t> list_used_rows(const RecordedTable& table) {
  std::vector<int64_t> ids;
  for (int64_t id = 0; table.spec.is_imported_row(id); ++id) ids.push_back(id);
  for (const auto& [id, row] : table.rows) {
    if (!table.spec.is_imported_row(id)) ids.push_back(id);
  }
  return ids;
}

// Reads the symbols of one table with ReadRequests, and compares them with the encoding of the newest reads.
class SymbolAudit {
 public:
  SymbolAudit(SimulatedCluster& cluster, const RecordedTable& table)
      : cluster_(cluster),
        table_(table),
        layout_(make_pool_layout(cluster.config, table.spec.pool).value()),
        placement_(table.spec, layout_->get_parameters()) {
    for (const StripeId stripe : list_used_stripes(table, placement_)) {
      for (Position position = 0; position < layout_->get_parameters().position_count; ++position) {
        if (get_slots(stripe, position).empty()) continue;
        unverified_.emplace(unverified_.size(), std::pair(stripe, position));
      }
    }
  }

  bool verify_symbols() {
    MessageClient reader(cluster_.world);
    reader.on_reply = [this](Bytes frame) {
      BATCHSTORE_CHECK(dispatch_message<SymbolReply>(frame, [&](auto& reply) { compare_symbol(reply); }));
    };
    // A refusal is retried: a corrupt symbol is repaired once a read finds it, and a round may be taken.
    Duration next_request_time{};
    const bool is_verified = cluster_.wait_until_clear(
        [&]() -> std::optional<std::string> {
          if (unverified_.empty()) return std::nullopt;
          if (cluster_.world.events.get_time() >= next_request_time) {
            send_requests(reader);
            next_request_time = cluster_.world.events.get_time() + std::chrono::milliseconds(50);
          }
          return describe_symbol(unverified_.begin()->second) + " is not readable";
        },
        kRecoveryTimeout);
    // A server that restarted before these rounds would not learn of them from the leader.
    cluster_.world.events.run_for((kMaxRequestReads + 2) * round_duration_);
    return is_verified;
  }

 private:
  using SymbolAddress = std::pair<StripeId, Position>;
  static constexpr int kMaxRequestReads = 16;

  SlotSet get_slots(StripeId stripe, Position position) const {
    return layout_->get_symbol_slots(placement_.get_pattern(stripe), position);
  }

  std::string describe_symbol(SymbolAddress address) const {
    return fmt::format("the symbol of table {}, stripe {} at position {}", table_.spec.id, address.first,
                       address.second);
  }

  // The leader does not grant these rounds, so they are taken from the near future.
  void send_requests(MessageClient& reader) {
    for (GroupId group = 0; group < cluster_.config.group_count; ++group) {
      CoordinatorNode* leader = cluster_.find_leader(group);
      if (leader == nullptr) continue;
      const GroupView view = cluster_.get_view(group);
      const Duration now = leader->get_process()->get_runtime().get_time();
      const Round round = round_duration_ == Duration{} ? Round{} : static_cast<Round>(now / round_duration_);
      std::map<Position, std::vector<ReadItem>> items;
      for (const auto& [tag, address] : unverified_) {
        if (placement_.get_group(address.first) != group) continue;
        // A read that still waits for its token is not repeated.
        if (const auto sent = sent_rounds_.find(tag); sent != sent_rounds_.end() && round - sent->second < 32)
          continue;
        std::vector<ReadItem>& batch = items[address.second];
        if (batch.size() == kMaxRequestReads) continue;
        batch.push_back({tag, address.first, round + 1 + batch.size()});
        if (round != 0) sent_rounds_[tag] = round;
      }
      for (auto& [position, batch] : items) {
        // Snapshot 0 applies no retained delta, so the reply is the stored symbol.
        reader.send(cluster_.config.servers[view.members[position].server].address,
                    ReadRequest{.table = table_.spec.id,
                                .position = position,
                                .with_versions = true,
                                .term = view.term,
                                .items = std::move(batch)});
      }
    }
  }

  Buffer encode_symbol(SymbolAddress address) const {
    const size_t row_bytes = get_row_bytes(table_.spec.options);
    Buffer symbol(get_symbol_bytes(row_bytes, layout_->get_parameters().slot_count));
    for (const Slot slot : get_slots(address.first, address.second)) {
      const std::optional<uint64_t> id = placement_.find_row(address.first, slot);
      const auto row = id ? table_.rows.find(static_cast<int64_t>(*id)) : table_.rows.end();
      if (row == table_.rows.end() || row->second.newest_read_version == 0) continue;
      const Version version = row->second.newest_read_version;
      Buffer record = row->second.newest_content;
      record.resize(get_record_bytes(row_bytes));
      write_trailer(record,
                    make_trailer(table_.spec.get_hash_id(), *id, version, row->second.newest_content));
      xor_bytes(MutableBytes(symbol).first(record.size()), record);
      std::memcpy(&symbol[record.size() + slot * sizeof version], &version, sizeof version);
    }
    return symbol;
  }

  void compare_symbol(const SymbolReply& reply) {
    sent_rounds_.erase(reply.tag);
    if (reply.code != ReplyCode::kOk) return;
    const auto entry = unverified_.extract(reply.tag);
    if (entry.empty() || std::ranges::equal(reply.symbol, encode_symbol(entry.mapped()))) return;
    cluster_.monitor.report_violation(describe_symbol(entry.mapped()) + " is not the encoding of its rows");
  }

  SimulatedCluster& cluster_;
  const RecordedTable& table_;
  Duration round_duration_ = compute_round_duration(cluster_.config.get_read_budget(table_.spec.pool));
  std::shared_ptr<const Layout> layout_;
  Placement placement_;
  std::map<uint64_t, SymbolAddress> unverified_;  // By tag.
  std::map<uint64_t, Round> sent_rounds_;         // By tag, until the reply.
};

void read_used_rows(SimulatedCluster& cluster, ClientNode& client, RecordedTable& table) {
  const auto status = cluster.run_call<Status>(
      [&](auto on_complete) {
        client.start_read(table, list_used_rows(table), kRecoveryTimeout, std::move(on_complete));
      },
      2 * kRecoveryTimeout);
  if (!status.ok()) cluster.monitor.report_violation("a read failed without faults: " + status.message);
}

}  // namespace

bool check_histories(SimulatedCluster& cluster) {
  for (const RecordedTable& table : cluster.tables) {
    const absl::Status status = table.check_histories();
    if (!status.ok()) cluster.monitor.report_violation(std::string(status.message()));
  }
  return !cluster.monitor.get_violation();
}

bool check_all_rows(SimulatedCluster& cluster, ClientNode& client) {
  for (RecordedTable& table : cluster.tables) {
    if (table.may_migrate) adopt_migration(cluster.get_catalog(), table.spec);
    if (!table.may_be_dropped) read_used_rows(cluster, client, table);
  }
  return check_histories(cluster);
}

bool check_stored_symbols(SimulatedCluster& cluster, ClientNode& client) {
  return cluster.wait_until_quiescent(kRecoveryTimeout) && check_all_rows(cluster, client) &&
         std::ranges::all_of(cluster.tables, [&](const RecordedTable& table) {
           return table.may_be_dropped || SymbolAudit(cluster, table).verify_symbols();
         });
}

bool check_snapshot_symbols(SimulatedCluster& cluster, ClientNode& client, RecordedTable& snapshot) {
  read_used_rows(cluster, client, snapshot);
  return SymbolAudit(cluster, snapshot).verify_symbols() && cluster.wait_until_quiescent(kRecoveryTimeout);
}

}  // namespace batchstore::simulation

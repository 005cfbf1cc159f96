#include "simulation/simulate/keyed_workload.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "client/migration/resumable_write.h"
#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {
namespace {

constexpr uint32_t kKeyedDimension = 16;  // A page has 10 entries.
constexpr size_t kKeyedRowBytes = kKeyedDimension * sizeof(float);
constexpr OptimizerKind kKeyedOptimizer = OptimizerKind::kRowWiseAdagrad;  // Its state is one element.
constexpr size_t kMaxUnreadWrites = 5;
constexpr uint32_t kMaxSnapshotSteps = 5;
constexpr uint32_t kMaxExpiryCount = 4;  // Of the final check.

}  // namespace

struct KeyedWorkload::KeyCall {
  history::KeyOperation& get_operation(size_t index) {
    return keys[index]->operations[operation_indexes[index]];
  }
  MutableBytes get_value(size_t index) {
    return MutableBytes(values).subspan(index * value_bytes, value_bytes);
  }

  std::vector<Key*> keys;
  size_t value_bytes = 0;
  Buffer values = Buffer(keys.size() * value_bytes);
  std::vector<uint64_t> versions = std::vector<uint64_t>(keys.size());
  std::vector<int64_t> ids;
  std::vector<size_t> operation_indexes;
};

void KeyedWorkload::run_step(std::string_view name, absl::FunctionRef<void(StatusCallback)> start) {
  if (cluster_.monitor.get_violation()) return;
  auto status = cluster_.run_call<Status>(start, 2 * kRecoveryTimeout);
  // See Workload::check_writes_succeed.
  if (status.code == ErrorCode::kOutcomeUnknown || status.code == ErrorCode::kDiskFull) {
    cluster_.world.events.run_for(std::chrono::seconds(2));
    status = cluster_.run_call<Status>(start, 2 * kRecoveryTimeout);
  }
  if (!status.ok())
    cluster_.monitor.report_violation(
        fmt::format("{} of keys failed without faults: {}", name, status.message));
}

bool KeyedWorkload::create_tables(ClientNode& client) {
  for (uint64_t count = random_.draw_element({3, 14, 24}); count > 0; --count) {
    const uint64_t key = mix_bits(random_.draw_index(1U << 20U) << 8U | count);
    keys_.push_back({static_cast<int64_t>(key), history::RowCodec(key, kKeyedDimension, true)});
  }
  const TableOptions options{.row_count = 1, .dimension = kKeyedDimension, .key_type = KeyType::kUint64};
  const std::string pool = cluster_.config.get_pool(cluster_.draw_active_pool()).pool_name;
  const auto add_table = [&](const CatalogCommand& command, TableSpec& created) {
    run_step("a creation", [&](StatusCallback on_complete) {
      client.start_command(
          command, kRecoveryTimeout,
          [&created, on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
            if (catalog.ok()) created = std::ranges::max(catalog->tables, {}, &TableSpec::id);
            on_complete(catalog.get_status());
          });
    });
  };
  add_table(CreateTable{"keyed", options, 0, pool}, table_);
  add_table(CreateOptimizerState{table_, kKeyedOptimizer}, state_);
  return !cluster_.monitor.get_violation();
}

void KeyedWorkload::adopt_entries() {
  const Catalog catalog = cluster_.get_catalog();
  for (TableSpec* table : {&table_, &state_}) {
    if (const TableSpec* entry = find_current_entry(catalog.tables, table->get_origin_id())) *table = *entry;
  }
}

std::vector<KeyedWorkload::Key*> KeyedWorkload::draw_keys() {
  std::vector<Key*> keys;
  for (int count = random_.draw_element({1, 1, 2, 6}); count > 0; --count) {
    Key* const key = &keys_[random_.draw_index(random_.draw_boolean(0.5) ? 2 : keys_.size())];
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  return keys;
}

CallId KeyedWorkload::start_call(ClientNode& client, Duration timeout, bool must_reads_succeed,
                                 StatusCallback on_complete) {
  if (random_.draw_boolean(0.2)) adopt_entries();  // Also while only some groups have restored the table.
  if (!may_migrate_ && snapshot_step_count_ < kMaxSnapshotSteps && random_.draw_boolean(0.005)) {
    start_snapshot_step(client, timeout, std::move(on_complete));
    return 0;
  }
  const std::vector<Key*> keys = draw_keys();
  Kind kind = random_.draw_element({Kind::kRead, Kind::kRead, Kind::kRead, Kind::kReadState, Kind::kPut,
                                    Kind::kAdd, Kind::kAdd, Kind::kPutState, Kind::kDelete, Kind::kDelete});
  for (const Key* key : keys) {
    if (kind == Kind::kAdd && key->add_count == key->codec.get_add_limit()) kind = Kind::kPut;
    if (key->unread_write_count >= kMaxUnreadWrites) kind = Kind::kRead;
  }
  if (kind != Kind::kRead && kind != Kind::kReadState) {
    const Duration max_age = random_.draw_log_duration(std::chrono::milliseconds(1), std::chrono::seconds(1));
    const int64_t deletion_time = random_.draw_boolean(0.7) ? kAnyTime : (get_time() - max_age).count();
    return start_write(client, kind, keys, kind == Kind::kDelete ? deletion_time : get_time().count(),
                       timeout, std::move(on_complete));
  }
  return start_read(
      client, kind, keys, timeout,
      [this, must_reads_succeed, on_complete = std::move(on_complete)](const Status& status) mutable {
        // A lookup waits for a restore that an etcd failure has interrupted.
        if (!status.ok() && must_reads_succeed && snapshot_step_count_ < 2)
          cluster_.monitor.report_violation("a read of keys failed: " + status.message);
        on_complete(status);
      });
}

std::shared_ptr<KeyedWorkload::KeyCall> KeyedWorkload::record_call(Kind kind, const std::vector<Key*>& keys) {
  const bool is_state = kind == Kind::kReadState || kind == Kind::kPutState;
  const size_t row_bytes = kind == Kind::kDelete ? 0 : kKeyedRowBytes;
  auto call = std::make_shared<KeyCall>(keys, is_state ? sizeof(float) : row_bytes);
  for (Key* key : keys) {
    call->ids.push_back(key->key);
    call->operation_indexes.push_back(key->operations.size());
    key->operations.push_back({.kind = kind, .start = get_time()});
  }
  return call;
}

CallId KeyedWorkload::start_read(ClientNode& client, Kind kind, const std::vector<Key*>& keys,
                                 Duration timeout, StatusCallback on_complete) {
  const std::shared_ptr<KeyCall> call = record_call(kind, keys);
  const Duration deadline = client.get_process()->get_runtime().get_time() + timeout;
  const auto attempt = [=, &client](std::span<const TableSpec> tables, StatusCallback on_result) {
    TableRows lookup{tables.data(), call->ids, call->values, call->versions};
    if (kind == Kind::kReadState) lookup.parent = std::exchange(lookup.table, &tables[1]);
    return client.get_core().get_keys(client.get_core(), {&lookup, 1}, {}, deadline, std::move(on_result));
  };
  return client.start_attempts(
      {table_, state_}, may_migrate_, deadline, attempt,
      [this, kind, call, on_complete = std::move(on_complete)](const Status& status) mutable {
        for (size_t index = 0; status.ok() && index < call->keys.size(); ++index) {
          history::KeyOperation& operation = call->get_operation(index);
          operation.outcome = history::Outcome::kOk;
          operation.end = get_time();
          Key& key = *call->keys[index];
          if (kind == Kind::kReadState) {
            float element = 0;
            std::memcpy(&element, call->get_value(index).data(), sizeof element);
            operation.value.state = static_cast<history::WriteNumber>(element);
          } else if (const auto value = key.codec.decode_content(call->get_value(index))) {
            operation.value.row = *value;
            key.unread_write_count = 0;
          } else {
            cluster_.monitor.report_violation(
                fmt::format("key {} has a row that its writes cannot produce", key.key));
          }
        }
        on_complete(status);
      });
}

CallId KeyedWorkload::start_write(ClientNode& client, Kind kind, const std::vector<Key*>& keys, int64_t time,
                                  Duration timeout, StatusCallback on_complete) {
  const std::shared_ptr<KeyCall> call = record_call(kind, keys);
  for (size_t index = 0; kind != Kind::kDelete && index < keys.size(); ++index) {
    Key& key = *keys[index];
    ++key.unread_write_count;
    const history::WriteNumber number = kind == Kind::kAdd ? key.add_count++ : ++key.put_count;
    call->get_operation(index).write_number = number;
    const auto element = static_cast<float>(number);
    if (kind == Kind::kPut) key.codec.encode_put(number, call->get_value(index));
    if (kind == Kind::kAdd) key.codec.encode_add(number, call->get_value(index));
    if (kind == Kind::kPutState) std::memcpy(call->get_value(index).data(), &element, sizeof element);
  }
  const std::map<Kind, WriteKind> write_kinds = {{Kind::kPut, WriteKind::kPut},
                                                 {Kind::kAdd, WriteKind::kAdd},
                                                 {Kind::kPutState, WriteKind::kUpdate},
                                                 {Kind::kDelete, WriteKind::kDelete}};
  const Duration deadline = client.get_process()->get_runtime().get_time() + timeout;
  const auto resumable = std::make_shared<client::ResumableWrite>(
      client::ResumableWrite::Rows{call->ids, call->values, call->versions});
  const auto attempt = [=, &client, write_kind = write_kinds.at(kind)](std::span<const TableSpec> tables,
                                                                       StatusCallback on_result) {
    const auto start = [&](const client::ResumableWrite::Rows& rows, StatusCallback on_attempt) {
      const KeyedWrite write{write_kind,
                             rows.ids,
                             rows.inputs,
                             rows.versions,
                             tables[0].incarnation,
                             time,
                             make_state_replacement(kKeyedOptimizer, tables[1].id, 0)};
      return client.get_core().write_keys(tables[0], write, deadline, std::move(on_attempt));
    };
    return resumable->start_attempt(start, std::move(on_result));
  };
  return client.start_attempts(
      {table_, state_}, may_migrate_, deadline, attempt,
      [this, call, resumable, time, on_complete = std::move(on_complete)](const Status& status) mutable {
        if (status.code == ErrorCode::kInvalidArgument || status.code == ErrorCode::kNotFound ||
            status.code == ErrorCode::kTableFull ||
            (status.code == ErrorCode::kStaleHandle && snapshot_step_count_ < 2))
          cluster_.monitor.report_violation("a write of keys failed: " + status.message);
        for (size_t index = 0; index < call->keys.size(); ++index) {
          history::KeyOperation& operation = call->get_operation(index);
          operation.end = get_time();
          // An expiry may spare the key, but any other success is an effect.
          if (call->versions[index] != 0 ||
              (status.ok() && (operation.kind != Kind::kDelete || time == kAnyTime))) {
            operation.outcome = history::Outcome::kOk;
          } else if (status.code != ErrorCode::kOutcomeUnknown) {
            operation.outcome = history::Outcome::kRejected;
          }
        }
        on_complete(status);
      });
}

void KeyedWorkload::start_snapshot_step(ClientNode& client, Duration timeout, StatusCallback on_complete) {
  const bool is_restore = snapshot_step_count_ != 0;
  if (is_restore && !has_snapshot_) return on_complete({});
  ++snapshot_step_count_;
  spdlog::info("{} the keyed table's snapshot", is_restore ? "restoring" : "creating");
  std::vector<Key*> keys;
  for (Key& key : keys_) keys.push_back(&key);
  const std::vector<NamedSnapshot> snapshots = {{table_, "keyed.snapshot"}};
  client.start_command(is_restore ? CatalogCommand(RestoreSnapshots{snapshots}) : CreateSnapshots{snapshots},
                       timeout,
                       [this, call = record_call(is_restore ? Kind::kRestore : Kind::kSnapshot, keys),
                        on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
                         has_snapshot_ |= catalog.ok();
                         for (size_t index = 0; catalog.ok() && index < call->keys.size(); ++index) {
                           call->get_operation(index).outcome = history::Outcome::kOk;
                           call->get_operation(index).end = get_time();
                         }
                         on_complete(catalog.get_status());
                       });
}

std::map<uint64_t, uint64_t> KeyedWorkload::check_stored_rows(ClientNode& client) {
  std::vector<int64_t> ids(table_.options.row_count);
  std::iota(ids.begin(), ids.end(), 0);
  const size_t row_bytes = get_stored_row_bytes(table_);
  Buffer rows(ids.size() * row_bytes);
  run_step("an audit", [&](StatusCallback on_complete) {
    client.get_core().get_rows(table_, ids, rows, {},
                               client.get_process()->get_runtime().get_time() + kRecoveryTimeout,
                               std::move(on_complete));
  });
  const auto get_row = [&](uint64_t row) { return Bytes(rows).subspan(row * row_bytes, row_bytes); };
  const KeyLayout layout(table_);
  std::map<uint64_t, uint64_t> keys_by_row;
  std::set<uint64_t> keys;
  for (uint32_t level = 0; level < layout.get_levels().size(); ++level) {
    for (uint64_t number = 0; number < layout.get_levels()[level].page_count; ++number) {
      const uint64_t page_row = layout.get_levels()[level].first_page_row + number;
      const IndexPage page = IndexPage::decode(get_row(page_row));
      for (uint32_t entry = 0; entry < page.get_keys().size(); ++entry) {
        if ((page.get_used_entries() >> entry & 1U) == 0) continue;
        const uint64_t key = keys_by_row[layout.get_data_row(level, page_row, page, entry)] =
            page.get_keys()[entry];
        if (!keys.insert(key).second)
          cluster_.monitor.report_violation(fmt::format("key {} has two entries", key));
      }
    }
  }
  for (uint64_t row = 0; row < ids.size(); ++row) {
    const KeyHeader header = read_key_header(get_row(row));
    if (layout.is_page_row(row) || !header.is_live()) continue;
    if (const auto entry = keys_by_row.extract(row); entry.empty() || entry.mapped() != header.key)
      cluster_.monitor.report_violation(fmt::format("the row of key {} has no entry", header.key));
  }
  return keys_by_row;
}

bool KeyedWorkload::check_keys(ClientNode& client) {
  adopt_entries();
  std::vector<Key*> keys;
  for (Key& key : keys_) keys.push_back(&key);
  auto unused_entries = check_stored_rows(client);
  for (uint32_t expiry_count = 1; !unused_entries.empty() && !cluster_.monitor.get_violation();
       ++expiry_count) {
    // No row is that old, so this only frees what interrupted calls have left.
    run_step("an expiry", [&](StatusCallback on_complete) {
      start_write(client, Kind::kDelete, keys, 0, kRecoveryTimeout, std::move(on_complete));
    });
    // The swap of a call that has timed out can still commit, and add another such entry.
    const auto earlier_entries = std::exchange(unused_entries, check_stored_rows(client));
    for (const auto& [row, key] : unused_entries) {
      if (earlier_entries.contains(row) || expiry_count == kMaxExpiryCount)
        cluster_.monitor.report_violation(
            fmt::format("an expiry has left the entry of key {} without a row", key));
    }
  }
  for (const Kind kind : {Kind::kRead, Kind::kReadState})
    run_step("a read", [&](StatusCallback on_complete) {
      start_read(client, kind, keys, kRecoveryTimeout, std::move(on_complete));
    });
  run_step("a put", [&](StatusCallback on_complete) {
    start_write(client, Kind::kPut, draw_keys(), get_time().count(), kRecoveryTimeout,
                std::move(on_complete));
  });
  for (const Key& key : keys_) {
    if (const absl::Status status = history::check_key_history(key.operations); !status.ok())
      cluster_.monitor.report_violation(fmt::format("key {}: {}", key.key, std::string(status.message())));
  }
  return !cluster_.monitor.get_violation();
}

}  // namespace batchstore::simulation

// batchstore table and its subcommands.
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client_support.h"
#include "cli/transfer_progress.h"
#include "client/api/batch_sizer.h"
#include "config/cluster_config.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

struct TableArguments {
  ConnectionArguments connection;
  std::string name;
  std::string pool;
  std::vector<std::pair<std::string, std::string>> name_pairs;  // Each with its table's name first.
  bool replaces_existing = false;
  TableOptions options;
  std::string data_type = "float32";
  std::filesystem::path keys_path;
  double max_age_seconds = 0;
  bool prints_json = false;
  bool cancels_migration = false;
};

nlohmann::ordered_json describe_table(const TableInfo& table) {
  const TableOptions& options = table.options;
  nlohmann::ordered_json description = {
      {"name", table.name},
      {"rows", options.row_count},
      {"dim", options.dimension},
      {"dtype", get_data_type_name(options.data_type)},
      {"row_bytes", get_row_bytes(options)},
      {"unwritten_rows", kUnwrittenRowsNames.at(static_cast<size_t>(options.unwritten_rows))},
      {"pool", table.pool}};
  if (options.unwritten_rows == UnwrittenRows::kRandom) {
    description["initial_seed"] = options.initial_seed;
    description["initial_scale"] = options.initial_scale;
  }
  if (options.key_type == KeyType::kUint64) description["key_type"] = "uint64";
  if (table.is_snapshot) description["is_snapshot"] = true;
  if (!table.destination_pool.empty()) description["destination_pool"] = table.destination_pool;
  return description;
}

void run_list(TableArguments& arguments) {
  const auto tables = get_value_or_exit(connect_or_exit(arguments.connection).list_tables());
  if (arguments.prints_json) {
    auto descriptions = nlohmann::ordered_json::array();
    for (const TableInfo& table : tables) descriptions.push_back(describe_table(table));
    fmt::print("{}\n", nlohmann::ordered_json{{"tables", descriptions}}.dump());
    return;
  }
  const bool shows_pools =
      std::ranges::any_of(tables, [](const TableInfo& table) { return table.pool != kDefaultPoolName; });
  const auto format_pool = [&](std::string_view pool) {
    return shows_pools ? fmt::format("{:<10} ", pool) : std::string();
  };
  constexpr std::string_view kLineFormat = "{:>12} {:>6}  {:<9} {}{}\n";
  fmt::print(kLineFormat, "ROWS", "DIM", "DTYPE", format_pool("POOL"), "NAME");
  for (const auto& [name, options, is_snapshot, pool, destination_pool] : tables) {
    const std::string migration =
        destination_pool.empty() ? "" : fmt::format("  (migrating to {})", destination_pool);
    const std::string label = options.key_type == KeyType::kUint64 ? name + "  (keyed)" : name;
    fmt::print(kLineFormat, options.row_count, options.dimension, get_data_type_name(options.data_type),
               format_pool(pool), label + (is_snapshot ? "  (snapshot)" : migration));
  }
}

void run_describe(TableArguments& arguments) {
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  const nlohmann::ordered_json description = describe_table(table.get_info());
  if (arguments.prints_json) return fmt::print("{}\n", description.dump());
  for (const auto& [key, value] : description.items()) {
    fmt::print("{:<15} {}\n", key, value.is_string() ? value.get<std::string>() : value.dump());
  }
}

void run_create(TableArguments& arguments) {
  const absl::StatusOr<DataType> data_type = parse_data_type(arguments.data_type);
  exit_on_error(data_type.status());
  arguments.options.data_type = *data_type;
  get_value_or_exit(
      connect_or_exit(arguments.connection).create_table(arguments.name, arguments.options, arguments.pool));
  fmt::print("Created {}\n", arguments.name);
}

void run_drop(TableArguments& arguments) {
  exit_on_error(connect_or_exit(arguments.connection).drop_table(arguments.name));
  fmt::print("Dropped {}\n", arguments.name);
}

std::vector<TableSnapshot> open_snapshot_tables(const Client& client, const TableArguments& arguments) {
  std::vector<TableSnapshot> snapshots;
  for (const auto& [table, snapshot] : arguments.name_pairs)
    snapshots.push_back({get_value_or_exit(client.open_table(table)), snapshot});
  return snapshots;
}

void run_snapshot(TableArguments& arguments) {
  const Client client = connect_or_exit(arguments.connection);
  get_value_or_exit(client.create_snapshots(open_snapshot_tables(client, arguments)));
  for (const auto& [table, snapshot] : arguments.name_pairs)
    fmt::print("Created snapshot {} of {}\n", snapshot, table);
}

void run_restore(TableArguments& arguments) {
  const Client client = connect_or_exit(arguments.connection);
  exit_on_error(client.restore_snapshots(open_snapshot_tables(client, arguments)));
  for (const auto& [table, snapshot] : arguments.name_pairs)
    fmt::print("Restored {} from snapshot {}\n", table, snapshot);
}

void run_resize(TableArguments& arguments) {
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  exit_on_error(table.resize(arguments.options.row_count));
  fmt::print("Resized {} to {} rows\n", arguments.name, arguments.options.row_count);
}

void run_count(TableArguments& arguments) {
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  fmt::print("{}\n", get_value_or_exit(table.count_rows()));
}

void run_delete_rows(TableArguments& arguments) {
  const absl::StatusOr<std::vector<int64_t>> keys = read_keys_file(arguments.keys_path);
  exit_on_error(keys.status());
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  BatchSizer sizer(get_row_bytes(table.get_info().options));
  for (std::span<const int64_t> remaining_keys = *keys; !remaining_keys.empty();) {
    const size_t key_count = std::min(sizer.get_row_count(), remaining_keys.size());
    const auto start_time = std::chrono::steady_clock::now();
    exit_on_error(table.delete_rows(remaining_keys.first(key_count)));
    sizer.record_completion(key_count, start_time);
    remaining_keys = remaining_keys.subspan(key_count);
  }
  fmt::print("{} has none of the {} keys\n", arguments.name, keys->size());
}

void run_delete_stale_rows(TableArguments& arguments) {
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  const auto max_age =
      std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(arguments.max_age_seconds));
  fmt::print("Deleted {} rows of {}\n", get_value_or_exit(table.delete_stale_rows(max_age)), arguments.name);
}

void run_rename(TableArguments& arguments) {
  const IfExists if_exists = arguments.replaces_existing ? IfExists::kReplace : IfExists::kFail;
  std::vector<TableRename> renames;
  for (const auto& [name, new_name] : arguments.name_pairs) renames.push_back({name, new_name});
  exit_on_error(connect_or_exit(arguments.connection).rename_tables(renames, if_exists));
  for (const auto& [name, new_name] : renames) fmt::print("Renamed {} to {}\n", name, new_name);
}

void run_migrate(TableArguments& arguments) {
  const Table table = get_value_or_exit(connect_or_exit(arguments.connection).open_table(arguments.name));
  if (arguments.cancels_migration) {
    exit_on_error(table.cancel_migration());
    exit_on_error(table.refresh_info());
    return fmt::print("{} stays in pool {}\n", arguments.name, table.get_info().pool);
  }
  exit_on_error([&] {
    TransferProgress progress("migrate");
    const ProgressCallback print_progress = progress.get_callback();
    // A round that is complete may be followed by another.
    return table.migrate(arguments.pool, [&](uint64_t row_count, uint64_t total_row_count) {
      return row_count < total_row_count ? print_progress(row_count, total_row_count) : !is_interrupted();
    });
  }());
  fmt::print("{} is on all groups of pool {}\n", arguments.name, table.get_info().pool);
}

void add_create_options(CLI::App& command, TableArguments& arguments) {
  command.add_option("--dim", arguments.options.dimension, "Elements per row")->required();
  command.option_defaults()->always_capture_default();
  command.add_option("--dtype", arguments.data_type, "Element type");
  const auto set_key_type = [&arguments](const std::string& name) {
    arguments.options.key_type = name == "uint64" ? KeyType::kUint64 : KeyType::kRowId;
  };
  command
      .add_option_function<std::string>(
          "--key-type", set_key_type,
          "With uint64, any 64-bit id is valid, and --rows is the expected key count")
      ->default_str("row_id")
      ->check(CLI::IsMember({"row_id", "uint64"}));
  add_unwritten_rows_options(command, arguments.options);
}

void add_key_options(CLI::App& count, CLI::App& delete_rows, CLI::App& delete_stale_rows,
                     TableArguments& arguments) {
  constexpr double kMaxAgeSeconds = 1e9;
  for (CLI::App* command : {&count, &delete_rows, &delete_stale_rows})
    command->add_option("table", arguments.name, "The keyed table's name")->required();
  delete_rows.add_option("--keys", arguments.keys_path, "A .npy file of the keys")->required();
  delete_stale_rows.add_option("--max-age", arguments.max_age_seconds, "Seconds since a row's last write")
      ->required()
      ->check(make_range_validator(0, kMaxAgeSeconds));
}

}  // namespace

void add_table_command(CLI::App& app) {
  auto arguments = std::make_shared<TableArguments>();
  CLI::App& table = *app.add_subcommand(
      "table", "List, describe, create, resize, rename, migrate, snapshot, restore or drop tables");
  table.require_subcommand(1);
  const auto add_action = [&](const char* name, const char* description, void (*run)(TableArguments&)) {
    CLI::App* command = table.add_subcommand(name, description);
    add_connection_options(*command, arguments->connection);
    return command->callback([arguments, run] { run(*arguments); });
  };
  CLI::App* list = add_action("list", "List the tables", run_list);
  CLI::App* describe = add_action("describe", "Show a table's shape and options", run_describe);
  CLI::App* create = add_action("create", "Create a table with no row written", run_create);
  CLI::App* drop = add_action("drop", "Delete a table and free its space", run_drop);
  CLI::App* resize = add_action("resize", "Add unwritten rows to a table", run_resize);
  CLI::App* rename = add_action("rename", "Give tables other names, at one instant", run_rename);
  CLI::App* migrate =
      add_action("migrate", "Move a table to another pool, or onto all groups of its own", run_migrate);
  CLI::App* snapshot =
      add_action("snapshot", "Create read-only tables with the current rows of tables", run_snapshot);
  CLI::App* restore = add_action("restore", "Return tables to their newest snapshots", run_restore);
  CLI::App* count = add_action("count", "Count the keys of a keyed table", run_count);
  CLI::App* delete_rows = add_action("delete-rows", "Delete keys of a keyed table", run_delete_rows);
  CLI::App* delete_stale_rows = add_action(
      "delete-stale-rows", "Delete the keys that have not been written for a time", run_delete_stale_rows);
  add_key_options(*count, *delete_rows, *delete_stale_rows, *arguments);
  for (CLI::App* command : {describe, create, drop, resize}) {
    command->add_option("table", arguments->name, "The table's name")->required();
  }
  migrate->add_option("table", arguments->name, "The table's name")->required();
  migrate->add_flag("--cancel", arguments->cancels_migration, "Abandon the table's migration in progress")
      ->excludes(
          migrate->add_option("--pool", arguments->pool, "The destination; by default the table's own pool"));
  for (CLI::App* command : {list, describe})
    command->add_flag("--json", arguments->prints_json, "Print JSON");
  add_pool_option(*create, arguments->pool);
  for (CLI::App* command : {create, resize}) {
    command->add_option("--rows", arguments->options.row_count, "Number of rows")
        ->required()
        ->check(make_range_validator(1, kMaxRowCount));
  }
  for (CLI::App* command : {snapshot, restore, rename}) {
    const bool is_rename = command == rename;
    const auto set_names = [arguments, is_rename](const std::vector<std::string>& names) {
      if (names.size() % 2 != 0)
        throw CLI::ValidationError(
            fmt::format("table '{}' has no {} name", names.back(), is_rename ? "new" : "snapshot"));
      for (size_t index = 0; index < names.size(); index += 2)
        arguments->name_pairs.emplace_back(names[index], names[index + 1]);
    };
    command
        ->add_option_function<std::vector<std::string>>(
            "names", set_names,
            fmt::format("TABLE {0} [TABLE {0} ...]; all tables share one instant",
                        is_rename ? "NEW_NAME" : "SNAPSHOT"))
        ->required();
  }
  rename->add_flag("--replace", arguments->replaces_existing,
                   "Atomically drop the tables that have the new names");
  add_create_options(*create, *arguments);
}

}  // namespace batchstore

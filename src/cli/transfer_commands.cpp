// batchstore import and batchstore export.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/client_support.h"
#include "cli/transfer_progress.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

struct ImportArguments {
  ConnectionArguments connection;
  std::string table_name;
  std::vector<std::filesystem::path> paths;
  std::string data_type;
  std::string shape;
  std::string order;
  ImportOptions options;
};

struct ExportArguments {
  ConnectionArguments connection;
  std::string table_name;
  std::filesystem::path path;
  bool is_raw = false;
  ExportOptions options;
};

absl::Status parse_import_options(ImportArguments& arguments) {
  TensorSelection& selection = arguments.options.selection;
  if (!arguments.data_type.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(selection.data_type, parse_data_type(arguments.data_type));
  }
  if (!arguments.order.empty()) {
    arguments.options.order = arguments.order == "numeric" ? ShardOrder::kNumeric : ShardOrder::kGiven;
  }
  if (arguments.shape.empty()) return absl::OkStatus();
  const std::vector<std::string> lengths = absl::StrSplit(arguments.shape, absl::ByAnyChar(",x"));
  if (lengths.size() != 2 || !absl::SimpleAtoi(lengths[0], &arguments.options.expected_row_count.emplace()) ||
      !absl::SimpleAtoi(lengths[1], &selection.dimension) || selection.dimension == 0) {
    return make_invalid_argument("--shape \"{}\" is not ROWS,DIMENSION in positive integers",
                                 arguments.shape);
  }
  return absl::OkStatus();
}

void run_import(ImportArguments& arguments) {
  exit_on_error(parse_import_options(arguments));
  const Client client = connect_or_exit(arguments.connection);
  const Table table = get_value_or_exit([&] {
    TransferProgress progress("import");
    arguments.options.on_progress = progress.get_callback();
    return import_files(client, arguments.table_name, arguments.paths, arguments.options);
  }());
  const TableOptions& options = table.get_info().options;
  fmt::print("Imported {}: {}{} rows of {} {}\n", arguments.table_name,
             options.key_type == KeyType::kRowId ? "" : "a keyed table for ", options.row_count,
             options.dimension, get_data_type_name(options.data_type));
}

void run_export(ExportArguments& arguments) {
  if (arguments.is_raw) arguments.options.format = FileFormat::kRaw;
  const Client client = connect_or_exit(arguments.connection);
  const Table table = get_value_or_exit(client.open_table(arguments.table_name));
  exit_on_error([&] {
    TransferProgress progress("export");
    arguments.options.on_progress = progress.get_callback();
    return export_table(table, arguments.path, arguments.options);
  }());
  fmt::print("Exported {} to {}\n", arguments.table_name, arguments.path.string());
}

}  // namespace

void add_import_command(CLI::App& app) {
  auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = *app.add_subcommand("import", "Create a table from .npy, .safetensors or raw files");
  add_connection_options(command, arguments->connection);
  command.add_option("table", arguments->table_name, "The new table's name")->required();
  command
      .add_option(
          "files", arguments->paths,
          "One file, shards, a quoted template such as 'part-{0..127}.npy', or a checkpoint's .index.json")
      ->required();
  command.add_option("--tensor", arguments->options.selection.tensor_name,
                     "Tensor name in .safetensors files");
  command.add_option("--dtype", arguments->data_type, "Element type of raw files, or bfloat16 for .npy");
  command.add_option("--shape", arguments->shape, "ROWS,DIMENSION of all raw or .safetensors files together");
  command
      .add_option("--order", arguments->order,
                  "Accept an undeclared list of shards: sorted by a number that counts from 0, or as given")
      ->check(CLI::IsMember({"numeric", "given"}));
  command.add_flag_callback(
      "--replace", [arguments] { arguments->options.if_exists = IfExists::kReplace; },
      "Atomically replace a table of this name when the import is complete");
  CLI::Option* keys = command.add_option("--keys", arguments->options.keys_path,
                                         "A .npy file with a 64-bit key per row, for a keyed table");
  command.add_option("--rows", arguments->options.table_options.row_count, "The expected key count")
      ->check(make_range_validator(1, kMaxRowCount))
      ->needs(keys);
  add_unwritten_rows_options(command, arguments->options.table_options);
  add_pool_option(command, arguments->options.pool);
  add_part_option(command, arguments->options.part);
  command.callback([arguments] { run_import(*arguments); });
}

void add_export_command(CLI::App& app) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Write a table to a .npy, .safetensors or raw file");
  add_connection_options(command, arguments->connection);
  command.add_option("table", arguments->table_name, "The table's name")->required();
  command.add_option("file", arguments->path, "The output; the extension selects the format")->required();
  command.add_option("--ids", arguments->options.ids_path, "A .npy file of the row ids to export, in order")
      ->check(CLI::ExistingFile);
  command.add_option("--tensor", arguments->options.tensor_name, "Tensor name in a .safetensors file");
  command.add_flag("--raw", arguments->is_raw, "Write little-endian rows without a header");
  command.add_flag("--written-only", arguments->options.is_written_only,
                   "Write a backup: the table's options, written rows and optimizer states");
  command.add_option("--since", arguments->options.base_snapshot,
                     "Back up only the rows that changed since this snapshot");
  command.add_flag("--snapshot,!--no-snapshot", arguments->options.uses_snapshot,
                   "Read a temporary snapshot (default), or accept rows from different instants");
  add_part_option(command, arguments->options.part);
  command.callback([arguments] { run_export(*arguments); });
}

}  // namespace batchstore

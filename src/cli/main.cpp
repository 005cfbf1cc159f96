#include <fmt/core.h>

#include <exception>

#include "cli/commands.h"
#include "cli/option_values.h"

namespace batchstore {

void exit_on_error(const absl::Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "batchstore: {}\n", std::string(status.message()));
  throw CLI::RuntimeError(1);
}

namespace {

int run_command(int argc, char** argv) {
  CLI::App app("A batch-coded storage cluster for embedding tables.", "batchstore");
  app.require_subcommand(1);
  app.set_version_flag("--version", BATCHSTORE_VERSION);
  add_cluster_command(app);
  add_node_commands(app);
  add_code_command(app);
  add_import_command(app);
  add_export_command(app);
  add_table_command(app);
  add_bench_command(app);
  add_demo_command(app);
  require_strict_values(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  try {
    return batchstore::run_command(argc, argv);
  } catch (const std::bad_alloc&) {
    std::fputs("batchstore: out of memory\n", stderr);
    return 1;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "batchstore: %s\n", error.what());
    return 1;
  }
}

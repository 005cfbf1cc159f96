// batchstore demo.
#include "cli/commands.h"
#include "demo/demo.h"

namespace batchstore {

void add_demo_command(CLI::App& app) {
  auto server_count = std::make_shared<uint32_t>(225);
  CLI::App& command =
      *app.add_subcommand("demo", "Compare a batch code with 3 replicas on temporary clusters");
  command.add_option("--servers", *server_count, "Server processes per cluster")
      ->check(CLI::Range(7, 480))
      ->capture_default_str();
  command.callback([server_count] { exit_on_error(run_demo(*server_count)); });
}

}  // namespace batchstore

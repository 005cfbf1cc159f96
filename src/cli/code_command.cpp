// `batchstore code`: inspects, plans with and recommends layouts, without a cluster.
#include <fmt/format.h>

#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "code/recommendation.h"
#include "protocol/row_record.h"
#include "storage/symbol_store.h"

namespace batchstore {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kMaxServerCount = 65535;
constexpr size_t kMaxPlanLineBytes = 65536;

struct CodeOptions {
  // Implements CodeRequirements::get_symbol_factor.
  double get_symbol_factor(uint32_t slot_count) const {
    if (row_bytes == 0) return 1;
    return static_cast<double>(get_symbol_bytes(row_bytes, slot_count) + kDenseSymbolOverheadBytes) /
           row_bytes;
  }

  std::string spec;
  CodeRequirements requirements;
  uint32_t fault_limit = 0;
  uint32_t row_bytes = 0;  // 0 stands for rows whose metadata is negligible.
  bool is_json = false;
};

Json describe_layout(const LayoutParameters& parameters, const CodeOptions& options) {
  const uint32_t server_count = options.requirements.server_count;
  const double storage_overhead =
      parameters.storage_overhead * options.get_symbol_factor(parameters.slot_count);
  Json description = {{"spec", parameters.spec},
                      {"n", parameters.position_count},
                      {"k", parameters.slot_count},
                      {"t", parameters.batch_size},
                      {"distance", parameters.distance},
                      {"f", parameters.fault_limit},
                      {"degraded_t", parameters.degraded_batch_size},
                      {"storage_overhead", std::round(storage_overhead * 100) / 100},
                      {"write_fan_out", std::round(parameters.write_fan_out * 10) / 10}};
  if (server_count != 0) {
    description["groups"] = server_count / parameters.position_count;
    description["spares"] = server_count % parameters.position_count;
  }
  return description;
}

// Prints one column per field of `rows`, which is a non-empty array of describe_layout's results.
void print_table(const Json& rows) {
  size_t spec_width = 0;
  for (const Json& row : rows) spec_width = std::max(spec_width, row["spec"].get<std::string>().size());
  const auto print_row = [&](const Json& row, bool is_header) {
    for (const auto& [key, value] : row.items()) {
      if (key == "spec") {
        fmt::print("{:<{}}", is_header ? key : value.get<std::string>(), spec_width);
      } else {
        fmt::print("  {:>{}}", is_header ? key : value.dump(), std::max<size_t>(3, key.size()));
      }
    }
    fmt::print("\n");
  };
  print_row(rows.front(), true);
  for (const Json& row : rows) print_row(row, false);
}

void print_info(const Layout& layout, const CodeOptions& options) {
  Json description = describe_layout(layout.get_parameters(), options);
  if (!options.is_json) return print_table(Json::array({description}));
  for (uint32_t position = 0; position < layout.get_parameters().position_count; ++position) {
    const auto [low, high] = layout.get_symbol_slots(0, position).words;
    description["generator_columns"].push_back(fmt::format("{:#x}", __uint128_t{high} << 64U | low));
  }
  fmt::print("{}\n", description.dump());
}

absl::StatusOr<std::vector<Position>> parse_positions(const Json& list, const char* field, uint32_t limit) {
  if (!list.is_array())
    return absl::InvalidArgumentError(fmt::format("'{}' must be an array of positions", field));
  std::vector<Position> positions;
  for (const Json& element : list) {
    if (!element.is_number_unsigned() || element.get<uint64_t>() >= limit) {
      return absl::InvalidArgumentError(
          fmt::format("{}[{}] must be an integer from 0 to {}", field, positions.size(), limit - 1));
    }
    positions.push_back(element.get<Position>());
  }
  return positions;
}

// A code's recovery sets do not depend on the pattern. For replication this is the first pattern, that of
// generator_columns, and each request must be one of its holders.
absl::StatusOr<Json> plan_batch(const Layout& layout, const std::vector<Position>& targets,
                                const PositionSet& down) {
  std::vector<SymbolRequest> requests;
  for (const Position position : targets) {
    if (layout.get_symbol_slots(0, position).empty()) {
      return absl::InvalidArgumentError(fmt::format("position {} stores no symbol of pattern 0", position));
    }
    requests.push_back({.position = position});
  }
  std::vector<PositionSet> sets(requests.size());
  const auto start = std::chrono::steady_clock::now();
  const bool is_solved = layout.solve_batch(requests, down, sets);
  const std::chrono::duration<double, std::micro> elapsed = std::chrono::steady_clock::now() - start;
  if (!is_solved) {
    return absl::ResourceExhaustedError(
        fmt::format("found no disjoint recovery sets: {} requests plus {} down positions exceed t = {}",
                    requests.size(), down.size(), layout.get_parameters().batch_size));
  }
  Json lists = Json::array();
  for (const PositionSet& set : sets) {
    Json& list = lists.emplace_back(Json::array());
    for (const Position position : set) list.push_back(position);
  }
  return Json{{"sets", std::move(lists)}, {"micros", elapsed.count()}};
}

absl::StatusOr<Json> plan_line(const Layout& layout, const std::string& line) {
  if (line.size() > kMaxPlanLineBytes) {
    return absl::InvalidArgumentError(fmt::format("the line exceeds {} bytes", kMaxPlanLineBytes));
  }
  Json input = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!input.is_object()) return absl::InvalidArgumentError("the line is not a JSON object");
  if (!input.contains("down")) input["down"] = Json::array();
  const uint32_t position_count = layout.get_parameters().position_count;
  const auto targets = parse_positions(input["requests"], "requests", position_count);
  if (!targets.ok()) return targets.status();
  const auto down_positions = parse_positions(input["down"], "down", position_count);
  if (!down_positions.ok()) return down_positions.status();
  if (input.size() > 2) return absl::InvalidArgumentError("the only fields are 'requests' and 'down'");
  PositionSet down;
  for (const Position position : *down_positions) down.insert(position);
  return plan_batch(layout, *targets, down);
}

void plan_lines(const Layout& layout) {
  for (std::string line; std::getline(std::cin, line);) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const absl::StatusOr<Json> plan = plan_line(layout, line);
    std::cout << (plan.ok() ? *plan : Json{{"error", std::string(plan.status().message())}}) << '\n'
              << std::flush;
  }
}

void print_recommendations(const CodeOptions& options) {
  CodeRequirements requirements = options.requirements;
  requirements.min_batch_size =
      std::max(requirements.min_batch_size, get_batch_size_for_faults(options.fault_limit));
  requirements.get_symbol_factor = [&](uint32_t slot_count) { return options.get_symbol_factor(slot_count); };
  const auto layouts = recommend_layouts(requirements);
  exit_on_error(layouts.status());
  Json rows = Json::array();
  for (const LayoutParameters& layout : *layouts) {
    rows.push_back(describe_layout(layout, options));
  }
  const std::string default_spec = choose_default_spec(options.requirements.server_count).value();
  // Without a required t or f, the cheapest layout would be one that survives no loss.
  const bool has_requirement = requirements.min_batch_size > 1;
  Json result = {{"default", default_spec}, {"codes", rows}};
  if (has_requirement) {
    const auto cheapest = make_layout(choose_cheapest_spec(requirements), requirements.server_count).value();
    result["recommended"] = describe_layout(cheapest->get_parameters(), options);
  }
  if (options.is_json) return fmt::print("{}\n", result.dump());
  print_table(rows);
  fmt::print("\nThe default for {} servers is {}.\n", requirements.server_count, default_spec);
  fmt::print("With hot copies, layouts with few spares have about the same goodput under steady skew.\n");
  if (options.row_bytes == 0)
    fmt::print("Small rows take more storage; pass --row-bytes to count their metadata.\n");
  if (!has_requirement)
    return fmt::print("Pass --batch or --failures to get the cheapest one for your t or f.\n");
  fmt::print("The cheapest one for your requirements is:\n\n");
  print_table(Json::array({result["recommended"]}));
}

std::shared_ptr<const Layout> load_layout(const CodeOptions& options) {
  auto layout = make_layout(options.spec, options.requirements.server_count);
  exit_on_error(layout.status());
  return *layout;
}

}  // namespace

void add_code_command(CLI::App& app) {
  CLI::App* code = app.add_subcommand("code", "Inspect and choose codes.")->require_subcommand(1);
  CLI::App* info = code->add_subcommand("info", "Print the parameters of a code.");
  CLI::App* plan = code->add_subcommand(
      "plan", R"(Find disjoint recovery sets for each input line, such as {"requests":[7,7],"down":[7]}.)");
  CLI::App* recommend = code->add_subcommand("recommend", "List the codes that fit a cluster.");
  const auto options = std::make_shared<CodeOptions>();
  for (CLI::App* command : {info, plan}) {
    command->add_option("spec", options->spec, "A product such as simplex15,simplex15, lifted8 or replicaC.")
        ->required();
  }
  for (CLI::App* command : {info, plan, recommend}) {
    command->add_option("--servers", options->requirements.server_count, "The cluster's server count.")
        ->check(CLI::Range(1U, kMaxServerCount))
        ->required(command == recommend);
    command->add_flag("--json", options->is_json, "Print JSON.");
  }
  for (CLI::App* command : {info, recommend}) {
    command
        ->add_option("--row-bytes", options->row_bytes,
                     "The row size, to count each symbol's metadata as storage.")
        ->check(CLI::Range(1U, UINT32_MAX));
  }
  recommend->add_option("--max-overhead", options->requirements.max_storage_overhead,
                        "The most bytes stored per byte of rows.");
  recommend->add_option("--batch", options->requirements.min_batch_size, "The least proven batch size t.")
      ->check(CLI::Range(1U, kMaxServerCount));
  recommend
      ->add_option("--failures", options->fault_limit, "The least f: lost servers that a group survives.")
      ->check(CLI::Range(1U, kMaxServerCount));
  info->callback([options] { print_info(*load_layout(*options), *options); });
  plan->callback([options] { plan_lines(*load_layout(*options)); });
  recommend->callback([options] { print_recommendations(*options); });
}

}  // namespace batchstore

#include "code/recommendation.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "code/code_spec.h"
#include "code/layout_factories.h"

namespace batchstore {
namespace {

struct Candidate {
  std::string spec;
  uint32_t server_count = 0;  // The fewest that it needs.
  uint32_t batch_size = 0;
  double storage_overhead = 0;
  uint32_t slot_count = 1;
};

using Component = std::pair<std::string, CodeShape>;

// Appends every product of the code `prefix` with a non-empty multiset of `components`.
void append_products(const std::string& prefix, const CodeShape& prefix_shape,
                     std::span<const Component> components, std::vector<Candidate>& products) {
  for (; !components.empty(); components = components.subspan(1)) {
    const CodeShape shape = multiply_shapes(prefix_shape, components.front().second);
    if (shape.length > kMaxPositions || shape.dimension > kMaxSlots) continue;
    const std::string spec = prefix + components.front().first;
    products.push_back({spec, shape.length, shape.batch_size,
                        static_cast<double>(shape.length) / shape.dimension, shape.dimension});
    append_products(spec + ",", shape, components, products);
  }
}

// Returns all codes, then all replica layouts, each in increasing storage.
std::vector<Candidate> list_candidates(const CodeRequirements& requirements) {
  std::vector<Component> components;
  for (const std::string& name : list_component_names()) {
    components.emplace_back(name, parse_code(name).value()->get_shape());
  }
  std::vector<Candidate> candidates;
  append_products("", {1, 1, 1, 1}, components, candidates);
  for (Candidate& candidate : candidates)
    candidate.storage_overhead *= requirements.get_symbol_factor(candidate.slot_count);
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.storage_overhead, ~candidate.batch_size, candidate.server_count);
  });
  for (uint32_t copies = 1; copies <= kMaxCopyCount; ++copies) {
    candidates.push_back(
        {fmt::format("replica{}", copies), copies, copies, copies * requirements.get_symbol_factor(1)});
  }
  return candidates;
}

bool meets_requirements(const Candidate& candidate, const CodeRequirements& requirements) {
  return candidate.server_count <= requirements.server_count &&
         candidate.batch_size >= requirements.min_batch_size &&
         candidate.storage_overhead <= requirements.max_storage_overhead;
}

// Relaxes one requirement at a time, and names the candidate that comes closest to it.
absl::Status explain_no_fit(const std::vector<Candidate>& candidates, const CodeRequirements& requirements) {
  std::string message = fmt::format("no code on {} servers has t >= {}", requirements.server_count,
                                    requirements.min_batch_size);
  if (std::isfinite(requirements.max_storage_overhead)) {
    message += fmt::format(" at {}x storage or less", requirements.max_storage_overhead);
  }
  const auto append_closest = [&](const char* label, const CodeRequirements& relaxed, auto get_cost) {
    const Candidate* closest = nullptr;
    for (const Candidate& candidate : candidates) {
      if (!meets_requirements(candidate, relaxed)) continue;
      if (closest == nullptr || get_cost(candidate) < get_cost(*closest)) closest = &candidate;
    }
    if (closest == nullptr) return;
    message +=
        fmt::format("\n  {}: {} fits, with {} servers, t = {} and {:.2f}x storage", label, closest->spec,
                    closest->server_count, closest->batch_size, closest->storage_overhead);
  };
  const uint32_t server_count = requirements.server_count;
  const double max_overhead = requirements.max_storage_overhead;
  const uint32_t min_batch_size = requirements.min_batch_size;
  const double unlimited = std::numeric_limits<double>::infinity();
  const auto get_batch_cost = [](const Candidate& candidate) { return ~candidate.batch_size; };
  append_closest("with a smaller batch", {server_count, max_overhead, 1}, get_batch_cost);
  append_closest("with more storage", {server_count, unlimited, min_batch_size},
                 [](const Candidate& candidate) { return candidate.storage_overhead; });
  append_closest("with more servers", {kMaxPositions, max_overhead, min_batch_size},
                 [](const Candidate& candidate) { return candidate.server_count; });
  return absl::NotFoundError(message);
}

// Spares hold no symbols, so they serve hot rows only.
double get_member_fraction(const Candidate& candidate, uint32_t server_count) {
  if (candidate.spec.starts_with("replica")) return 1;
  return 1 - static_cast<double>(server_count % candidate.server_count) / server_count;
}

}  // namespace

uint32_t get_batch_size_for_faults(uint32_t fault_limit) {
  CodeShape shape{1, 1, 1, 1};
  while (derive_parameters("", shape).fault_limit < fault_limit) ++shape.batch_size;
  return shape.batch_size;
}

std::string choose_cheapest_spec(const CodeRequirements& requirements) {
  constexpr double kSufficientMemberFraction = 0.9;
  std::vector<Candidate> candidates = list_candidates(requirements);
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return !meets_requirements(candidate, requirements); });
  const auto get_cost = [&](const Candidate& candidate) {
    return std::pair(
        -std::min(get_member_fraction(candidate, requirements.server_count), kSufficientMemberFraction),
        candidate.storage_overhead);
  };
  return std::ranges::min(candidates, {}, get_cost).spec;
}

absl::StatusOr<std::vector<LayoutParameters>> recommend_layouts(const CodeRequirements& requirements) {
  const absl::StatusOr<std::string> default_spec = choose_default_spec(requirements.server_count);
  if (!default_spec.ok()) return default_spec.status();
  if (!(requirements.max_storage_overhead >= 1)) {
    return absl::InvalidArgumentError(fmt::format("the maximum storage overhead is {}, but one copy needs 1",
                                                  requirements.max_storage_overhead));
  }
  const std::vector<Candidate> candidates = list_candidates(requirements);
  std::vector<LayoutParameters> layouts;
  uint32_t largest_batch_size = 0;
  bool has_replica = false;
  for (const Candidate& candidate : candidates) {
    if (!meets_requirements(candidate, requirements)) continue;
    const bool is_listed = candidate.spec.starts_with("replica")
                               ? !std::exchange(has_replica, true) || candidate.spec == "replica3"
                               : candidate.batch_size > largest_batch_size;
    largest_batch_size = std::max(largest_batch_size, candidate.batch_size);
    if (!is_listed && candidate.spec != *default_spec) continue;
    const auto layout = make_layout(candidate.spec, requirements.server_count);
    if (!layout.ok()) return layout.status();
    layouts.push_back((*layout)->get_parameters());
  }
  if (layouts.empty()) return explain_no_fit(candidates, requirements);
  std::ranges::stable_sort(layouts, std::greater(), &LayoutParameters::batch_size);
  return layouts;
}

}  // namespace batchstore

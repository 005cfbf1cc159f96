#include "code/code_spec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <charconv>

namespace batchstore {
namespace {

constexpr uint32_t kMaxSimplexLength = 127;
constexpr uint32_t kMaxParityLength = kMaxSlots + 1;
constexpr size_t kMaxSpecBytes = 64;

// Quasi-cyclic codes found by benchmarks/code_search. The columns are part of the disk format.
struct TabulatedComponent {
  std::string_view name;
  CodeShape shape;
  size_t max_set_size;
  std::array<uint16_t, 32> columns;
};
constexpr TabulatedComponent kTabulatedComponents[] = {
    {"qc14_8",
     {14, 8, 4, 4},
     6,
     {0x1, 0x2, 0x4, 0x8, 0x10, 0x20, 0x40, 0x80, 0x89, 0xfa, 0xc7, 0xe5, 0x7c, 0xd2}},
    {"qc17_8",
     {17, 8, 5, 5},
     6,
     {0x1, 0x2, 0x4, 0x8, 0x10, 0x20, 0x40, 0x80, 0x31, 0x3f, 0xd4, 0x68, 0xea, 0x9f, 0x43, 0xf2, 0x8d}},
    {"qc20_6", {20, 6, 8, 8}, 4, {0x1,  0x2,  0x4, 0x8,  0x10, 0x20, 0x5,  0x22, 0x26, 0x3e,
                                  0x13, 0x1a, 0xa, 0x16, 0x3a, 0x2b, 0x35, 0x2d, 0x21, 0x3d}},
    {"qc24_8", {24, 8, 8, 8}, 4, {0x1,  0x2, 0x4,  0x8,  0x10, 0x20, 0x40, 0x80, 0x63, 0x91, 0x54, 0xb8,
                                  0x6d, 0x9, 0xaa, 0xae, 0xd4, 0x86, 0xdb, 0x5e, 0xeb, 0x60, 0x4e, 0x93}},
    {"qc27_10", {27, 10, 8, 8}, 5, {0x1,   0x2,   0x4,   0x8,   0x10,  0x20,  0x40,  0x80,  0x100,
                                    0x200, 0x281, 0x287, 0x1c2, 0x29b, 0x333, 0x2cc, 0xa5,  0x244,
                                    0x29c, 0x231, 0x1b5, 0x2df, 0x3fb, 0x194, 0xa8,  0x1c4, 0x37a}},
};

std::unique_ptr<BatchCode> make_component(std::string_view name) {
  if (const auto length = parse_sized_name(name, "simplex"); length >= 3 && length <= kMaxSimplexLength) {
    if (std::has_single_bit(*length + 1)) return make_simplex_code(std::bit_width(*length));
  }
  if (const auto length = parse_sized_name(name, "parity"); length >= 3 && length <= kMaxParityLength) {
    return make_parity_code(*length);
  }
  for (const TabulatedComponent& entry : kTabulatedComponents) {
    if (name == entry.name) return make_tabulated_code(entry.shape, entry.max_set_size, entry.columns);
  }
  return name == "lifted8" ? make_lifted_code() : nullptr;
}

absl::Status make_unknown_component_error(std::string_view spec, const std::string& name) {
  std::string tabulated_names;
  for (const TabulatedComponent& entry : kTabulatedComponents)
    tabulated_names += fmt::format(", {}", entry.name);
  return absl::InvalidArgumentError(fmt::format(
      "code '{}' has the unknown component '{}'; a code is replicaC, lifted8, or a comma-separated "
      "product of simplexN (N = 3, 7, 15, 31, 63, 127), parityN (N = 3 to {}){}",
      absl::CEscape(std::string(spec)), absl::CEscape(name), kMaxParityLength, tabulated_names));
}

}  // namespace

std::optional<uint32_t> parse_sized_name(std::string_view name, std::string_view family) {
  if (!name.starts_with(family)) return std::nullopt;
  uint32_t size = 0;
  std::from_chars(name.data() + family.size(), name.data() + name.size(), size);
  if (name.substr(family.size()) != std::to_string(size)) return std::nullopt;
  return size;
}

std::vector<std::string> list_component_names() {
  std::vector<std::string> names;
  for (uint32_t length = 3; length <= kMaxParityLength; ++length) {
    names.push_back(fmt::format("parity{}", length));
  }
  for (const TabulatedComponent& entry : kTabulatedComponents) names.emplace_back(entry.name);
  for (uint32_t length = 3; length <= kMaxSimplexLength; length = 2 * length + 1) {
    names.push_back(fmt::format("simplex{}", length));
  }
  names.emplace_back("lifted8");
  return names;
}

absl::StatusOr<std::unique_ptr<BatchCode>> parse_code(std::string_view spec) {
  if (spec.size() > kMaxSpecBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the code spec has {} bytes; the limit is {}", spec.size(), kMaxSpecBytes));
  }
  std::unique_ptr<BatchCode> code;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(std::string(spec), ','))) {
    std::unique_ptr<BatchCode> component = make_component(name);
    if (component == nullptr) return make_unknown_component_error(spec, name);
    code = code == nullptr ? std::move(component) : make_product_code(std::move(code), std::move(component));
    const CodeShape& shape = code->get_shape();
    if (shape.length > kMaxPositions || shape.dimension > kMaxSlots) {
      return absl::InvalidArgumentError(
          fmt::format("code '{}' has n >= {} and k >= {}; the limits are n <= {} and k <= {}", spec,
                      shape.length, shape.dimension, kMaxPositions, kMaxSlots));
    }
  }
  return code;
}

}  // namespace batchstore

#include "code/layout.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <charconv>

#include "code/layout_factories.h"

namespace batchstore {
namespace {

// Returns N if `name` is `family` followed by the decimal number N without leading zeros.
std::optional<uint32_t> parse_size(std::string_view name, std::string_view family) {
  if (!name.starts_with(family)) return std::nullopt;
  uint32_t size = 0;
  std::from_chars(name.data() + family.size(), name.data() + name.size(), size);
  if (name.substr(family.size()) != std::to_string(size)) return std::nullopt;
  return size;
}

std::unique_ptr<BatchCode> make_component(std::string_view name) {
  if (const auto length = parse_size(name, "simplex"); length >= 3 && length <= 15) {
    if (std::has_single_bit(*length + 1)) return make_simplex_code(std::bit_width(*length));
  }
  if (const auto length = parse_size(name, "parity"); length >= 3 && length <= kMaxSlots + 1) {
    return make_parity_code(*length);
  }
  return nullptr;
}

absl::StatusOr<std::unique_ptr<BatchCode>> parse_code(std::string_view spec) {
  std::unique_ptr<BatchCode> code;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(std::string(spec), ','))) {
    std::unique_ptr<BatchCode> component = make_component(name);
    if (component == nullptr) {
      return absl::InvalidArgumentError(fmt::format("code '{}' has an unknown component '{}'", spec, name));
    }
    code = code == nullptr ? std::move(component) : make_product_code(std::move(code), std::move(component));
    if (code->get_shape().length > kMaxPositions || code->get_shape().dimension > kMaxSlots) {
      return absl::InvalidArgumentError(
          fmt::format("code '{}' exceeds the limits n <= {} and k <= {}", spec, kMaxPositions, kMaxSlots));
    }
  }
  return code;
}

absl::Status make_too_few_servers_error(std::string_view spec, uint32_t required, uint32_t server_count) {
  return absl::InvalidArgumentError(fmt::format("code '{}' needs at least {} servers, but the cluster has {}",
                                                spec, required, server_count));
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Layout>> make_layout(std::string_view spec, uint32_t server_count) {
  if (const auto copy_count = parse_size(spec, "replica")) {
    if (*copy_count < 1 || *copy_count > kMaxReplicaGroupSize / 2) {
      return absl::InvalidArgumentError(
          fmt::format("code '{}' must have 1 to {} copies", spec, kMaxReplicaGroupSize / 2));
    }
    if (server_count == 0) server_count = *copy_count;
    if (server_count < *copy_count) return make_too_few_servers_error(spec, *copy_count, server_count);
    const uint32_t group_count = (server_count - 1) / kMaxReplicaGroupSize + 1;
    return make_replica_layout(spec, *copy_count, server_count / group_count);
  }
  absl::StatusOr<std::unique_ptr<BatchCode>> code = parse_code(spec);
  if (!code.ok()) return code.status();
  const uint32_t length = (*code)->get_shape().length;
  if (server_count != 0 && server_count < length)
    return make_too_few_servers_error(spec, length, server_count);
  return make_coded_layout(spec, *std::move(code));
}

absl::StatusOr<std::string> choose_default_spec(uint32_t server_count) {
  // Below 7 servers no code survives a server loss, so the default is replication.
  static constexpr std::pair<uint32_t, const char*> kDefaults[] = {{225, "simplex15,simplex15"},
                                                                   {105, "simplex7,simplex15"},
                                                                   {49, "simplex7,simplex7"},
                                                                   {15, "simplex15"},
                                                                   {7, "simplex7"},
                                                                   {3, "replica3"},
                                                                   {2, "replica2"},
                                                                   {1, "replica1"}};
  for (const auto& [required, spec] : kDefaults) {
    if (server_count >= required) return spec;
  }
  return absl::InvalidArgumentError("the server count must be at least 1");
}

std::optional<Position> find_primary(const Layout& layout, Pattern pattern, Slot slot,
                                     const PositionSet& in_sync) {
  const Position plain = layout.get_plain_position(pattern, slot);
  if (in_sync.contains(plain)) return plain;
  // Rendezvous hashing: the order of the other holders does not depend on `in_sync`.
  std::optional<Position> primary;
  uint64_t highest_rank = 0;
  for (const Position holder : layout.get_holders(pattern, slot) & in_sync) {
    const uint64_t rank = mix_bits(uint64_t{pattern} << 32U | uint64_t{slot} << 16U | holder);
    if (rank < highest_rank) continue;
    highest_rank = rank;
    primary = holder;
  }
  return primary;
}

}  // namespace batchstore

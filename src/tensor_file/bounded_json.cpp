#include "tensor_file/bounded_json.h"

#include "common/errors.h"

namespace batchstore {
namespace {

constexpr size_t kMaxJsonDepth = 16;
constexpr size_t kMaxJsonValues = size_t{1} << 20U;

// Stores nothing, and stops the parser at the first value beyond a limit.
struct JsonLimitChecker final : nlohmann::json::json_sax_t {
  bool null() override { return count_value(); }
  bool boolean(bool /*value*/) override { return count_value(); }
  bool number_integer(int64_t /*value*/) override { return count_value(); }
  bool number_unsigned(uint64_t /*value*/) override { return count_value(); }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return count_value(); }
  bool string(std::string& /*value*/) override { return count_value(); }
  bool binary(binary_t& /*value*/) override { return count_value(); }
  bool key(std::string& /*value*/) override { return true; }
  bool start_object(size_t size) override { return start_array(size); }
  bool end_object() override { return end_array(); }
  bool start_array(size_t /*size*/) override { return ++depth <= kMaxJsonDepth && count_value(); }
  bool end_array() override {
    --depth;
    return true;
  }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

  bool count_value() { return ++value_count <= kMaxJsonValues; }

  size_t depth = 0;
  size_t value_count = 0;
};

}  // namespace

absl::StatusOr<nlohmann::json> parse_json_object(std::string_view text, std::string_view subject) {
  JsonLimitChecker checker;
  if (nlohmann::json::sax_parse(text, &checker)) {
    nlohmann::json value = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (value.is_object()) return absl::StatusOr<nlohmann::json>(absl::in_place, std::move(value));
  }
  if (checker.depth > kMaxJsonDepth) {
    return make_invalid_argument("{} is nested deeper than the limit of {} levels", subject, kMaxJsonDepth);
  }
  if (checker.value_count > kMaxJsonValues) {
    return make_invalid_argument("{} exceeds the limit of {} JSON values", subject, kMaxJsonValues);
  }
  return make_invalid_argument("{} is no JSON object", subject);
}

}  // namespace batchstore

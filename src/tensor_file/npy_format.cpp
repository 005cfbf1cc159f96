#include "tensor_file/npy_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <charconv>
#include <cstring>

namespace batchstore {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kLengthOffset = kMagic.size() + 2;
constexpr size_t kMaxHeaderBytes = 1 << 20;
constexpr size_t kMaxAxes = 64;
constexpr size_t kDataAlignment = 64;

std::string quote_excerpt(std::string_view text) {
  return fmt::format("\"{}\"", absl::CHexEscape(std::string(text.substr(0, 32))));
}

// Parses the header's Python dictionary literal. Each consume_ method skips leading whitespace.
class HeaderParser {
 public:
  explicit HeaderParser(std::string_view text) : text_(text) {}

  absl::StatusOr<TensorLayout> parse_dictionary() {
    if (!consume_token("{")) return make_syntax_error("'{'");
    while (!consume_token("}")) {
      const std::optional<std::string_view> key = consume_string();
      if (!key || !consume_token(":")) return make_syntax_error("a quoted key and ':'");
      BATCHSTORE_RETURN_IF_ERROR(parse_value(*key));
      if (!consume_token(",") && !text_.starts_with('}')) return make_syntax_error("',' or '}'");
    }
    if (layout_.element.bytes == 0 || !has_order_ || !has_shape_) {
      return make_invalid_argument("the .npy header lacks one of 'descr', 'fortran_order' and 'shape'");
    }
    return layout_;
  }

 private:
  absl::Status parse_value(std::string_view key) {
    if (key == "descr") return parse_element_type();
    if (key == "shape") return parse_shape();
    if (key != "fortran_order")
      return make_invalid_argument("unknown .npy header key {}", quote_excerpt(key));
    has_order_ = true;
    layout_.is_fortran_order = consume_token("True");
    if (layout_.is_fortran_order || consume_token("False")) return absl::OkStatus();
    return make_syntax_error("True or False");
  }

  absl::Status parse_element_type() {
    if (consume_token("["))
      return make_invalid_argument("structured dtypes are not supported; save one field");
    const std::optional<std::string_view> description = consume_string();
    if (!description) return make_syntax_error("a dtype string");
    std::string_view code = *description;
    layout_.is_big_endian = code.starts_with('>');
    if (code.find_first_of("<>|=") == 0) code.remove_prefix(1);
    if (code.starts_with('O')) {
      return make_invalid_argument("dtype object (pickled data) is not supported; save a numeric array");
    }
    for (const ElementType& element : kElementTypes) {
      if (element.npy_code != code) continue;
      layout_.element = element;
      return absl::OkStatus();
    }
    return make_invalid_argument("dtype {} is not supported; convert the array with astype()",
                                 quote_excerpt(*description));
  }

  absl::Status parse_shape() {
    has_shape_ = true;
    layout_.shape.clear();
    if (!consume_token("(")) return make_syntax_error("a shape tuple");
    while (!consume_token(")")) {
      uint64_t length = 0;
      const auto [end, error] = std::from_chars(text_.data(), text_.data() + text_.size(), length);
      if (error != std::errc{}) return make_syntax_error("a non-negative 64-bit axis length");
      if (layout_.shape.size() == kMaxAxes)
        return make_invalid_argument("the shape has over {} axes", kMaxAxes);
      layout_.shape.push_back(length);
      text_.remove_prefix(static_cast<size_t>(end - text_.data()));
      consume_token("L");  // Python 2 wrote this suffix.
      if (!consume_token(",") && !text_.starts_with(')')) return make_syntax_error("',' or ')'");
    }
    return absl::OkStatus();
  }

  bool consume_token(std::string_view token) {
    while (!text_.empty() && absl::ascii_isspace(static_cast<unsigned char>(text_.front()))) {
      text_.remove_prefix(1);
    }
    if (!text_.starts_with(token)) return false;
    text_.remove_prefix(token.size());
    return true;
  }

  std::optional<std::string_view> consume_string() {
    for (const std::string_view quote : {"'", "\""}) {
      if (!consume_token(quote)) continue;
      const size_t length = text_.find(quote);
      if (length == std::string_view::npos) break;
      const std::string_view content = text_.substr(0, length);
      text_.remove_prefix(length + 1);
      return content;
    }
    return std::nullopt;
  }

  absl::Status make_syntax_error(std::string_view expected) const {
    return make_invalid_argument("malformed .npy header: expected {} at {}", expected, quote_excerpt(text_));
  }

  std::string_view text_;
  TensorLayout layout_;
  bool has_order_ = false;
  bool has_shape_ = false;
};

}  // namespace

bool has_npy_magic(Bytes file) {
  return file.size() >= kMagic.size() && std::memcmp(file.data(), kMagic.data(), kMagic.size()) == 0;
}

absl::StatusOr<TensorLayout> parse_npy(Bytes file) {
  const std::string_view text(reinterpret_cast<const char*>(file.data()), file.size());
  if (!has_npy_magic(file)) {
    return make_invalid_argument("not a .npy file: it starts with {}, not \"\\x93NUMPY\"",
                                 quote_excerpt(text));
  }
  if (text.size() < kLengthOffset + 4)
    return make_invalid_argument("the file is truncated inside its header");
  const auto major_version = static_cast<uint8_t>(text[kMagic.size()]);
  const auto minor_version = static_cast<uint8_t>(text[kMagic.size() + 1]);
  if (major_version < 1 || major_version > 3 || minor_version != 0) {
    return make_invalid_argument(".npy version {}.{} is not 1.0, 2.0 or 3.0", major_version, minor_version);
  }
  const size_t length_bytes = major_version == 1 ? 2 : 4;
  uint32_t header_bytes = 0;
  std::memcpy(&header_bytes, &text[kLengthOffset], length_bytes);
  if (header_bytes > kMaxHeaderBytes) {
    return make_invalid_argument("the .npy header has {} bytes; the limit is {}", header_bytes,
                                 kMaxHeaderBytes);
  }
  const std::string_view header = text.substr(kLengthOffset + length_bytes, header_bytes);
  if (header.size() < header_bytes) return make_invalid_argument("the file is truncated inside its header");

  absl::StatusOr<TensorLayout> layout = HeaderParser(header).parse_dictionary();
  if (!layout.ok()) return layout;
  layout->data_offset = kLengthOffset + length_bytes + header_bytes;
  BATCHSTORE_RETURN_IF_ERROR(check_file_size(*layout, file.size()));
  return layout;
}

std::string make_npy_header(DataType data_type, uint64_t row_count, uint32_t dimension) {
  const ElementType& element = get_element_type(data_type);
  std::string header = fmt::format("{{'descr': '{}{}', 'fortran_order': False, 'shape': ({}, {}), }}",
                                   element.bytes == 1 ? '|' : '<', element.npy_code, row_count, dimension);
  header.append(kDataAlignment - 1 - (kLengthOffset + 2 + header.size()) % kDataAlignment, ' ');
  header += '\n';
  return std::string(kMagic) + std::string{1, 0, static_cast<char>(header.size()), 0} + header;
}

}  // namespace batchstore

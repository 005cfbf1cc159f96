// Binary encoding of structs for messages, log records and metadata. See docs/formats/wire.md.
//
// Integers and enums are little-endian and fixed-width. Strings, vectors and byte spans start with a 32-bit
// element count. A struct is the concatenation of the members named in BATCHSTORE_FIELDS, or, without that
// macro, its object representation, which must have no padding. A struct with BATCHSTORE_DECLARE_PROTOBUF is
// a 32-bit byte count and its Protocol Buffers message.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "common/check.h"
#include "common/types.h"

#define BATCHSTORE_FIELDS(...)                        \
  auto tie_fields() { return std::tie(__VA_ARGS__); } \
  auto tie_fields() const { return std::tie(__VA_ARGS__); }

// Follows the definition of a struct that is encoded as Protocol Buffers; see common/protobuf_mapping.h.
// NOLINTBEGIN(bugprone-macro-parentheses): `Type` is a name.
#define BATCHSTORE_DECLARE_PROTOBUF(Type)                                   \
  namespace proto {                                                         \
  class Type;                                                               \
  }                                                                         \
  void copy_to_protobuf(const Type& value, proto::Type& message);           \
  [[nodiscard]] bool move_from_protobuf(proto::Type& message, Type& value); \
  Buffer encode_protobuf(const Type& value);                                \
  [[nodiscard]] bool decode_protobuf(Bytes input, Type& value)
// NOLINTEND(bugprone-macro-parentheses)

namespace batchstore::wire {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Record = requires(T value) {
  value.tie_fields();
};
template <typename T>
concept Protobuf = requires(const T& value) {
  encode_protobuf(value);
};
template <typename T>
concept Sequence = requires(T value) {
  value.data();
  value.size();
};
template <typename T>
concept Plain = !Record<T> && !Protobuf<T> && !Sequence<T> && !std::is_same_v<T, bool> &&
                (std::has_unique_object_representations_v<T> || std::is_floating_point_v<T>);

// Passes the encoding of `value` to sink(pointer, size), piece by piece.
template <typename T, typename Sink>
void emit_value(const T& value, Sink& sink) {
  if constexpr (Record<T>) {
    std::apply([&](const auto&... fields) { (emit_value(fields, sink), ...); }, value.tie_fields());
  } else if constexpr (Protobuf<T>) {
    emit_value(encode_protobuf(value), sink);
  } else if constexpr (Sequence<T>) {
    BATCHSTORE_CHECK(value.size() <= UINT32_MAX);
    emit_value(static_cast<uint32_t>(value.size()), sink);
    if constexpr (Plain<typename T::value_type>) {
      if (!value.empty()) sink(value.data(), value.size() * sizeof(typename T::value_type));
    } else {
      for (const auto& element : value) emit_value(element, sink);
    }
  } else {
    static_assert(Plain<T> || std::is_same_v<T, bool>);
    sink(&value, sizeof value);
  }
}

template <typename... Values>
size_t get_encoded_size(const Values&... values) {
  size_t total = 0;
  auto sink = [&](const void*, size_t size) { total += size; };
  (emit_value(values, sink), ...);
  return total;
}

// `output` must hold get_encoded_size(values...) bytes.
template <typename... Values>
void encode_into(std::byte* output, const Values&... values) {
  auto sink = [&](const void* data, size_t size) {
    std::memcpy(output, data, size);
    output += size;
  };
  (emit_value(values, sink), ...);
}

template <typename... Values>
Buffer encode(const Values&... values) {
  Buffer buffer(get_encoded_size(values...));
  encode_into(buffer.data(), values...);
  return buffer;
}

// Decodes `value` from the start of `input` and advances `input`. A Bytes member aliases the input.
template <typename T>
[[nodiscard]] bool consume_value(Bytes& input, T& value) {
  if constexpr (Record<T>) {
    return std::apply([&](auto&... fields) { return (consume_value(input, fields) && ...); },
                      value.tie_fields());
  } else if constexpr (Protobuf<T>) {
    Bytes message;
    return consume_value(input, message) && decode_protobuf(message, value);
  } else if constexpr (Sequence<T>) {
    using Element = typename T::value_type;
    uint32_t count = 0;
    if (!consume_value(input, count)) return false;
    if constexpr (Plain<Element>) {
      const size_t size = count * sizeof(Element);
      if (size > input.size()) return false;
      if constexpr (std::is_same_v<T, Bytes>) {
        value = input.first(size);
      } else {
        value.resize(count);
        if (count != 0) std::memcpy(value.data(), input.data(), size);
      }
      input = input.subspan(size);
    } else {
      value.clear();  // Grows element by element, so that a false count allocates nothing.
      while (value.size() < count) {
        if (!consume_value(input, value.emplace_back())) return false;
      }
    }
    return true;
  } else if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!consume_value(input, byte)) return false;
    value = byte != 0;
    return byte <= 1;
  } else {
    static_assert(Plain<T>);
    if (input.size() < sizeof value) return false;
    std::memcpy(&value, input.data(), sizeof value);
    input = input.subspan(sizeof value);
    return true;
  }
}

// Returns false unless `input` is exactly one encoding of `values`. Enums are not range-checked.
template <typename... Values>
[[nodiscard]] bool decode(Bytes input, Values&... values) {
  return (consume_value(input, values) && ...) && input.empty();
}

}  // namespace batchstore::wire

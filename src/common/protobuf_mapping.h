// Converts between a plain struct and the generated Protocol Buffers class of the same name. Only the .cpp
// files that define mappings include this header and the generated ones. See docs/formats/wire.md.
//
//   member type                                          field type
//   integer, enum, bool, float, class around an integer  a scalar; decoding fails if the value does not fit
//   std::string, Buffer                                  bytes
//   struct with BATCHSTORE_DECLARE_PROTOBUF              its message
//   std::vector of one of the above                      repeated
//   any other type that common/wire.h encodes            bytes, in the positional encoding
//
// A struct that is decoded, changed and stored again has a member `std::string unknown_fields`, which carries
// the fields of newer releases through that cycle.
#pragma once

#include <google/protobuf/message_lite.h>

#include <climits>
#include <concepts>

#include "common/wire.h"

namespace batchstore::wire {

template <typename T>
concept KeepsUnknownFields = requires(T value) {
  value.unknown_fields;
};

template <typename Target, typename Source>
Target convert_scalar(const Source& source) {
  if constexpr (std::is_class_v<Target> || std::is_class_v<Source>) {
    return std::bit_cast<Target>(source);
  } else {
    return static_cast<Target>(source);
  }
}

template <typename Value, typename Field>
void write_field(const Value& value, Field& field) {
  if constexpr (std::is_arithmetic_v<Field>) {
    static_assert(sizeof value <= sizeof field, "the field is narrower than the member");
    field = convert_scalar<Field>(value);
  } else if constexpr (std::derived_from<Field, google::protobuf::MessageLite>) {
    copy_to_protobuf(value, field);
  } else if constexpr (!std::is_same_v<Field, std::string>) {
    field.Reserve(static_cast<int>(value.size()));
    for (const auto& element : value) write_field(element, *field.Add());
  } else if constexpr (std::is_same_v<Value, std::string> || std::is_same_v<Value, Buffer>) {
    field.assign(reinterpret_cast<const char*>(value.data()), value.size());
  } else {
    field.resize(get_encoded_size(value));
    encode_into(reinterpret_cast<std::byte*>(field.data()), value);
  }
}

// Returns false if `field` is no valid `Value`. May move from `field`.
template <typename Field, typename Value>
bool read_field(Field& field, Value& value) {
  if constexpr (std::is_arithmetic_v<Field>) {
    value = convert_scalar<Value>(field);
    return std::is_floating_point_v<Field> || convert_scalar<Field>(value) == field;
  } else if constexpr (std::derived_from<Field, google::protobuf::MessageLite>) {
    return move_from_protobuf(field, value);
  } else if constexpr (!std::is_same_v<Field, std::string>) {
    value.clear();
    value.reserve(field.size());
    for (auto& element : field) {
      if (!read_field(element, value.emplace_back())) return false;
    }
    return true;
  } else if constexpr (std::is_same_v<Value, std::string> || std::is_same_v<Value, Buffer>) {
    const auto* data = reinterpret_cast<const typename Value::value_type*>(field.data());
    value.assign(data, data + field.size());
    return true;
  } else {
    static_assert(!std::is_same_v<Value, Bytes>, "the member would outlive the field that it aliases");
    value = {};
    return field.empty() || decode(std::as_bytes(std::span(field)), value);
  }
}

template <typename Value>
void restore_unknown_fields(const Value& value, google::protobuf::MessageLite& message) {
  if constexpr (KeepsUnknownFields<Value>) {
    BATCHSTORE_CHECK(value.unknown_fields.empty() || message.ParseFromString(value.unknown_fields));
  }
}

// The known fields of `message` have been cleared, so the remainder is unknown.
template <typename Value>
void save_unknown_fields(google::protobuf::MessageLite& message, Value& value) {
  if constexpr (KeepsUnknownFields<Value>) {
    value.unknown_fields = message.ByteSizeLong() == 0 ? std::string() : message.SerializeAsString();
    message.Clear();
  }
}

template <typename Message, typename Value>
Buffer serialize_as(const Value& value) {
  Message message;
  copy_to_protobuf(value, message);
  Buffer buffer(message.ByteSizeLong());
  if (!buffer.empty()) message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer.data()));
  return buffer;
}

template <typename Message, typename Value>
bool parse_as(Bytes input, Value& value) {
  Message message;
  return input.size() <= INT_MAX && message.ParseFromArray(input.data(), static_cast<int>(input.size())) &&
         move_from_protobuf(message, value);
}

}  // namespace batchstore::wire

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names.
// Expands to action(name) for each of up to 64 names.
#define BATCHSTORE_FOR_EACH(action, ...) BATCHSTORE_EXPAND_64(BATCHSTORE_FOR_FIRST(action, __VA_ARGS__))
#define BATCHSTORE_FOR_FIRST(action, name, ...) \
  action(name) __VA_OPT__(BATCHSTORE_FOR_REST BATCHSTORE_PARENTHESES(action, __VA_ARGS__))
#define BATCHSTORE_FOR_REST() BATCHSTORE_FOR_FIRST
#define BATCHSTORE_PARENTHESES ()
#define BATCHSTORE_EXPAND_64(...) \
  BATCHSTORE_EXPAND_16(BATCHSTORE_EXPAND_16(BATCHSTORE_EXPAND_16(BATCHSTORE_EXPAND_16(__VA_ARGS__))))
#define BATCHSTORE_EXPAND_16(...) \
  BATCHSTORE_EXPAND_4(BATCHSTORE_EXPAND_4(BATCHSTORE_EXPAND_4(BATCHSTORE_EXPAND_4(__VA_ARGS__))))
#define BATCHSTORE_EXPAND_4(...) \
  BATCHSTORE_EXPAND(BATCHSTORE_EXPAND(BATCHSTORE_EXPAND(BATCHSTORE_EXPAND(__VA_ARGS__))))
#define BATCHSTORE_EXPAND(...) __VA_ARGS__

// Scalar fields have no mutable_ accessor.
#define BATCHSTORE_WRITE_FIELD(name)                         \
  if constexpr (requires { fields.mutable_##name(); }) {     \
    wire::write_field(value.name, *fields.mutable_##name()); \
  } else {                                                   \
    auto scalar = fields.name();                             \
    wire::write_field(value.name, scalar);                   \
    fields.set_##name(scalar);                               \
  }

// A nested message whose struct cannot keep unknown fields leaves them to its parent.
#define BATCHSTORE_READ_FIELD(name)                                            \
  if constexpr (requires { fields.mutable_##name(); }) {                       \
    if (!wire::read_field(*fields.mutable_##name(), value.name)) return false; \
  } else {                                                                     \
    auto scalar = fields.name();                                               \
    if (!wire::read_field(scalar, value.name)) return false;                   \
  }                                                                            \
  if constexpr (requires { fields.name().ByteSizeLong(); }) {                  \
    if (fields.name().ByteSizeLong() == 0) fields.clear_##name();              \
  } else {                                                                     \
    fields.clear_##name();                                                     \
  }

// Defines the functions of BATCHSTORE_DECLARE_PROTOBUF(Type). The other arguments name the members to encode,
// in any order, without `unknown_fields`. proto::Type must have a field of each name.
#define BATCHSTORE_DEFINE_PROTOBUF(Type, ...)                                                  \
  void copy_to_protobuf(const Type& value, proto::Type& message) {                             \
    wire::restore_unknown_fields(value, message);                                              \
    [&](auto& fields) { BATCHSTORE_FOR_EACH(BATCHSTORE_WRITE_FIELD, __VA_ARGS__) }(message);   \
  }                                                                                            \
  bool move_from_protobuf(proto::Type& message, Type& value) {                                 \
    return [&](auto& fields) {                                                                 \
      BATCHSTORE_FOR_EACH(BATCHSTORE_READ_FIELD, __VA_ARGS__)                                  \
      wire::save_unknown_fields(fields, value);                                                \
      return true;                                                                             \
    }(message);                                                                                \
  }                                                                                            \
  Buffer encode_protobuf(const Type& value) { return wire::serialize_as<proto::Type>(value); } \
  bool decode_protobuf(Bytes input, Type& value) { return wire::parse_as<proto::Type>(input, value); }
// NOLINTEND(bugprone-macro-parentheses)

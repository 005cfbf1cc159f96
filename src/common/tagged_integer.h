// A 64-bit integer that mixes with plain integers, but not with one of another tag.
#pragma once

#include <fmt/format.h>

#include <concepts>
#include <cstdint>
#include <utility>

namespace batchstore {

template <typename Tag>
class TaggedInteger {
 public:
  constexpr TaggedInteger() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr TaggedInteger(std::integral auto value) : value_(static_cast<uint64_t>(value)) {}
  constexpr operator uint64_t() const { return value_; }
  // NOLINTEND(google-explicit-constructor)

  constexpr TaggedInteger& operator+=(uint64_t count) { return *this = value_ + count; }
  constexpr TaggedInteger& operator-=(uint64_t count) { return *this = value_ - count; }
  constexpr TaggedInteger& operator^=(TaggedInteger other) { return *this = value_ ^ other.value_; }
  constexpr TaggedInteger& operator++() { return *this += 1; }
  constexpr TaggedInteger& operator--() { return *this -= 1; }
  constexpr TaggedInteger operator++(int) { return value_++; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, TaggedInteger integer) {
    return Hash::combine(std::move(hash), integer.value_);
  }

 private:
  uint64_t value_ = 0;
};

template <typename Left, typename Right>
concept DifferentTags = !std::same_as<Left, Right>;

template <typename Left, DifferentTags<Left> Right>
bool operator==(TaggedInteger<Left>, TaggedInteger<Right>) = delete;
template <typename Left, DifferentTags<Left> Right>
void operator<=>(TaggedInteger<Left>, TaggedInteger<Right>) = delete;

}  // namespace batchstore

template <typename Tag>
struct fmt::formatter<batchstore::TaggedInteger<Tag>> : fmt::formatter<uint64_t> {};

// A value whose copies share its memory until one of them is edited.
#pragma once

#include <memory>

namespace batchstore {

// Copying is not thread-safe, but a copy may then be read and destroyed on another thread. Each side clones
// the value at its first edit even if the other side is gone, which needs no synchronization with that
// thread.
template <typename Value>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  // NOLINTNEXTLINE(bugprone-copy-constructor-mutates-argument): the value stays the same.
  CopyOnWrite(const CopyOnWrite& other) : value_(other.value_), is_shared_(true) { other.is_shared_ = true; }
  CopyOnWrite(CopyOnWrite&&) noexcept = default;
  CopyOnWrite& operator=(const CopyOnWrite&) = delete;
  CopyOnWrite& operator=(CopyOnWrite&&) noexcept = default;
  ~CopyOnWrite() = default;

  const Value& operator*() const { return *value_; }
  const Value* operator->() const { return value_.get(); }
  bool is_shared() const { return is_shared_; }
  // Invalidates earlier references to the value.
  Value& edit_value() {
    if (is_shared_) value_ = std::make_shared<Value>(*value_);
    is_shared_ = false;
    return *value_;
  }

 private:
  std::shared_ptr<Value> value_ = std::make_shared<Value>();
  mutable bool is_shared_ = false;
};

}  // namespace batchstore

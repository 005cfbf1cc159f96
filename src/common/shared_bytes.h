// An immutable range of a reference-counted allocation. Its copies may be used on any thread.
#pragma once

#include <algorithm>
#include <memory>

#include "common/types.h"

namespace batchstore {

class SharedBytes {
 public:
  // Copies several ranges into one allocation, which lasts as long as any of them.
  class Allocation {
   public:
    explicit Allocation(size_t size) : memory_(std::make_shared_for_overwrite<Memory>(size)) {}

    // The sizes of all calls must add up to at most the allocation's.
    SharedBytes copy_bytes(Bytes bytes) {
      std::byte* target = memory_.get() + used_size_;
      std::ranges::copy(bytes, target);
      used_size_ += bytes.size();
      return bytes.empty() ? SharedBytes() : SharedBytes({memory_, target}, bytes.size());
    }

   private:
    using Memory = std::byte[];  // NOLINT(*-avoid-c-arrays): its size is chosen at run time.

    std::shared_ptr<Memory> memory_;
    size_t used_size_ = 0;
  };

  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes) : SharedBytes(Allocation(bytes.size()).copy_bytes(bytes)) {}

  const std::byte* begin() const { return data_.get(); }
  const std::byte* end() const { return data_.get() + size_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  SharedBytes(std::shared_ptr<const std::byte> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<const std::byte> data_;
  size_t size_ = 0;
};

}  // namespace batchstore

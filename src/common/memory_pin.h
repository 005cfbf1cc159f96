// Keeps the owner of some memory from changing or releasing it. Single-threaded.
#pragma once

#include <cstdint>
#include <memory>

namespace batchstore {

// Memory that lives until its owner and all its pins have released it. The count is not atomic, because an
// atomic instruction keeps the cache misses of consecutive pins from overlapping.
class PinnableMemory {
 public:
  struct Releaser {
    void operator()(PinnableMemory* memory) const {
      if (--memory->reference_count_ == 0) delete memory;
    }
  };

  virtual ~PinnableMemory() = default;

 private:
  friend class MemoryPin;

  size_t reference_count_ = 1;  // The first is its creator's.
};

class MemoryPin {
 public:
  MemoryPin() = default;
  // Adds 1 to `pin_count`, which is part of `memory`, until the destruction.
  MemoryPin(PinnableMemory& memory, uint32_t& pin_count) : pin_count_(&pin_count, {&memory}) {
    ++memory.reference_count_;
    ++pin_count;
  }

  explicit operator bool() const { return pin_count_ != nullptr; }

 private:
  struct Unpinner {
    void operator()(uint32_t* pin_count) const {
      --*pin_count;
      PinnableMemory::Releaser()(memory);
    }

    PinnableMemory* memory;
  };

  std::unique_ptr<uint32_t, Unpinner> pin_count_;
};

}  // namespace batchstore

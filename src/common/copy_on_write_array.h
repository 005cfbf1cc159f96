// A growing array whose copies share the chunks that neither has edited.
#pragma once

#include <array>
#include <vector>

#include "common/copy_on_write.h"

namespace batchstore {

// A copy may be read and destroyed on another thread. After copying, an edit invalidates earlier references.
template <typename Element>
class CopyOnWriteArray {
 public:
  // Includes value-initialized elements after the last one that was edited.
  size_t size() const { return chunks_.size() * kChunkSize; }
  const Element& operator[](size_t index) const { return (*chunks_[index / kChunkSize])[index % kChunkSize]; }
  // `index` is at most size().
  Element& edit_element(size_t index) {
    if (index == size()) chunks_.emplace_back();
    return chunks_[index / kChunkSize].edit_value()[index % kChunkSize];
  }

 private:
  static constexpr size_t kChunkSize = 128;

  std::vector<CopyOnWrite<std::array<Element, kChunkSize>>> chunks_;
};

}  // namespace batchstore

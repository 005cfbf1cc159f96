// The client's cache and its alternatives. access_row returns whether the access was a hit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>

#include "cache/row_store.h"
#include "cache/shared_segment.h"

namespace batchstore::policies {

inline constexpr size_t kRowBytes = 4096;
// With its header and its share of the index.
inline constexpr size_t kStoredRowBytes = (kRowBytes + 64) * 16 / 15;

class Production {
 public:
  explicit Production(size_t row_count)
      : segment_(cache::SharedSegment::open("", row_count * kStoredRowBytes).value()) {}

  bool access_row(uint64_t row) {
    if (store_.read_row({row}, {1, 1}, content_)) return true;
    store_.store_row({row}, 1, 1, content_);
    return false;
  }

 private:
  Buffer content_ = Buffer(kRowBytes);
  std::unique_ptr<cache::SharedSegment> segment_;
  cache::RowStore store_{segment_->get_memory()};
};

class RecencyList {
 public:
  size_t size() const { return index_.size(); }
  uint64_t get_oldest_row() const { return rows_.back(); }

  bool touch_row(uint64_t row) {
    const auto entry = index_.find(row);
    if (entry != index_.end()) rows_.splice(rows_.begin(), rows_, entry->second);
    return entry != index_.end();
  }
  void add_row(uint64_t row) { index_[row] = rows_.insert(rows_.begin(), row); }
  uint64_t remove_row(uint64_t row) {
    rows_.erase(index_.extract(row).mapped());
    return row;
  }
  uint64_t remove_oldest_row() { return remove_row(get_oldest_row()); }

 private:
  std::list<uint64_t> rows_;
  absl::flat_hash_map<uint64_t, std::list<uint64_t>::iterator> index_;
};

class Lru {
 public:
  explicit Lru(size_t row_count) : capacity_(row_count) {}

  bool access_row(uint64_t row) {
    if (rows_.touch_row(row)) return true;
    if (rows_.size() == capacity_) rows_.remove_oldest_row();
    rows_.add_row(row);
    return false;
  }

 private:
  size_t capacity_;
  RecencyList rows_;
};

// A 1% LRU window before a segmented LRU, with admission by a count-min sketch that is halved periodically.
class WindowTinyLfu {
 public:
  explicit WindowTinyLfu(size_t row_count) : capacity_(row_count), counters_(16 * row_count) {}

  bool access_row(uint64_t row) {
    count_access(row);
    if (window_.touch_row(row) || protected_.touch_row(row)) return true;
    if (probation_.touch_row(row)) {
      protected_.add_row(probation_.remove_row(row));
      if (protected_.size() > capacity_ * 79 / 100) probation_.add_row(protected_.remove_oldest_row());
      return true;
    }
    window_.add_row(row);
    if (window_.size() <= capacity_ / 100) return false;
    const uint64_t candidate = window_.remove_oldest_row();
    if (window_.size() + probation_.size() + protected_.size() == capacity_) {
      if (estimate_count(candidate) <= estimate_count(probation_.get_oldest_row())) return false;
      probation_.remove_oldest_row();
    }
    probation_.add_row(candidate);
    return false;
  }

 private:
  static constexpr uint64_t kHashCount = 4;
  static constexpr uint8_t kMaxCount = 15;

  uint8_t& get_counter(uint64_t row, uint64_t hash) {
    return counters_[mix_bits(row * kHashCount + hash) % counters_.size()];
  }
  uint8_t estimate_count(uint64_t row) {
    uint8_t count = kMaxCount;
    for (uint64_t hash = 0; hash < kHashCount; ++hash) count = std::min(count, get_counter(row, hash));
    return count;
  }
  void count_access(uint64_t row) {
    const uint8_t count = std::min<uint8_t>(estimate_count(row) + 1, kMaxCount);
    for (uint64_t hash = 0; hash < kHashCount; ++hash)
      get_counter(row, hash) = std::max(get_counter(row, hash), count);
    if (++access_count_ < 10 * capacity_) return;
    access_count_ /= 2;
    for (uint8_t& counter : counters_) counter /= 2;
  }

  size_t capacity_;
  std::vector<uint8_t> counters_;
  size_t access_count_ = 0;
  RecencyList window_;
  RecencyList probation_;
  RecencyList protected_;
};

}  // namespace batchstore::policies

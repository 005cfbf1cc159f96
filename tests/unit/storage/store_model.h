// What a store must contain now, and what it may contain after a crash.
#pragma once

#include <map>

#include "unit/storage/store_harness.h"

namespace batchstore {

// The tag of each symbol that is not absent.
using StoreContent = std::map<TableId, std::map<StripeId, uint64_t>>;

struct StoreChange {
  enum class Kind : uint8_t { kCreateTable, kDropTable, kRecord, kWrite, kImport };
  Kind kind;
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t tag = 0;  // Also the id of the record of a kRecord or kWrite.
};

class StoreModel {
 public:
  StoreModel(StoreContent content, std::vector<uint64_t> record_ids)
      : initial_content_(content), initial_record_ids_(std::move(record_ids)), content_(std::move(content)) {}

  const StoreContent& get_content() const { return content_; }
  size_t get_change_count() const { return changes_.size(); }

  uint64_t get_tag(TableId table, StripeId stripe) const {
    const auto& symbols = content_.at(table);
    return symbols.contains(stripe) ? symbols.at(stripe) : kAbsentTag;
  }

  void add_change(const StoreChange& change) {
    changes_.push_back(change);
    apply_change(change, content_);
  }

  // Returns the content of each prefix of the changes that explains what a recovered store holds and includes
  // all synced changes. In `found`, kCorruptTag stands for any symbol, so the contents can differ in those.
  std::vector<StoreContent> find_prefixes(const StoreContent& found,
                                          const std::vector<uint64_t>& found_record_ids) const {
    std::vector<StoreContent> prefixes;
    StoreContent content = initial_content_;
    std::vector<uint64_t> record_ids = initial_record_ids_;
    for (size_t length = 0;; ++length) {
      if (length >= synced_count && record_ids == found_record_ids && is_match(content, found))
        prefixes.push_back(content);
      if (length == changes_.size()) return prefixes;
      const StoreChange& change = changes_[length];
      const bool is_lost_import =
          change.kind == StoreChange::Kind::kImport && length >= synced_import_count &&
          !(found.contains(change.table) && found.at(change.table).contains(change.stripe));
      if (!is_lost_import) apply_change(change, content);
      if (change.kind == StoreChange::Kind::kRecord || change.kind == StoreChange::Kind::kWrite)
        record_ids.push_back(change.tag);
    }
  }

  size_t synced_count = 0;         // So many changes are durable, except imports.
  size_t synced_import_count = 0;  // The imports among so many changes are durable.

 private:
  static void apply_change(const StoreChange& change, StoreContent& content) {
    using enum StoreChange::Kind;
    if (change.kind == kCreateTable) content.try_emplace(change.table);
    if (change.kind == kDropTable) content.erase(change.table);
    if (change.kind == kWrite || change.kind == kImport) content[change.table][change.stripe] = change.tag;
  }

  static bool is_match(const StoreContent& expected, const StoreContent& found) {
    const auto is_symbol_match = [](const auto& left, const auto& right) {
      return left.first == right.first && (left.second == right.second || right.second == kCorruptTag);
    };
    return std::ranges::equal(expected, found, [&](const auto& left, const auto& right) {
      return left.first == right.first && std::ranges::equal(left.second, right.second, is_symbol_match);
    });
  }

  StoreContent initial_content_;
  std::vector<uint64_t> initial_record_ids_;
  StoreContent content_;
  std::vector<StoreChange> changes_;
};

}  // namespace batchstore

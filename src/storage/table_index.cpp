#include "storage/table_index.h"

namespace batchstore::storage {

const BucketSummary& TableIndex::get_summary(uint64_t bucket) const {
  static const BucketSummary empty_summary;
  const BucketSummary* summary = buckets_.find_summary(bucket);
  return summary == nullptr ? empty_summary : *summary;
}

bool TableIndex::is_present(StripeId stripe) const {
  return get_summary(get_bucket(stripe)).present.contains(get_index_in_bucket(stripe));
}

StripeSet TableIndex::get_lost_tags(uint64_t bucket) const {
  const auto lost = lost_tags_.find(bucket);
  return lost == lost_tags_.end() ? StripeSet{} : lost->second;
}

std::vector<StripeId> TableIndex::list_lost_symbols() const {
  std::vector<StripeId> stripes;
  for (const auto& [bucket, lost_tags] : lost_tags_) {
    for (const size_t index : lost_tags) stripes.push_back(bucket * get_shape().bucket_stripes + index);
  }
  return stripes;
}

bool TableIndex::has_tag(StripeId stripe) const {
  const BucketSummary& summary = get_summary(get_bucket(stripe));
  const size_t index = get_index_in_bucket(stripe);
  return summary.slot_map.find_slot(index) == nullptr && summary.present.contains(index) &&
         !get_lost_tags(get_bucket(stripe)).contains(index);
}

const MappedSlot* TableIndex::find_slot_map_entry(StripeId stripe) const {
  return get_summary(get_bucket(stripe)).slot_map.find_slot(get_index_in_bucket(stripe));
}

bool TableIndex::prefetch_mapped_slot(StripeId stripe) const {
  const MappedSlot* mapped = find_slot_map_entry(stripe);
  __builtin_prefetch(mapped);
  return mapped != nullptr;
}

std::optional<MappedSlot> TableIndex::find_mapped_slot(StripeId stripe) const {
  const MappedSlot* mapped = find_slot_map_entry(stripe);
  return mapped == nullptr ? std::nullopt : std::optional(*mapped);
}

void TableIndex::visit_mapped_symbols(
    absl::FunctionRef<void(StripeId, const MappedSlot&, bool)> visit_symbol) const {
  buckets_.visit_summaries(0, [&](uint64_t bucket, const BucketSummary& summary) {
    if (summary.slot_map.empty()) return true;
    auto mapped = summary.slot_map.get_slots().begin();
    summary.slot_map.get_stripes().visit_members([&](size_t index) {
      visit_symbol(bucket * get_shape().bucket_stripes + index, *mapped++, summary.is_packed());
    });
    return true;
  });
}

std::optional<StripeId> TableIndex::find_next_symbol(StripeId stripe) const {
  std::optional<StripeId> next;
  buckets_.visit_summaries(get_bucket(stripe), [&](uint64_t bucket, const BucketSummary& summary) {
    const StripeId first_stripe = bucket * get_shape().bucket_stripes;
    const size_t index =
        summary.present.expand_set().find_next(std::max(stripe, first_stripe) - first_stripe);
    if (index < kMaxBucketSymbols) next = first_stripe + index;
    return !next;
  });
  return next;
}

absl::btree_set<InstanceKey> TableIndex::list_segments() const {
  absl::btree_set<InstanceKey> segments;
  buckets_.visit_summaries(0, [&](uint64_t bucket, const BucketSummary& summary) {
    if (!summary.is_packed() && summary.present.expand_set() != summary.slot_map.get_stripes())
      segments.insert(locate_dense_page(definition_, bucket).segment);
    return true;
  });
  visit_mapped_symbols([&](StripeId, const MappedSlot& mapped, bool) {
    segments.insert(locate_mapped_slot(definition_, mapped.slot).segment);
  });
  for (uint64_t offset = 0; offset < packed_bytes_; offset += kMaxSegmentBytes) {
    segments.insert(locate_packed_offset(get_instance(), offset).segment);
  }
  return segments;
}

FileLocation TableIndex::locate_page(uint64_t bucket) const {
  const BucketSummary& summary = get_summary(bucket);
  return summary.is_packed() ? locate_packed_offset(get_instance(), summary.page_offset)
                             : locate_dense_page(definition_, bucket);
}

size_t TableIndex::get_page_bytes(uint64_t bucket) const {
  const BucketSummary& summary = get_summary(bucket);
  return (summary.is_packed() ? summary.page_capacity : get_shape().bucket_stripes) *
         summary.get_entry_bytes();
}

FileLocation TableIndex::locate_slot(StripeId stripe, const IndexEntry& entry) const {
  return get_summary(get_bucket(stripe)).is_packed() ? locate_packed_offset(get_instance(), entry.slot_offset)
                                                     : locate_dense_slot(definition_, stripe);
}

uint64_t TableIndex::find_packed_space(size_t size) const {
  const uint64_t segment_free_bytes = kMaxSegmentBytes - packed_bytes_ % kMaxSegmentBytes;
  return size <= segment_free_bytes ? packed_bytes_ : packed_bytes_ + segment_free_bytes;
}

bool TableIndex::verify_page(uint64_t bucket, Bytes page) const {
  BucketSummary computed;
  visit_page(bucket, page, [&](size_t index, const IndexEntry& entry) {
    computed.toggle_entry(bucket * get_shape().bucket_stripes + index, entry);
  });
  return computed.page_checksum == get_summary(bucket).page_checksum;
}

void TableIndex::visit_page(uint64_t bucket, Bytes page,
                            absl::FunctionRef<void(size_t, const IndexEntry&)> visit_entry) const {
  const StripeSet tagged_stripes = get_tagged_stripes(bucket);
  if (!get_summary(bucket).is_packed()) {
    return tagged_stripes.visit_members(
        [&](size_t index) { visit_entry(index, decode_dense_entry(page, index)); });
  }
  for (size_t page_index = 0, entry_count = tagged_stripes.size(); page_index < entry_count; ++page_index) {
    const auto [entry, index] = decode_packed_entry(page, page_index);
    visit_entry(index, entry);
  }
}

IndexEntry TableIndex::find_entry(StripeId stripe, Bytes page) const {
  const size_t stripe_index = get_index_in_bucket(stripe);
  return get_summary(get_bucket(stripe)).is_packed() ? find_packed_entry(page, stripe_index)
                                                     : decode_dense_entry(page, stripe_index);
}

SlotAddress TableIndex::locate_run(StripeId stripe, const IndexEntry& entry) const {
  return {.table = definition_,
          .first_stripe = stripe,
          .page_location = locate_page(get_bucket(stripe)),
          .offset_in_page = entry.page_index * get_summary(get_bucket(stripe)).get_entry_bytes(),
          .slot_location = locate_slot(stripe, entry)};
}

SlotAddress TableIndex::make_slot_address(const WriteSymbolEntry& entry) const {
  SlotAddress address = locate_run(entry.stripe, entry.index_entry);
  if (get_summary(get_bucket(entry.stripe)).is_packed()) {
    append_packed_entry(entry.index_entry, get_index_in_bucket(entry.stripe), address.entries);
  } else {
    append_dense_entry(entry.index_entry.tag, address.entries);
  }
  return address;
}

SlotAddress TableIndex::make_slot_address(const MapSymbolEntry& entry) const {
  return {.table = definition_,
          .first_stripe = entry.stripe,
          .slot_location = locate_mapped_slot(definition_, entry.mapped.slot)};
}

MovedPage TableIndex::make_moved_page(const MovePageEntry& entry) const {
  return {{get_instance(), entry.bucket}, locate_page(entry.bucket), {entry.page.begin(), entry.page.end()}};
}

void TableIndex::clear_page_entry(BucketSummary& summary, StripeId stripe, const IndexEntry& old_entry) {
  const size_t index = get_index_in_bucket(stripe);
  if (has_tag(stripe)) {
    summary.toggle_entry(stripe, old_entry);
  } else if (summary.present.contains(index)) {
    const auto lost = lost_tags_.find(get_bucket(stripe));
    lost->second.erase(index);
    if (lost->second.empty()) lost_tags_.erase(lost);
  } else {
    summary.present.set_membership(index, true);
    ++symbol_count_;
  }
}

bool TableIndex::apply_entry(const WriteSymbolEntry& entry) {
  if (entry.stripe >= kMaxStripeCount || entry.symbol.size() != get_shape().symbol_bytes ||
      find_mapped_slot(entry.stripe)) {
    return false;
  }
  BucketSummary& summary = buckets_.edit_summary(get_bucket(entry.stripe));
  clear_page_entry(summary, entry.stripe, {entry.old_tag, entry.index_entry.slot_offset});
  summary.toggle_entry(entry.stripe, entry.index_entry);
  summary.originals.set_membership(get_index_in_bucket(entry.stripe), entry.is_original);
  if (summary.is_packed()) {
    packed_bytes_ = std::max(packed_bytes_, entry.index_entry.slot_offset + get_slot_bytes(get_shape()));
  }
  return true;
}

bool TableIndex::apply_entry(const MapSymbolEntry& entry) {
  const uint64_t bucket = get_bucket(entry.stripe);
  if (entry.stripe >= kMaxStripeCount ||
      (!entry.symbol.empty() && entry.symbol.size() != get_shape().symbol_bytes) ||
      (get_summary(bucket).is_packed() && has_tag(entry.stripe))) {
    return false;
  }
  const size_t index = get_index_in_bucket(entry.stripe);
  BucketSummary& summary = buckets_.edit_summary(bucket);
  if (summary.slot_map.find_slot(index) == nullptr) {
    if (entry.is_packed && summary.present.empty() && !summary.is_packed()) summary.page_offset = 0;
    clear_page_entry(summary, entry.stripe, {entry.old_tag});
    summary.originals.set_membership(index, false);
    ++slot_map_size_.symbol_count;
    if (summary.slot_map.empty()) ++slot_map_size_.bucket_count;
  }
  MappedSlot& mapped = buckets_.edit_mapped_slot(summary, index);
  summary.digest ^= mapped.tag ^ entry.mapped.tag;
  mapped = entry.mapped;
  return true;
}

bool TableIndex::apply_entry(const LoseTagsEntry& entry) {
  if (get_summary(entry.bucket).present.empty()) return true;
  BucketSummary& summary = buckets_.edit_summary(entry.bucket);
  summary.digest = 0;
  summary.page_checksum = 0;
  // A packed bucket gets a new page, because buffered runs may still write to the old one.
  summary.page_capacity = 0;
  for (const MappedSlot& mapped : summary.slot_map.get_slots()) summary.digest ^= mapped.tag;
  const StripeSet lost_tags = summary.present.expand_set() - summary.slot_map.get_stripes();
  if (!lost_tags.empty()) lost_tags_[entry.bucket] = lost_tags;
  return true;
}

bool TableIndex::apply_entry(const LoseSymbolEntry& entry) {
  if (is_present(entry.stripe)) return false;
  const bool is_new = buckets_.find_summary(get_bucket(entry.stripe)) == nullptr;
  BucketSummary& summary = buckets_.edit_summary(get_bucket(entry.stripe));
  if (is_new) summary.page_offset = 0;  // A new bucket is packed, and gets its page with its first write.
  summary.present.set_membership(get_index_in_bucket(entry.stripe), true);
  lost_tags_[get_bucket(entry.stripe)].insert(get_index_in_bucket(entry.stripe));
  ++symbol_count_;
  return true;
}

bool TableIndex::apply_entry(const MovePageEntry& entry) {
  const BucketSummary& old_summary = get_summary(entry.bucket);
  const size_t capacity = entry.page.size() / kPackedEntryBytes;
  if (capacity > kMaxBucketSymbols || (!old_summary.is_packed() && !old_summary.present.empty()))
    return false;
  BucketSummary& summary = buckets_.edit_summary(entry.bucket);
  summary.page_offset = entry.page_offset;
  summary.page_capacity = static_cast<uint16_t>(capacity);
  packed_bytes_ = std::max(packed_bytes_, entry.page_offset + entry.page.size());
  return true;
}

bool TableIndex::apply_entry(const BucketEntry& entry) {
  StripeSet present;
  StripeSet originals;
  StripeSet lost_tags;
  Bytes sets = std::as_bytes(std::span(entry.stripe_sets));
  if (!consume_stripe_set(sets, present) || !consume_stripe_set(sets, originals) ||
      !consume_stripe_set(sets, lost_tags) || buckets_.find_summary(entry.bucket) != nullptr ||
      present.find_next(get_shape().bucket_stripes) != kMaxBucketSymbols) {
    return false;
  }
  buckets_.edit_summary(entry.bucket) = {.present = CompactStripeSet(present),
                                         .originals = CompactStripeSet(originals),
                                         .digest = entry.digest,
                                         .page_checksum = entry.page_checksum,
                                         .page_offset = entry.page_offset,
                                         .page_capacity = entry.page_capacity};
  symbol_count_ += present.size();
  if (!lost_tags.empty()) lost_tags_[entry.bucket] = lost_tags;
  return true;
}

bool TableIndex::apply_entry(const SlotMapEntry& entry) {
  StripeSet stripes;
  Bytes encoded = std::as_bytes(std::span(entry.stripe_set));
  if (!consume_stripe_set(encoded, stripes) || stripes.empty() || stripes.size() != entry.slots.size() ||
      !get_summary(entry.bucket).slot_map.empty() || !(stripes - get_tagged_stripes(entry.bucket)).empty()) {
    return false;
  }
  buckets_.edit_summary(entry.bucket).slot_map = {stripes, entry.slots};
  slot_map_size_.symbol_count += entry.slots.size();
  ++slot_map_size_.bucket_count;
  return true;
}

bool TableIndex::apply_entry(const PackedSizeEntry& entry) {
  packed_bytes_ = entry.packed_bytes;
  return true;
}

void TableIndex::add_imported_symbols(StripeId first_stripe, std::span<const uint64_t> tags,
                                      bool are_originals) {
  BucketSummary& summary = buckets_.edit_summary(get_bucket(first_stripe));
  StripeSet imported;
  for (size_t i = 0; i < tags.size(); ++i) {
    imported.insert(get_index_in_bucket(first_stripe) + i);
    summary.toggle_entry(first_stripe + i, {.tag = tags[i]});
  }
  summary.present = CompactStripeSet(summary.present.expand_set() | imported);
  if (are_originals) summary.originals = CompactStripeSet(summary.originals.expand_set() | imported);
  symbol_count_ += tags.size();
}

void TableIndex::emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const {
  emit_entry(get_shape().id < kExtensionFlag ? LogEntry(definition_) : CreateExtensionEntry{definition_});
  emit_entry(PackedSizeEntry{get_shape().id, packed_bytes_});
  // These keep their memory from one bucket to the next.
  LogEntry bucket_entry = BucketEntry{};
  LogEntry map_entry = SlotMapEntry{};
  buckets_.visit_summaries(0, [&](uint64_t bucket, const BucketSummary& summary) {
    auto& entry = std::get<BucketEntry>(bucket_entry);
    entry = {get_shape().id,
             bucket,
             summary.digest,
             summary.page_checksum,
             summary.page_offset,
             summary.page_capacity,
             std::move(entry.stripe_sets)};
    entry.stripe_sets.clear();
    for (const StripeSet& stripes :
         {summary.present.expand_set(), summary.originals.expand_set(), get_lost_tags(bucket)}) {
      encode_stripe_set(stripes, entry.stripe_sets);
    }
    emit_entry(bucket_entry);
    if (summary.slot_map.empty()) return true;
    auto& map = std::get<SlotMapEntry>(map_entry);
    map.table = get_shape().id;
    map.bucket = bucket;
    map.stripe_set.clear();
    encode_stripe_set(summary.slot_map.get_stripes(), map.stripe_set);
    map.slots.assign(summary.slot_map.get_slots().begin(), summary.slot_map.get_slots().end());
    emit_entry(map_entry);
    return true;
  });
}

}  // namespace batchstore::storage

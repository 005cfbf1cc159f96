#include "metadata/catalog_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace batchstore {
namespace {

// The square root of kMaxTableCount, which minimizes the bytes written per change of a full catalog.
constexpr size_t kMaxHeadTableCount = 32;

using RevisionCallback = absl::AnyInvocable<void(absl::StatusOr<int64_t>)>;

CatalogHead make_head(Catalog catalog, uint64_t base_generation) {
  CatalogHead head{std::move(catalog), base_generation};
  std::erase_if(head.catalog.tables, [&](const TableSpec& table) {
    const bool is_in_base = base_generation != 0 && table.generation <= base_generation;
    if (is_in_base) head.omitted_tables.push_back(table.id);
    return is_in_base;
  });
  return head;
}

// Stores `stored` as the base if the head is unchanged after the base's revision has been read. So the base
// never goes back behind one that a head relies on.
void write_base(MetadataStore& store, StoredCatalog stored, RevisionCallback on_result) {
  store.read_key(kCatalogBaseKey, [&store, stored = std::move(stored), on_result = std::move(on_result)](
                                      const absl::StatusOr<MetadataEntry>& base) mutable {
    if (!base.ok()) return on_result(base.status());
    store.read_key(kCatalogKey,
                   [&store, stored = std::move(stored), on_result = std::move(on_result),
                    base_revision = base->revision](const absl::StatusOr<MetadataEntry>& head) mutable {
                     if (!head.ok()) return on_result(head.status());
                     if (head->revision != stored.revision)
                       return on_result(absl::AbortedError("the catalog has changed"));
                     store.compare_and_swap(kCatalogBaseKey, base_revision,
                                            encode_metadata(CatalogHead{std::move(stored.value.catalog)}),
                                            std::move(on_result));
                   });
  });
}

}  // namespace

void complete_catalog(CatalogHead& head, const Catalog& base) {
  if (head.omitted_tables.empty() || base.generation < head.base_generation ||
      !head.catalog.descends_from(base.get_version()))
    return;
  absl::flat_hash_set<TableId> omitted(head.omitted_tables.begin(), head.omitted_tables.end());
  for (const TableSpec& table : base.tables) {
    if (omitted.erase(table.id) != 0) head.catalog.tables.push_back(table);
  }
  std::ranges::sort(head.catalog.tables, {}, &TableSpec::id);
  head.omitted_tables.assign(omitted.begin(), omitted.end());
}

void read_stored_catalog(MetadataStore& store, const Catalog* cached,
                         absl::AnyInvocable<void(absl::StatusOr<StoredCatalog>)> on_result) {
  store.read_key(kCatalogKey, [&store, cached, on_result = std::move(on_result)](
                                  const absl::StatusOr<MetadataEntry>& head_entry) mutable {
    absl::StatusOr<StoredCatalog> stored = decode_metadata<CatalogHead>(head_entry);
    if (stored.ok() && cached != nullptr) complete_catalog(stored->value, *cached);
    if (!stored.ok() || stored->value.omitted_tables.empty()) return on_result(std::move(stored));
    store.read_key(kCatalogBaseKey, [head = *std::move(stored), on_result = std::move(on_result)](
                                        const absl::StatusOr<MetadataEntry>& base_entry) mutable {
      const absl::StatusOr<StoredCatalog> base = decode_metadata<CatalogHead>(base_entry);
      if (!base.ok()) return on_result(base.status());
      complete_catalog(head.value, base->value.catalog);
      on_result(std::move(head));
    });
  });
}

void write_stored_catalog(MetadataStore& store, StoredCatalog stored, Catalog catalog,
                          RevisionCallback on_result) {
  const int64_t revision = stored.revision;
  if (const CatalogHead head = make_head(catalog, stored.value.base_generation);
      head.catalog.tables.size() <= kMaxHeadTableCount) {
    return store.compare_and_swap(kCatalogKey, revision, encode_metadata(head), std::move(on_result));
  }
  Buffer head = encode_metadata(make_head(std::move(catalog), stored.value.catalog.generation));
  write_base(store, std::move(stored),
             [&store, revision, head = std::move(head),
              on_result = std::move(on_result)](const absl::StatusOr<int64_t>& base_revision) mutable {
               if (!base_revision.ok()) return on_result(base_revision);
               store.compare_and_swap(kCatalogKey, revision, std::move(head), std::move(on_result));
             });
}

}  // namespace batchstore

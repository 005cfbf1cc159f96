#include "server/repair/digests.h"

#include "protocol/row_record.h"

namespace batchstore {
namespace {

constexpr size_t kMaxExaminedBuckets = 65536;  // Per list, including those that the requester does not hold.

using ValuesCallback = absl::AnyInvocable<void(std::vector<uint64_t>)>;

// XORs the retained deltas of a bucket into `digests`, which has one element or one per stripe.
void add_retained_deltas(const ServerContext& context, TableId table, uint64_t bucket,
                         uint32_t bucket_stripes, CommitIndex read_index, std::span<uint64_t> digests) {
  const StripeId first = bucket * bucket_stripes;
  context.state.get_ledger().visit_deltas(
      {table, first}, {table, first + bucket_stripes - 1}, [&](const RowKey& row, const Delta& delta) {
        if (delta.absorption == Absorption::kAbsorbed || delta.is_pending() || delta.first_index > read_index)
          return;
        // The stored symbol may or may not contain a fetched or rolled-forward delta. A wrong guess could
        // match the error of the asking server, whereas a random digest makes it decode the symbol.
        // The tag of an image would hide an outdated stored symbol, which a snapshot or a restore may need.
        const bool is_certain =
            !delta.is_missing() && delta.absorption == Absorption::kNotAbsorbed && !delta.is_image;
        digests[(row.stripe - first) % digests.size()] ^=
            is_certain ? read_trailer(delta.bytes).hash : context.environment.runtime.generate_random();
      });
}

// The stored symbol may be one that an unfinished restore has rolled back, if its snapshot has its own.
void add_restored_stripes(const ServerContext& context, const SymbolStore& store, TableId table,
                          uint64_t bucket, uint32_t bucket_stripes, std::span<uint64_t> digests) {
  const StripeId first = bucket * bucket_stripes;
  for (const RestoreCut& cut : context.state.get_unfinished_restores()) {
    if (cut.table != table) continue;
    for (std::optional<StripeId> stripe = store.find_next_symbol(cut.snapshot, first);
         stripe && *stripe < first + bucket_stripes;
         stripe = store.find_next_symbol(cut.snapshot, *stripe + 1)) {
      BATCHSTORE_PROBE("catch_up.digest_during_restore");
      digests[(*stripe - first) % digests.size()] = context.environment.runtime.generate_random();
      if (digests.size() == 1) return;
    }
  }
}

bool can_answer(const ServerContext& context, const DigestRequest& request) {
  const TableEntry* table = context.state.get_tables().find_visible_table(request.table);
  return context.session.is_serving() && request.position == context.state.get_position() &&
         table != nullptr && context.state.is_table_complete(*table) &&
         context.state.get_applied_index() >= request.read_index;
}

std::vector<uint64_t> list_used_buckets(const ServerContext& context, const SymbolStore& store,
                                        const TableEntry& table, const DigestRequest& request) {
  const Placement& placement = table.placement;
  const uint32_t bucket_stripes = placement.get_bucket_stripes();
  absl::btree_set<uint64_t> buckets;
  const auto add_bucket = [&](StripeId stripe) {
    if (!context.environment.layout->get_symbol_slots(placement.get_pattern(stripe), request.requester)
             .empty()) {
      buckets.insert(stripe / bucket_stripes);
    }
  };
  uint64_t end_bucket = request.buckets[0];
  for (size_t count = 0; count < kMaxExaminedBuckets && buckets.size() < kMaxDigestBuckets &&
                         end_bucket < placement.get_bucket_count();
       ++count) {
    const std::optional<StripeId> stripe = store.find_next_symbol(request.table, end_bucket * bucket_stripes);
    end_bucket = stripe ? *stripe / bucket_stripes + 1 : placement.get_bucket_count();
    if (stripe) add_bucket(*stripe);
  }
  context.state.get_ledger().visit_deltas({request.table, request.buckets[0] * bucket_stripes},
                                          {request.table, end_bucket * bucket_stripes - 1},
                                          [&](const RowKey& row, const Delta&) { add_bucket(row.stripe); });
  buckets.insert(end_bucket);
  return {buckets.begin(), buckets.end()};
}

std::vector<uint64_t> compute_bucket_digests(const ServerContext& context, const SymbolStore& store,
                                             const TableEntry& table, const DigestRequest& request) {
  std::vector<uint64_t> digests;
  for (const uint64_t bucket : request.buckets) {
    uint64_t& digest = digests.emplace_back(store.get_bucket_digest(request.table, bucket));
    // Without a lost tag, the digest could equal that of a server that lacks the symbol.
    if (!store.list_lost_tags(request.table, bucket).empty())
      digest = context.environment.runtime.generate_random();
    add_retained_deltas(context, request.table, bucket, table.placement.get_bucket_stripes(),
                        request.read_index, {&digest, 1});
    add_restored_stripes(context, store, request.table, bucket, table.placement.get_bucket_stripes(),
                         {&digest, 1});
  }
  return digests;
}

void read_tags(const ServerContext& context, SymbolStore& store, const TableEntry& table,
               const DigestRequest& request, ValuesCallback on_tags) {
  struct Collection {
    std::vector<uint64_t> tags;
    size_t remaining_count = 0;
    ValuesCallback on_tags;
  };
  const uint32_t bucket_stripes = table.placement.get_bucket_stripes();
  const auto collection =
      std::make_shared<Collection>(Collection{std::vector<uint64_t>(request.buckets.size() * bucket_stripes),
                                              request.buckets.size(), std::move(on_tags)});
  for (size_t index = 0; index < request.buckets.size(); ++index) {
    const std::span<uint64_t> output =
        std::span(collection->tags).subspan(index * bucket_stripes, bucket_stripes);
    const uint64_t bucket = request.buckets[index];
    auto on_read = [=, &context, &store, id = request.table,
                    read_index = request.read_index](std::span<const uint64_t> tags) {
      std::ranges::copy(tags, output.begin());
      for (size_t offset = tags.size(); offset < output.size(); ++offset) {
        const StripeId stripe = bucket * bucket_stripes + offset;
        if (store.find_next_symbol(id, stripe) == stripe)
          output[offset] = context.environment.runtime.generate_random();
      }
      add_retained_deltas(context, id, bucket, bucket_stripes, read_index, output);
      add_restored_stripes(context, store, id, bucket, bucket_stripes, output);
      if (--collection->remaining_count == 0) collection->on_tags(std::move(collection->tags));
    };
    store.read_bucket_tags(request.table, bucket, std::move(on_read));
  }
}

// The store has no digest in memory for a bucket that shares its index page.
bool has_merged_buckets(const SymbolStore& store, const TableEntry& table, const DigestRequest& request) {
  const uint32_t bucket_stripes = table.placement.get_bucket_stripes();
  return std::ranges::any_of(request.buckets, [&](uint64_t bucket) {
    const PageStripes page = store.get_page_stripes(request.table, bucket * bucket_stripes);
    return page.end - page.first > bucket_stripes;
  });
}

void read_bucket_digests(const ServerContext& context, SymbolStore& store, const TableEntry& table,
                         const DigestRequest& request, ValuesCallback on_digests) {
  read_tags(context, store, table, request,
            [bucket_stripes = table.placement.get_bucket_stripes(),
             on_digests = std::move(on_digests)](const std::vector<uint64_t>& tags) mutable {
              std::vector<uint64_t> digests(tags.size() / bucket_stripes);
              for (size_t index = 0; index < tags.size(); ++index)
                digests[index / bucket_stripes] ^= tags[index];
              on_digests(std::move(digests));
            });
}

std::vector<uint16_t> count_bucket_symbols(const SymbolStore& store, const DigestRequest& request) {
  std::vector<uint16_t> counts;
  if (request.kind != DigestKind::kBucketDigests) return counts;
  for (const uint64_t bucket : request.buckets)
    counts.push_back(static_cast<uint16_t>(store.get_bucket_content(request.table, bucket).present.size()));
  return counts;
}

bool is_well_formed(const ServerContext& context, const DigestRequest& request) {
  return request.kind <= DigestKind::kUsedBuckets && !request.buckets.empty() &&
         request.buckets.size() <= (request.kind == DigestKind::kTags ? kMaxTagBuckets : kMaxDigestBuckets) &&
         request.requester < context.environment.layout->get_parameters().position_count;
}

}  // namespace

void compute_digests(const ServerContext& context, SymbolStore& store, const DigestRequest& request,
                     ValuesCallback on_values) {
  const TableEntry& table = *context.state.get_tables().find_table(request.table);
  switch (request.kind) {
    case DigestKind::kBucketDigests:
      if (has_merged_buckets(store, table, request))
        return read_bucket_digests(context, store, table, request, std::move(on_values));
      return on_values(compute_bucket_digests(context, store, table, request));
    case DigestKind::kTags:
      return read_tags(context, store, table, request, std::move(on_values));
    case DigestKind::kUsedBuckets:
      return on_values(list_used_buckets(context, store, table, request));
  }
}

bool handle_digest_request(const ServerContext& context, SymbolStore& store, ConnectionId connection,
                           const DigestRequest& request) {
  if (!is_well_formed(context, request)) return false;
  const DigestReply refusal{request.request_id, ReplyCode::kUnavailable};
  if (!can_answer(context, request)) {
    context.send(connection, refusal);
    return true;
  }
  const uint64_t bucket_count =
      context.state.get_tables().find_table(request.table)->placement.get_bucket_count();
  if (std::any_of(request.buckets.begin(), request.buckets.end(),
                  [&](uint64_t bucket) { return bucket >= bucket_count; })) {
    return false;
  }
  compute_digests(context, store, request,
                  [&context, &store, connection, request, refusal](std::vector<uint64_t> values) {
                    if (!can_answer(context, request)) return context.send(connection, refusal);
                    context.send(connection,
                                 DigestReply{request.request_id, ReplyCode::kOk, std::move(values),
                                             count_bucket_symbols(store, request), store.get_symbol_count()});
                  });
  return true;
}

}  // namespace batchstore

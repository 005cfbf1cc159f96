#include "server/digests.h"

#include "protocol/row_record.h"

namespace batchstore {
namespace {

// XORs the retained deltas of a bucket into `digests`, which has one element or one per stripe.
void add_retained_deltas(const ServerContext& context, TableId table, uint64_t bucket,
                         uint32_t bucket_stripes, CommitIndex snapshot, std::span<uint64_t> digests) {
  const StripeId first = bucket * bucket_stripes;
  context.state.get_ledger().visit_deltas(
      {table, first}, {table, first + bucket_stripes - 1}, [&](const RowKey& row, const Delta& delta) {
        if (delta.is_absorbed || delta.index == 0 || delta.index > snapshot) return;
        // The stored symbol may or may not contain a missing or rolled-forward delta. A wrong guess could
        // match the error of the asking server, whereas a random digest makes it decode the symbol.
        const bool is_certain = !delta.is_missing() && delta.prepare_epoch == get_stamp_epoch(delta.version);
        digests[(row.stripe - first) % digests.size()] ^=
            is_certain ? read_trailer(delta.bytes).hash : context.environment.runtime.generate_random();
      });
}

bool can_answer(const ServerContext& context, const DigestRequest& request) {
  const TableEntry* table = context.state.get_tables().find_visible_table(request.table);
  return context.session.is_serving && request.position == context.state.get_position() && table != nullptr &&
         context.state.is_table_complete(*table) && context.state.get_applied_index() >= request.snapshot;
}

}  // namespace

void compute_digests(const ServerContext& context, const DigestRequest& request,
                     absl::AnyInvocable<void(std::vector<uint64_t>)> on_digests) {
  SymbolStore& store = context.replica.get_store();
  const TableId table = request.table;
  const uint32_t bucket_stripes =
      context.state.get_tables().find_table(table)->placement.get_bucket_stripes();
  if (!request.per_stripe || request.buckets.empty()) {
    std::vector<uint64_t> digests;
    for (const uint64_t bucket : request.buckets) {
      uint64_t& digest = digests.emplace_back(store.get_bucket_digest(table, bucket));
      // Without a damaged tag, the digest could equal that of a server that has lost the symbol.
      if (store.has_damaged_tags(table, bucket)) digest = context.environment.runtime.generate_random();
      add_retained_deltas(context, table, bucket, bucket_stripes, request.snapshot, {&digest, 1});
    }
    return on_digests(std::move(digests));
  }
  struct Collection {
    std::vector<uint64_t> digests;
    size_t remaining_count = 0;
    absl::AnyInvocable<void(std::vector<uint64_t>)> on_digests;
  };
  const auto collection =
      std::make_shared<Collection>(Collection{std::vector<uint64_t>(request.buckets.size() * bucket_stripes),
                                              request.buckets.size(), std::move(on_digests)});
  for (size_t index = 0; index < request.buckets.size(); ++index) {
    const std::span<uint64_t> digests =
        std::span(collection->digests).subspan(index * bucket_stripes, bucket_stripes);
    const uint64_t bucket = request.buckets[index];
    store.read_bucket_tags(
        table, bucket, [=, &context, snapshot = request.snapshot](std::span<const uint64_t> tags) {
          for (size_t stripe = 0; stripe < digests.size(); ++stripe) {
            digests[stripe] = tags.empty() ? context.environment.runtime.generate_random() : tags[stripe];
          }
          add_retained_deltas(context, table, bucket, bucket_stripes, snapshot, digests);
          if (--collection->remaining_count == 0) collection->on_digests(std::move(collection->digests));
        });
  }
}

bool handle_digest_request(const ServerContext& context, ConnectionId connection,
                           const DigestRequest& request) {
  if (request.buckets.size() > (request.per_stripe ? kMaxTagBuckets : kMaxDigestBuckets)) return false;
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
  compute_digests(context, request, [&context, connection, request, refusal](std::vector<uint64_t> digests) {
    const DigestReply reply{request.request_id, ReplyCode::kOk, std::move(digests)};
    context.send(connection, can_answer(context, request) ? reply : refusal);
  });
  return true;
}

}  // namespace batchstore

#include "server/repair/digest_comparison.h"

#include "server/repair/digests.h"

namespace batchstore {

std::vector<StripeId> list_differing_stripes(const Placement& placement, std::span<const uint64_t> buckets,
                                             std::span<const uint64_t> differences) {
  const uint32_t bucket_stripes = placement.get_bucket_stripes();
  std::vector<StripeId> stripes;
  for (size_t index = 0; index < differences.size(); ++index) {
    const StripeId stripe = buckets[index / bucket_stripes] * bucket_stripes + index % bucket_stripes;
    if (differences[index] != 0 && stripe < placement.get_stripe_count()) stripes.push_back(stripe);
  }
  return stripes;
}

DigestComparison::DigestComparison(const ServerContext& context, Replica& replica, PeerLinks& links)
    : context_(context),
      replica_(replica),
      links_(links),
      timer_(context.environment.runtime.create_timer([this] { finish(); })) {}

void DigestComparison::start(const TableEntry& table, std::span<const uint64_t> buckets, DigestKind kind,
                             ResultCallback on_result) {
  cancel();
  on_result_ = std::move(on_result);
  kind_ = kind;
  if (kind == DigestKind::kUsedBuckets ? !assign_all_patterns() : !assign_buckets(table, buckets)) {
    avoided_ = {};
    awaited_.clear();
    return timer_->set_deadline({});
  }
  digests_per_bucket_ = kind == DigestKind::kTags ? table.placement.get_bucket_stripes() : 1;
  if (kind != DigestKind::kUsedBuckets) result_.assign(buckets.size() * digests_per_bucket_, 0);
  symbol_counts_.assign(kind == DigestKind::kBucketDigests ? buckets.size() : 0, 0);
  timer_->set_deadline(context_.get_time() + context_.get_timing().get_settle_timeout());
  const Position own_position = context_.state.get_position();
  DigestRequest request{.request_id = request_id_,
                        .table = table.spec.id,
                        .requester = own_position,
                        .read_index = context_.state.get_stable_index(),
                        .kind = kind};
  for (const auto& [peer, indexes] : awaited_) {
    if (peer == own_position) continue;
    request.position = peer;
    request.buckets.clear();
    for (const size_t index : indexes) request.buckets.push_back(buckets[index]);
    context_.send(links_.get_connection(peer), request);
  }
  request.buckets.assign(buckets.begin(), buckets.end());
  compute_digests(context_, replica_.get_store(), request,
                  [this, own_position, id = request_id_](const std::vector<uint64_t>& values) {
                    if (id == request_id_) add_values(own_position, values);
                  });
}

std::optional<PositionSet> DigestComparison::find_recovery_set(Pattern pattern, PositionSet down) const {
  const Layout& layout = *context_.environment.layout;
  const Position own_position = context_.state.get_position();
  for (size_t position = 0; position < layout.get_parameters().position_count; ++position) {
    if (position == own_position || !context_.session.get_readable().contains(position))
      down.insert(position);
  }
  return layout.find_recovery_set({pattern, own_position}, down);
}

bool DigestComparison::has_recovery_sets() const {
  const Layout& layout = *context_.environment.layout;
  for (Pattern pattern = 0; pattern < layout.get_parameters().pattern_count; ++pattern) {
    if (!layout.get_symbol_slots(pattern, context_.state.get_position()).empty() &&
        !find_recovery_set(pattern, {}))
      return false;
  }
  return true;
}

// A bucket that is empty on every server of one recovery set has only zero symbols at this position.
bool DigestComparison::assign_all_patterns() {
  const Layout& layout = *context_.environment.layout;
  const Position own_position = context_.state.get_position();
  awaited_[own_position] = {0};
  for (Pattern pattern = 0; pattern < layout.get_parameters().pattern_count; ++pattern) {
    if (layout.get_symbol_slots(pattern, own_position).empty()) continue;
    const std::optional<PositionSet> peers = find_recovery_set(pattern, avoided_);
    if (!peers) return false;
    for (const Position peer : *peers) awaited_[peer] = {0};
  }
  return true;
}

bool DigestComparison::assign_buckets(const TableEntry& table, std::span<const uint64_t> buckets) {
  const Layout& layout = *context_.environment.layout;
  const Position own_position = context_.state.get_position();
  std::optional<PositionSet> peers;
  for (size_t index = 0; index < buckets.size(); ++index) {
    if (!peers || layout.get_parameters().is_replicated) {
      const Pattern pattern =
          table.placement.get_pattern(buckets[index] * table.placement.get_bucket_stripes());
      peers = find_recovery_set(pattern, avoided_);
      if (!peers) return false;
    }
    for (const Position peer : *peers) awaited_[peer].push_back(index);
    awaited_[own_position].push_back(index);
  }
  return true;
}

void DigestComparison::cancel() {
  ++request_id_;
  timer_->cancel();
  awaited_.clear();
  result_.clear();
  on_result_ = nullptr;
}

void DigestComparison::handle_reply(Position peer, const DigestReply& reply) {
  const auto indexes = awaited_.find(peer);
  if (reply.request_id != request_id_ || indexes == awaited_.end()) return;
  const bool has_valid_size = kind_ == DigestKind::kUsedBuckets
                                  ? !reply.values.empty()
                                  : reply.values.size() == indexes->second.size() * digests_per_bucket_;
  if (reply.code != ReplyCode::kOk || !has_valid_size ||
      reply.symbol_counts.size() != (kind_ == DigestKind::kBucketDigests ? reply.values.size() : 0)) {
    awaited_ = {{peer, {}}};
    return finish();
  }
  peer_symbol_count_ = reply.store_symbol_count;
  for (size_t index = 0; index < reply.symbol_counts.size(); ++index) {
    uint16_t& count = symbol_counts_[indexes->second[index]];
    count = std::max(count, reply.symbol_counts[index]);
  }
  add_values(peer, reply.values);
}

void DigestComparison::add_values(Position source, std::span<const uint64_t> values) {
  const auto indexes = awaited_.extract(source);
  if (awaited_.empty()) timer_->set_deadline({});
  if (kind_ == DigestKind::kUsedBuckets) return merge_bucket_list(values);
  for (size_t digest = 0; digest < values.size(); ++digest) {
    const size_t bucket_index = indexes.mapped()[digest / digests_per_bucket_];
    result_[bucket_index * digests_per_bucket_ + digest % digests_per_bucket_] ^= values[digest];
  }
}

// The union ends where the shortest list does.
void DigestComparison::merge_bucket_list(std::span<const uint64_t> buckets) {
  const uint64_t end_bucket = result_.empty() ? buckets.back() : std::min(result_.back(), buckets.back());
  std::vector<uint64_t> merged;
  std::ranges::set_union(result_, buckets, std::back_inserter(merged));
  merged.erase(std::ranges::upper_bound(merged, end_bucket), merged.end());
  merged.resize(std::min(merged.size(), kMaxDigestBuckets + 1));
  result_ = std::move(merged);
}

void DigestComparison::finish() {
  for (const auto& [peer, indexes] : awaited_) {
    BATCHSTORE_PROBE("catch_up.peer_failed");
    avoided_.insert(peer);
    result_.clear();
  }
  ResultCallback on_result = std::move(on_result_);
  std::vector<uint64_t> result = std::move(result_);
  cancel();
  on_result(std::move(result));
}

}  // namespace batchstore

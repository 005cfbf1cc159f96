#include "unit/client/scripted_cluster.h"

#include <gmock/gmock.h>

#include "cache/host_cache.h"
#include "protocol/row_record.h"

namespace batchstore::client {

void ScriptedCluster::start_client(const ClientOptions& options, uint32_t read_budget) {
  config_ = simulation::make_config({.spares_per_group = 1, .read_budget = read_budget});
  for (ServerId server = 0; server < 7; ++server) view_.members.push_back({.server = server});
  cache_segment_ =
      cache::SharedSegment::open("", cache::HostCache::get_memory_bytes(options.cache_bytes)).value();
  core_ =
      std::make_unique<ClientCore>(config_, layout_, process_.get_runtime(), network_, options,
                                   options.cache_bytes == 0 ? MutableBytes() : cache_segment_->get_memory());
}

PendingCall& ScriptedCluster::start_lookup(std::vector<int64_t> ids, Duration timeout) {
  PendingCall& call = calls_.emplace_back(PendingCall{.ids = std::move(ids)});
  call.id = core_->get_rows(table_, call.ids, call.rows, call.versions, get_time() + timeout,
                            [&call](Status status) { call.result = std::move(status); });
  EXPECT_FALSE(call.result);
  run_for(500us);
  return call;
}

PendingCall& ScriptedCluster::start_write(WriteKind kind, std::vector<int64_t> ids, Duration timeout) {
  PendingCall& call = calls_.emplace_back(PendingCall{.ids = std::move(ids)});
  for (size_t index = 0; index < call.ids.size(); ++index)
    call.rows[index * kRowBytes] = static_cast<std::byte>(index);
  call.id = core_->write_rows(table_, kind, call.ids, call.rows, 0, call.versions, get_time() + timeout,
                              [&call](Status status) { call.result = std::move(status); });
  run_for(500us);
  return call;
}

void ScriptedCluster::run_for(Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 100us) {
    world_.events.run_for(100us);
    for (const auto& [connection, host, request] : network_.take_messages<ViewRequest>()) {
      if (silent_hosts_.contains(host)) continue;
      const ReplyCode code = host == leader_ ? ReplyCode::kOk : ReplyCode::kNotLeader;
      network_.deliver_message(connection, ViewReply{request.request_id, code, view_, commit_index_, 1});
    }
  }
}

PlanReply ScriptedCluster::make_plan(const PlanRequest& request) const {
  PlanReply reply{.request_id = request.request_id,
                  .term = view_.term,
                  .roster_epoch = view_.roster_epoch,
                  .read_index = commit_index_,
                  .change_log_id = change_log_id_,
                  .cache_cursor = changes_.size()};
  if (request.change_log_id == change_log_id_)
    reply.changes.assign(changes_.begin() + static_cast<int64_t>(request.cache_cursor), changes_.end());
  PositionSet down = view_.get_positions(MemberState::kOut);
  reply.readable = view_.get_positions(MemberState::kInSync);
  for (const Position position : request.excluded) down.insert(position);
  std::vector<PlanItem> items = request.items;
  for (uint32_t index = 0; index < request.cached_items.size(); ++index) {
    const PlanItem& item = request.cached_items[index];
    const uint64_t cursor =
        request.cache_cursor - (request.cached_ages.empty() ? 0 : request.cached_ages[index]);
    if (request.change_log_id == change_log_id_ &&
        std::ranges::count(std::span(changes_).subspan(cursor), request.get_row_key(item)) == 0)
      continue;
    reply.changed_items.push_back({index});
    items.push_back(item);
  }
  for (const PlanItem& item : items) {
    const PositionSet set =
        layout_->find_recovery_set({item.pattern, item.position}, down).value_or(PositionSet{});
    reply.set_sizes.push_back(static_cast<uint16_t>(set.size()));
    for (const Position position : set) reply.grants.push_back({position});
  }
  return reply;
}

std::vector<Sent<ReadRequest>> ScriptedCluster::answer_plan(const Sent<PlanRequest>& request) {
  network_.deliver_message(request.connection, make_plan(request.message));
  run_for(200us);
  return network_.take_messages<ReadRequest>();
}

std::vector<Sent<ReadRequest>> ScriptedCluster::wait_for_reads(Duration timeout) {
  std::vector<Sent<ReadRequest>> reads = network_.take_messages<ReadRequest>();
  for (Duration elapsed{}; reads.empty() && elapsed < timeout; elapsed += 100us) {
    run_for(100us);
    reads = network_.take_messages<ReadRequest>();
  }
  return reads;
}

void ScriptedCluster::refuse_plan(const Sent<PlanRequest>& request, ReplyCode code,
                                  uint32_t retry_after_rounds) {
  PlanReply reply = make_plan(request.message);
  reply.code = code;
  reply.retry_after_rounds = retry_after_rounds;
  network_.deliver_message(request.connection, reply);
}

Buffer ScriptedCluster::make_content(int64_t id, Version version) {
  const uint64_t word = mix_bits(static_cast<uint64_t>(id) << 8U | version);
  return wire::encode(word, word + 1, word + 2, word + 3);
}

Buffer ScriptedCluster::make_symbol(StripeId stripe, Position position, bool with_versions) const {
  Buffer symbol(get_symbol_bytes(kRowBytes, with_versions ? layout_->get_parameters().slot_count : 0));
  for (const Slot slot : layout_->get_symbol_slots(placement_.get_pattern(stripe), position)) {
    const std::optional<uint64_t> row = placement_.find_row(stripe, slot);
    const Version version = !row                       ? Version{}
                            : versions_.contains(*row) ? versions_.at(*row)
                                                       : kImportedVersion;
    if (version == 0) continue;
    Buffer record = make_content(static_cast<int64_t>(*row), version);
    const RowTrailer trailer = make_trailer(table_.id, *row, version, record);
    record.resize(get_record_bytes(kRowBytes));
    write_trailer(record, trailer);
    xor_bytes(MutableBytes(symbol).first(record.size()), record);
    if (with_versions) wire::encode_into(&symbol[get_symbol_bytes(kRowBytes, slot)], version);
  }
  return symbol;
}

void ScriptedCluster::answer_reads(const std::vector<Sent<ReadRequest>>& requests) {
  for (const auto& [connection, host, request] : requests) {
    if (silent_hosts_.contains(host)) continue;
    for (const ReadItem& item : request.items) {
      const Buffer symbol = make_symbol(item.stripe, request.position, request.with_versions);
      network_.deliver_message(connection, SymbolReply{item.tag, ReplyCode::kOk, symbol});
    }
  }
  run_for(200us);
}

void ScriptedCluster::serve_until_complete(const PendingCall& call) {
  while (!call.result) {  // Bounded by the call's deadline.
    run_for(100us);
    for (const auto& request : network_.take_messages<PlanRequest>()) {
      if (!silent_hosts_.contains(request.host)) answer_reads(answer_plan(request));
    }
    if (const auto hedges = network_.take_messages<ReadRequest>(); !hedges.empty()) answer_reads(hedges);
  }
}

void ScriptedCluster::commit_row(int64_t id) {
  ++versions_.try_emplace(id, 1).first->second;
  const RowLocation location = placement_.locate_row(static_cast<uint64_t>(id));
  changes_.push_back({location.stripe, table_.id, location.slot});
  ++commit_index_;
}

void ScriptedCluster::expect_rows(const PendingCall& call, Version version) {
  ASSERT_TRUE(call.result);
  ASSERT_TRUE(call.result->ok()) << call.result->message;
  for (size_t index = 0; index < call.ids.size(); ++index) {
    ASSERT_EQ(call.versions[index], version);
    ASSERT_TRUE(std::ranges::equal(Bytes(call.rows).subspan(index * kRowBytes, kRowBytes),
                                   make_content(call.ids[index], version)));
  }
}

void ScriptedCluster::expect_failure(const PendingCall& call, ErrorCode code, const std::string& text) {
  ASSERT_TRUE(call.result);
  EXPECT_EQ(call.result->code, code) << call.result->message;
  EXPECT_THAT(call.result->message, ::testing::HasSubstr(text));
}

Position ScriptedCluster::get_plain_position(int64_t id) const {
  const RowLocation location = placement_.locate_row(static_cast<uint64_t>(id));
  return layout_->get_plain_position(location.pattern, location.slot);
}

}  // namespace batchstore::client

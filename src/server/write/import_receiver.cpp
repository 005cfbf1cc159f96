#include "server/write/import_receiver.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr uint64_t kMaxBufferedBytes = 4 * kMaxSharedImportWindowBytes;

bool receives_versions(const TableEntry& table) {
  return table.spec.migration_role == MigrationRole::kDestination;
}

size_t get_received_bytes(const TableEntry& table) {
  return receives_versions(table) ? table.symbol_bytes : table.record_bytes;
}

}  // namespace

ReplyCode ImportReceiver::check_request(const ImportRequest& request) const {
  const TableDirectory& tables = context_.state.get_tables();
  if (!context_.session.is_fenced() || request.position != context_.state.get_position()) {
    return ReplyCode::kRetry;
  }
  const TableEntry* table = tables.find_table(request.table);
  if (table == nullptr) return tables.get_missing_table_code(request.table);
  if (table->spec.state != TableState::kImporting) return ReplyCode::kAlreadyExists;
  if (!has_space(*table, request)) {
    BATCHSTORE_PROBE("server.import_refused_for_space");
    return ReplyCode::kDiskFull;
  }
  if (replica_.get_store().get_buffered_bytes() > kMaxBufferedBytes) return ReplyCode::kBusy;
  const uint32_t bucket_stripes = table->placement.get_bucket_stripes();
  uint64_t stripe_count = 0;
  for (const ImportRequest::Run& run : request.runs) {
    if (run.stripe_count == 0 || run.stripe_count > bucket_stripes - run.first_stripe % bucket_stripes ||
        !context_.is_own_stripe(*table, run.first_stripe) ||
        run.first_stripe + run.stripe_count > table->placement.get_stripe_count()) {
      return ReplyCode::kInvalidArgument;
    }
    stripe_count += run.stripe_count;
  }
  const bool is_intact = request.symbols.size() == stripe_count * get_received_bytes(*table) &&
                         (stripe_count == 0 || request.symbols_hash == hash_bytes(request.symbols));
  return is_intact ? ReplyCode::kOk : ReplyCode::kInvalidArgument;
}

// A stream's first request is empty. It is refused unless the whole table fits with its optimizer states, so
// that the import fails early.
bool ImportReceiver::has_space(const TableEntry& table, const ImportRequest& request) const {
  SymbolStore& store = replica_.get_store();
  uint64_t stripe_count = request.symbols.size() / get_received_bytes(table);
  uint64_t stripe_bytes = table.symbol_bytes + kDenseSymbolOverheadBytes;
  if (request.runs.empty() && !request.is_last && !request.needs_sync) {
    stripe_count = receives_versions(table) ? request.total_stripe_count : estimate_own_stripe_count(table);
    stripe_count -= std::min(stripe_count, store.get_table_symbol_count(request.table));
    for (const auto& [id, state] : context_.state.get_tables().get_entries()) {
      if (state.spec.parent_id == request.table)
        stripe_bytes += state.symbol_bytes + kDenseSymbolOverheadBytes;
    }
  }
  return !truncated_tables_.contains(request.table) &&
         stripe_count <= store.get_space().writable_bytes / stripe_bytes;
}

// Shards, and the patterns within a shard, have equally many stripes, except in a very small table.
uint64_t ImportReceiver::estimate_own_stripe_count(const TableEntry& table) const {
  const Layout& layout = *context_.environment.layout;
  const uint64_t pattern_count = layout.get_parameters().pattern_count;
  uint64_t own_pattern_count = 0;
  for (Pattern pattern = 0; pattern < pattern_count; ++pattern) {
    own_pattern_count += layout.get_symbol_slots(pattern, context_.state.get_position()).empty() ? 0 : 1;
  }
  const std::vector<GroupId>& shard_groups = table.spec.shard_groups;
  const auto own_shard_count = static_cast<uint64_t>(std::ranges::count(shard_groups, context_.get_group()));
  return table.placement.get_stripe_count() * own_shard_count / shard_groups.size() * own_pattern_count /
         pattern_count;
}

void ImportReceiver::handle_request(ConnectionId connection, const ImportRequest& request) {
  const std::pair key(connection, request.table);
  const ReplyCode code = check_request(request);
  if (code != ReplyCode::kOk && !streams_.contains(key)) {
    return context_.send(connection, ImportReply{request.table, code});
  }
  std::shared_ptr<Stream>& entry = streams_[key];
  if (!entry) entry = std::make_shared<Stream>(Stream{connection, request.table, request.position});
  const std::shared_ptr<Stream> stream = entry;
  Response& response = stream->responses.emplace_back(Response{code});
  if (code == ReplyCode::kOk) write_runs(stream, request);
  if (code == ReplyCode::kOk && request.needs_sync) {
    ++response.unfinished_write_count;
    replica_.get_store().sync_imports(request.table,
                                      [this, stream, &response] { finish_write(stream, response); });
  }
  if (request.is_last) {
    streams_.erase(key);
    // Symbols are missing if any part left this server out, or if a restart discarded them.
    if (code == ReplyCode::kOk &&
        replica_.get_store().get_table_symbol_count(request.table) != request.total_stripe_count) {
      BATCHSTORE_PROBE("server.import_lacks_symbols");
      response.code = ReplyCode::kUnavailable;
    }
    response.needs_sync = response.code == ReplyCode::kOk;
  }
  if (stream->responses.size() == 1) send_responses(stream);
}

void ImportReceiver::write_runs(const std::shared_ptr<Stream>& stream, const ImportRequest& request) {
  const TableEntry& table = *context_.state.get_tables().find_table(request.table);
  Response& response = stream->responses.back();
  Bytes records = request.symbols;
  const size_t received_bytes = get_received_bytes(table);
  for (const ImportRequest::Run& run : request.runs) {
    const SlotSet slots =
        receives_versions(table) ? SlotSet{} : context_.get_own_slots(table, run.first_stripe);
    symbols_.clear();
    tags_.clear();
    for (StripeId stripe = run.first_stripe; stripe < run.first_stripe + run.stripe_count; ++stripe) {
      const size_t offset = symbols_.size();
      symbols_.insert(symbols_.end(), records.begin(),
                      records.begin() + static_cast<ptrdiff_t>(received_bytes));
      symbols_.resize(offset + table.symbol_bytes);
      records = records.subspan(received_bytes);
      const MutableBytes symbol = MutableBytes(symbols_).subspan(offset);
      for (const Slot slot : slots) {
        if (table.placement.find_row(stripe, slot)) set_slot_version(table, symbol, slot, kImportedVersion);
      }
      tags_.push_back(get_symbol_tag(table, symbol));
    }
    ++response.unfinished_write_count;
    ++unfinished_write_count_;
    const uint64_t bucket = run.first_stripe / table.placement.get_bucket_stripes();
    replica_.get_store().import_symbols(
        request.table, run.first_stripe, tags_, symbols_, [this, stream, bucket, &response] {
          if (!replica_.get_store().list_lost_tags(stream->table, bucket).empty()) {
            truncated_tables_.insert(stream->table);
            response.code = ReplyCode::kDiskFull;
          }
          --unfinished_write_count_;
          finish_write(stream, response);
        });
  }
}

void ImportReceiver::finish_write(const std::shared_ptr<Stream>& stream, Response& response) {
  if (--response.unfinished_write_count == 0 && &response == &stream->responses.front())
    send_responses(stream);
}

void ImportReceiver::send_responses(const std::shared_ptr<Stream>& stream) {
  for (auto& responses = stream->responses; !responses.empty(); responses.pop_front()) {
    if (responses.front().unfinished_write_count != 0) return;
    if (responses.front().needs_sync) return complete_table(stream);
    context_.send(stream->connection, ImportReply{stream->table, responses.front().code});
  }
}

void ImportReceiver::complete_table(const std::shared_ptr<Stream>& stream) {
  const auto reply = [this, stream](ReplyCode code) {
    context_.send(stream->connection, ImportReply{stream->table, code});
  };
  const auto is_current = [this, stream] {
    return context_.state.get_tables().find_table(stream->table) != nullptr &&
           context_.state.get_position() == stream->position;
  };
  if (!is_current()) return reply(ReplyCode::kUnknownTable);
  if (truncated_tables_.contains(stream->table)) return reply(ReplyCode::kDiskFull);
  replica_.get_store().sync_imports(stream->table, [this, stream, reply, is_current] {
    if (!is_current()) return reply(ReplyCode::kUnknownTable);
    replica_.log_table_completion(stream->table);
    replica_.sync([reply] { reply(ReplyCode::kOk); });
  });
}

void ImportReceiver::handle_disconnect(ConnectionId connection) {
  streams_.erase(streams_.lower_bound({connection, 0}), streams_.lower_bound({connection + 1, 0}));
}

}  // namespace batchstore

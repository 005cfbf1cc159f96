#include "coordinator/import_registry.h"

#include "protocol/row_values.h"

namespace batchstore {
namespace {

constexpr size_t kMaxRegisteredParts = size_t{16} * kMaxImportParts;
// How long part 0 may take to reconnect to this leader.
constexpr Duration kReconnectTimeout = std::chrono::milliseconds(1500);

bool have_equal_shapes(const ImportPartRequest& left, const ImportPartRequest& right) {
  const auto tie_shape = [](const ImportPartRequest& request) {
    const TableOptions& options = request.table.options;
    return std::tie(request.part.count, options.row_count, options.dimension, options.data_type);
  };
  return tie_shape(left) == tie_shape(right);
}

std::string describe_shape(const ImportPartRequest& request) {
  const TableOptions& options = request.table.options;
  return fmt::format("part {}/{} has {} rows of {} {}", request.part.index, request.part.count,
                     options.row_count, options.dimension, get_data_type_name(options.data_type));
}

}  // namespace

ImportPartReply ImportRegistry::handle_request(ConnectionId connection, const ImportPartRequest& request,
                                               const Catalog& catalog, Duration now) {
  ImportPartReply reply = register_part(connection, request, catalog, now);
  reply.request_id = request.request_id;
  return reply;
}

ImportPartReply ImportRegistry::register_part(ConnectionId connection, const ImportPartRequest& request,
                                              const Catalog& catalog, Duration now) {
  if (!is_valid_part(request.part) || !validate_table(request.table.name, request.table.options).ok()) {
    return {.code = ReplyCode::kInvalidArgument, .cause = "the part or the table is invalid"};
  }
  const std::pair key(request.table.name, request.part.index);
  if (const auto part = parts_.find(key); part != parts_.end() && !part->second.conflict.empty() &&
                                          part->second.request.process_id == request.process_id) {
    return {.code = ReplyCode::kInvalidArgument, .cause = part->second.conflict};
  }
  if (request.table.id != 0 && request.table.id < catalog.next_table_id) {
    const TableSpec* table = catalog.find_table(request.table.id);
    if (table == nullptr)
      table = find_current_entry(catalog.tables, request.table.get_origin_id());  // Migrated.
    if (table == nullptr) {
      return {.code = ReplyCode::kUnknownTable,
              .cause = "it was dropped after a part failed or disconnected, or another import replaced it"};
    }
    if (is_published(table->state)) return {.is_published = true};
  }
  const ImportPartRequest* previous = find_part(request.table.name, request.part.index);
  if (previous == nullptr && parts_.size() >= kMaxRegisteredParts) return {.code = ReplyCode::kBusy};
  // Between two processes with part 0, the catalog decides: it keeps the table with the higher id.
  if (previous != nullptr && previous->process_id != request.process_id &&
      (request.part.index == 0 ? request.table.id < previous->table.id : request.is_registered)) {
    return {.code = ReplyCode::kUnknownTable,
            .cause = fmt::format("another process has taken over part {}", request.part.index)};
  }
  const bool has_new_hash = previous == nullptr || previous->content_hash != request.content_hash;
  parts_[key] = {request, connection, now};
  if (request.part.index == 0) {
    leases_.set_remaining_time(request.table.id,
                               std::max(Duration(request.timeout_nanoseconds), kOperationLeaseDuration));
  }
  if (has_new_hash && request.content_hash != 0) compare_content_hashes(request);
  return summarize_parts(request);
}

void ImportRegistry::compare_content_hashes(const ImportPartRequest& request) {
  std::vector<Part*> members;
  std::string conflict;
  for (uint32_t index = 0; index < request.part.count; ++index) {
    const auto part = parts_.find({request.table.name, index});
    if (part == parts_.end() || part->second.request.started_membership != request.started_membership)
      continue;
    members.push_back(&part->second);
    const uint64_t hash = part->second.request.content_hash;
    if (hash == 0 || hash == request.content_hash) continue;
    conflict =
        fmt::format("parts {} and {} read different rows; give all parts the same files in the same order",
                    std::min(index, request.part.index), std::max(index, request.part.index));
  }
  if (conflict.empty()) return;
  for (Part* member : members) member->conflict = conflict;
}

const ImportPartRequest* ImportRegistry::find_part(const std::string& name, uint32_t index) const {
  const auto part = parts_.find({name, index});
  return part == parts_.end() ? nullptr : &part->second.request;
}

ImportPartReply ImportRegistry::summarize_parts(const ImportPartRequest& request) const {
  const ImportPartRequest* first = find_part(request.table.name, 0);
  if (first == nullptr) return {};
  if (!have_equal_shapes(request, *first)) {
    return {.code = ReplyCode::kInvalidArgument,
            .cause = fmt::format("{}, but {}", describe_shape(request), describe_shape(*first))};
  }
  ImportPartReply reply{.table = first->table, .started_membership = first->started_membership};
  uint64_t membership = 0;
  bool has_equal_sources = true;
  bool has_equal_hashes = first->content_hash != 0;
  for (uint32_t index = 0; index < request.part.count; ++index) {
    const ImportPartRequest* part = find_part(request.table.name, index);
    if (part == nullptr || !have_equal_shapes(*part, *first) ||
        (part->table.id != 0 && part->table.id != first->table.id)) {
      return {.missing_part = index};
    }
    membership = mix_bits(membership + part->process_id);
    has_equal_sources = has_equal_sources && part->source_id == first->source_id;
    has_equal_hashes = has_equal_hashes && part->content_hash == first->content_hash;
    if (index == request.part.index) continue;
    reply.row_count += part->row_count;
    reply.progress_count += part->progress_count;
    reply.sent_part_count += part->is_sent ? 1 : 0;
  }
  reply.has_equal_rows = has_equal_sources || has_equal_hashes;
  reply.membership = membership | 1U;
  return reply;
}

void ImportRegistry::handle_disconnect(ConnectionId connection) {
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    if (part.connection != connection) return false;
    if (part.request.part.index == 0) leases_.set_remaining_time(part.request.table.id, kReconnectTimeout);
    return true;
  });
}

void ImportRegistry::remove_silent_parts(Duration now) {
  std::erase_if(parts_, [&](const auto& entry) {
    return now - entry.second.request_time > Duration(entry.second.request.timeout_nanoseconds);
  });
}

}  // namespace batchstore

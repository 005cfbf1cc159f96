#include "client/read/read_sender.h"

namespace batchstore::client {
namespace {

// Replies may come in separate datagrams, and even the smallest takes this much of a receive buffer.
constexpr size_t kMinReplyCost = 1024;

auto get_shared_fields(const ReadRequest& request) {
  return std::tie(request.position, request.with_versions, request.is_hedge, request.is_bulk, request.term,
                  request.read_index);
}

size_t count_reads(const ReadRequest& request) { return request.items.size() + request.copy_items.size(); }

// Makes `table` that of the items from `first_item` on.
void set_table(ReadRequest& request, size_t first_item, TableId table) {
  if (first_item == 0) request.table = table;
  if (table != (request.table_changes.empty() ? request.table : request.table_changes.back().table))
    request.table_changes.push_back({static_cast<uint32_t>(first_item), table});
}

void clear_reads(ReadRequest& request) {
  request.items.clear();
  request.table_changes.clear();
  request.pins.clear();
  request.copy_items.clear();
}

}  // namespace

ReadSender::ReadSender(ClientContext& context, ServerPool& servers)
    : context_(context), servers_(servers), flush_timer_(context.runtime.create_timer([this] {
        for (const ServerId server : holding_servers_) flush_held_request(server);
        holding_servers_.clear();
      })) {}

void ReadSender::send_reads(ReadBatch& batch, const Options& options,
                            absl::FunctionRef<void(const SymbolRead&)> on_unreachable) {
  for (const SymbolRead& read : batch.get_reads().subspan(options.first_read)) {
    const ServerId server = read.source.server;
    if (servers_.find_connection(server) != 0 || !batch.is_outstanding(read)) continue;
    if (!servers_.contains(server) || !servers_.get_server_link(server).open()) on_unreachable(read);
  }
  link_reads(batch, options.first_read);
  request_.with_versions = batch.get_options().with_versions;
  request_.is_hedge = options.first_read != 0;
  request_.is_bulk = batch.get_part().lane == Lane::kBulk;
  request_.read_index = batch.plan.read_index;
  for (const ServerId server : used_servers_) send_server_reads(batch, server, options);
}

void ReadSender::link_reads(ReadBatch& batch, uint32_t first_read) {
  const std::span<SymbolRead> reads = batch.get_reads();
  used_servers_.clear();
  for (auto index = static_cast<uint32_t>(reads.size()); index-- > first_read;) {
    SymbolRead& read = reads[index];
    if (!batch.is_outstanding(read)) continue;
    if (read.source.server >= paths_.size()) paths_.resize(context_.config.servers.size());
    read.next_read = std::exchange(paths_[read.source.server].first_read, index);
    if (read.next_read != kNoRead) continue;
    read.next_read = index;
    used_servers_.push_back(read.source.server);
  }
}

void ReadSender::send_server_reads(ReadBatch& batch, ServerId server, const Options& options) {
  const std::span<SymbolRead> reads = batch.get_reads();
  request_.position = 0;
  for (uint32_t index = std::exchange(paths_[server].first_read, kNoRead), previous = kNoRead;
       index != previous; previous = std::exchange(index, reads[index].next_read)) {
    SymbolRead& read = reads[index];
    const ReadAttempt& attempt = batch.get_attempt(read);
    const CopyGrant* const copy =
        read.source.position == kCopyPosition
            ? &*std::ranges::lower_bound(options.copy_grants, attempt.item, {}, &CopyGrant::item)
            : nullptr;
    const Epoch term = copy != nullptr ? copy->term : batch.plan.term;
    if (term != request_.term) flush_request(batch, server, options);
    request_.term = term;
    request_reads_.push_back(&read);
    const uint64_t tag = make_read_tag(batch.get_id(), index);
    if (copy != nullptr) {
      request_.copy_items.push_back({tag, copy->round, copy->copy, copy->min_version});
      continue;
    }
    request_.position = read.source.position;
    for (const Pin& pin : std::ranges::equal_range(batch.plan.pins, attempt.item, {}, &Pin::item)) {
      request_.pins.push_back({static_cast<uint32_t>(request_.items.size()), pin.slot, pin.version});
    }
    set_table(request_, request_.items.size(),
              batch.get_options().get_table(*attempt.target).context->spec.id);
    request_.items.push_back({tag, attempt.target->item.stripe, batch.plan.round + read.round_offset});
  }
  flush_request(batch, server, options);
}

void ReadSender::flush_request(ReadBatch& batch, ServerId server, const Options& options) {
  if (request_reads_.empty()) return;
  PeerLink& link = servers_.get_server_link(server);
  ServerPath& path = paths_[server];
  const size_t reply_bytes = std::max(
      kFrameOverheadBytes + kSymbolReplyHeadBytes + batch.get_options().max_reply_bytes, kMinReplyCost);
  const size_t outstanding_bytes = (path.outstanding_count + request_reads_.size()) * reply_bytes;
  request_.is_datagram =
      options.allows_datagrams && batch.get_retry_state().unanswered_count <= 1 &&
      outstanding_bytes <= context_.config.limits.datagram_bytes &&
      context_.network.has_room_for_reply(link.get_connection(), reply_bytes, outstanding_bytes);
  // The leader made the plan after the request left, so both bounds are later than this client's.
  const BatchPlan& plan = batch.plan;
  request_.lifetime = batch.get_options().deadline - plan.request_time;
  if (request_.is_datagram) {
    // Until a server has answered, the loss timeout says nothing about how long a request takes to reach it.
    if (link.get_startup_delay() == Duration{}) {
      request_.lifetime = std::min(request_.lifetime, plan.arrival_time - plan.request_time +
                                                          plan.overtaking_delay + plan.loss_timeout);
    }
    for (SymbolRead* const read : request_reads_) read->is_datagram = true;
    path.outstanding_count += static_cast<uint32_t>(request_reads_.size());
    const Urgency urgency = batch.get_flow().get_urgency();
    const bool is_held = options.should_hold || count_reads(path.held_request) != 0;
    is_held ? hold_request(server, urgency) : send_datagram(server, request_, urgency);
  } else {
    context_.config.limits.datagram_bytes == 0 ? link.send(request_) : link.send_in_session(request_);
  }
  request_reads_.clear();
  clear_reads(request_);
}

void ReadSender::hold_request(ServerId server, Urgency urgency) {
  ServerPath& path = paths_[server];
  ReadRequest& held = path.held_request;
  if (get_shared_fields(held) != get_shared_fields(request_)) flush_held_request(server);
  if (count_reads(held) == 0) {
    held = request_;
    path.held_urgency = urgency;
    if (holding_servers_.empty()) flush_timer_->set_deadline(Duration{});
    return holding_servers_.push_back(server);
  }
  for (Pin pin : request_.pins) {
    pin.item += static_cast<uint32_t>(held.items.size());
    held.pins.push_back(pin);
  }
  if (!request_.items.empty()) set_table(held, held.items.size(), request_.table);
  for (const TableChange& change : request_.table_changes)
    set_table(held, held.items.size() + change.first_item, change.table);
  held.items.insert(held.items.end(), request_.items.begin(), request_.items.end());
  held.copy_items.insert(held.copy_items.end(), request_.copy_items.begin(), request_.copy_items.end());
  held.lifetime = std::max(held.lifetime, request_.lifetime);
  path.held_urgency = std::min(path.held_urgency, urgency);
}

void ReadSender::flush_held_request(ServerId server) {
  ServerPath& path = paths_[server];
  if (count_reads(path.held_request) == 0) return;
  // If the connection has failed meanwhile, the reads have been retried.
  if (servers_.get_server_link(server).get_connection() != 0)
    send_datagram(server, path.held_request, path.held_urgency);
  clear_reads(path.held_request);
}

void ReadSender::send_datagram(ServerId server, ReadRequest& request, Urgency urgency) {
  PeerLink& link = servers_.get_server_link(server);
  encoded_request_.resize(wire::get_encoded_size(ReadRequest::kType, request));
  wire::encode_into(encoded_request_.data(), ReadRequest::kType, request);
  const SplitFrame frame{encoded_request_};
  request.is_datagram = context_.network.try_send_datagram(link.get_connection(), {&frame, 1}, urgency);
  if (!request.is_datagram) return link.send_in_session(request);
  context_.statistics.datagram_reads += count_reads(request);
}

void ReadSender::report_late_read(const ReadBatch& batch, const SymbolRead& read, Duration now) {
  PeerLink& link = servers_.get_server_link(read.source.server);
  link.report_silence();
  if (!read.is_datagram) return;
  ServerPath& path = paths_[read.source.server];
  if (batch.plan.arrival_time < path.late_time) {
    path.late_time = std::min(path.late_time, now);
    return;
  }
  path.late_time = Duration::max();
  context_.network.suspend_datagrams(link.get_connection(), path.outstanding_count);
}

}  // namespace batchstore::client

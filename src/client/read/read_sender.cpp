#include "client/read/read_sender.h"

namespace batchstore::client {

void ReadSender::send_reads(ReadBatch& batch, const PlanReply& plan, Options options,
                            absl::FunctionRef<void(const SymbolRead&)> on_unreachable) {
  for (const SymbolRead& read : batch.get_reads()) {
    if (!batch.is_outstanding(read)) continue;
    const ServerId server = read.source.server;
    if (!servers_.contains(server) || !servers_.get_server_link(server).open()) on_unreachable(read);
  }
  link_reads(batch);
  request_.table = batch.get_options().table->spec.id;
  request_.with_versions = batch.get_options().with_versions;
  request_.snapshot = plan.snapshot;
  for (const ServerId server : used_servers_) send_server_reads(batch, plan, server, options);
}

void ReadSender::link_reads(ReadBatch& batch) {
  const std::span<SymbolRead> reads = batch.get_reads();
  used_servers_.clear();
  for (auto index = static_cast<uint32_t>(reads.size()); index-- > 0;) {
    SymbolRead& read = reads[index];
    if (!batch.is_outstanding(read)) continue;
    if (read.source.server >= first_reads_.size()) first_reads_.resize(read.source.server + 1, kNoRead);
    read.next_read = std::exchange(first_reads_[read.source.server], index);
    if (read.next_read != kNoRead) continue;
    read.next_read = index;
    used_servers_.push_back(read.source.server);
  }
}

void ReadSender::send_server_reads(ReadBatch& batch, const PlanReply& plan, ServerId server,
                                   Options options) {
  const std::span<SymbolRead> reads = batch.get_reads();
  request_.position = 0;
  for (uint32_t index = std::exchange(first_reads_[server], kNoRead), previous = kNoRead; index != previous;
       previous = std::exchange(index, reads[index].next_read)) {
    SymbolRead& read = reads[index];
    const CopyGrant* const copy =
        read.source.position == kCopyPosition
            ? &*std::ranges::lower_bound(plan.copy_grants, read.attempt, {}, &CopyGrant::item)
            : nullptr;
    const Epoch term = copy != nullptr ? copy->term : plan.term;
    if (term != request_.term) flush_request(batch, server, options);
    request_.term = term;
    request_reads_.push_back(&read);
    const uint64_t tag = make_read_tag(batch.get_id(), index);
    if (copy != nullptr) {
      request_.copy_items.push_back({tag, copy->round, copy->copy, copy->min_version});
      continue;
    }
    request_.position = read.source.position;
    for (const Pin& pin : std::ranges::equal_range(plan.pins, read.attempt, {}, &Pin::item)) {
      request_.pins.push_back({static_cast<uint32_t>(request_.items.size()), pin.slot, pin.version});
    }
    request_.items.push_back(
        {tag, batch.get_attempt(read).target->item.stripe, plan.round + read.round_offset});
  }
  flush_request(batch, server, options);
}

void ReadSender::flush_request(ReadBatch& batch, ServerId server, Options options) {
  if (request_reads_.empty()) return;
  PeerLink& link = servers_.get_server_link(server);
  link.send_read(request_, batch.get_options().reply_bytes, options.allows_datagrams, options.urgency,
                 options.should_hold);
  if (request_.is_datagram) {
    for (SymbolRead* const read : request_reads_) read->is_datagram = true;
    if (options.should_hold) servers_.schedule_flush(link);
  }
  request_reads_.clear();
  request_.items.clear();
  request_.pins.clear();
  request_.copy_items.clear();
}

}  // namespace batchstore::client

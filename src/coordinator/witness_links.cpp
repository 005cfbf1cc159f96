#include "coordinator/witness_links.h"

#include <spdlog/spdlog.h>

namespace batchstore {

WitnessLinks::WitnessLinks(const CoordinatorContext& context, Epoch term, Handlers handlers)
    : context_(context),
      term_(term),
      handlers_(std::move(handlers)),
      links_(context.environment.config.witnesses.size()) {
  for (size_t witness = 0; witness < links_.size(); ++witness) open_link(witness);
}

void WitnessLinks::open_link(WitnessIndex witness) {
  Network& network = context_.environment.network;
  links_[witness].connection = network.connect(context_.environment.config.witnesses[witness].address, *this);
  network.prioritize_connection(links_[witness].connection);
  if (is_fencing_) send_fence(witness);
}

void WitnessLinks::send_fence(WitnessIndex witness) {
  context_.send(links_[witness].connection, WitnessFence{context_.get_group(), term_});
}

void WitnessLinks::begin_fencing() {
  if (std::exchange(is_fencing_, true)) return;
  for (size_t witness = 0; witness < links_.size(); ++witness)
    links_[witness].connection == 0 ? open_link(witness) : send_fence(witness);
}

void WitnessLinks::close_link(WitnessIndex witness, std::string_view cause) {
  const Link link = std::exchange(links_[witness], {});
  context_.environment.network.close(link.connection);
  if (!link.has_session) return;
  spdlog::info("lost {}: {}", context_.environment.config.witnesses[witness].name, cause);
  handlers_.on_link_closed(witness);
}

void WitnessLinks::close_links() {
  for (Link& link : links_) context_.environment.network.close(std::exchange(link, {}).connection);
}

void WitnessLinks::check_links(uint64_t sequence) {
  const Timing& timing = context_.get_timing();
  for (size_t witness = 0; witness < links_.size(); ++witness) {
    Link& link = links_[witness];
    // TCP's retransmission timer backs off during a partition, so a new connection recovers sooner.
    if (++link.silent_check_count * timing.heartbeat_interval > 2 * timing.get_settle_timeout())
      close_link(witness, "it does not answer");
    if (link.connection == 0) open_link(witness);
    if (link.has_session) send_probe(witness, {term_, sequence});
  }
}

void WitnessLinks::send_probe(WitnessIndex witness, const TermProbe& probe) {
  Link& link = links_[witness];
  if (link.timed_sequence == 0) {
    link.timed_sequence = probe.sequence;
    link.send_time = context_.get_time();
  }
  send_term_probe(context_.environment.network, link.connection, probe);
  ++context_.status.term_probes;
}

Duration WitnessLinks::get_silence(WitnessIndex witness) const {
  const Link& link = links_[witness];
  return link.timed_sequence == 0 ? Duration{} : context_.get_time() - link.send_time;
}

WitnessSet WitnessLinks::select_fastest(WitnessSet witnesses, size_t count) const {
  const auto get_delay = [&](WitnessIndex witness) {
    return std::max(links_[witness].round_trip, get_silence(witness));
  };
  while (witnesses.size() > count) {
    WitnessIndex slowest = *witnesses.begin();
    for (const WitnessIndex witness : witnesses)
      slowest = get_delay(witness) >= get_delay(slowest) ? witness : slowest;
    witnesses.erase(slowest);
  }
  return witnesses;
}

WitnessSet WitnessLinks::select_responsive(const WitnessSet& witnesses, Duration timeout) const {
  WitnessSet responsive;
  for (const WitnessIndex witness : witnesses) {
    if (get_silence(witness) < timeout) responsive.insert(witness);
  }
  return responsive;
}

void WitnessLinks::handle_fence_reply(WitnessIndex witness, const WitnessFenceReply& reply) {
  // If the cluster has gone back in time, the later term can be the predecessor's.
  if (!reply.has_session) return close_link(witness, "it has a session of a later term");
  links_[witness].has_session = true;
  links_[witness].silent_check_count = 0;
  handlers_.on_fence_accepted(witness);
}

void WitnessLinks::handle_probe_reply(WitnessIndex witness, const TermProbe& probe) {
  Link& link = links_[witness];
  link.silent_check_count = 0;
  if (link.timed_sequence != 0 && probe.sequence >= link.timed_sequence) {
    link.round_trip = get_silence(witness);
    link.timed_sequence = 0;
  }
  handlers_.on_probe_reply(witness, probe.sequence);
}

WitnessIndex WitnessLinks::find_witness(ConnectionId connection) const {
  const auto link = std::ranges::find(links_, connection, &Link::connection);
  BATCHSTORE_CHECK(link != links_.end());
  return static_cast<WitnessIndex>(link - links_.begin());
}

void WitnessLinks::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) {
  const WitnessIndex witness = find_witness(connection);
  const bool is_expected =
      links_[witness].has_session
          ? dispatch_message<TermProbe>(frame, [&](auto& probe) { handle_probe_reply(witness, probe); })
          : dispatch_message<WitnessFenceReply>(frame,
                                                [&](auto& reply) { handle_fence_reply(witness, reply); });
  if (!is_expected) close_link(witness, "it sent an unexpected message");
}

void WitnessLinks::on_disconnect(ConnectionId connection, const absl::Status& cause) {
  close_link(find_witness(connection), std::string(cause.message()));
}

}  // namespace batchstore

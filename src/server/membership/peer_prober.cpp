#include "server/membership/peer_prober.h"

#include "protocol/probe_padding.h"

namespace batchstore {
namespace {

// Overload causes many probes, and padding them all would add to it.
constexpr Duration kPaddingInterval = std::chrono::seconds(10);

}  // namespace

PeerProber::PeerProber(const ServerContext& context)
    : context_(context), retry_timer_(context.environment.runtime.create_timer([this] { send_probes(); })) {}

void PeerProber::probe_all_peers() {
  const bool is_padded = context_.get_time() >= next_padding_time_;
  if (is_padded) next_padding_time_ = context_.get_time() + kPaddingInterval;
  for (const Member& member : context_.state.get_view().members) {
    if (!member.is_active() || member.server == context_.environment.id) continue;
    const auto [entry, is_new] =
        unanswered_probes_.try_emplace(member.server, Probe{context_.get_time(), is_padded});
    if (is_new) send_probe(member.server, entry->second);
  }
}

void PeerProber::send_probes() {
  for (auto& [server, probe] : unanswered_probes_) send_probe(server, probe);
}

void PeerProber::send_probe(ServerId server, Probe& probe) {
  Network& network = context_.environment.network;
  network.close(probe.connection);
  probe.connection = network.connect(context_.environment.config.servers[server].address, *this);
  network.prioritize_connection(probe.connection);
  if (probe.is_padded) context_.send(probe.connection, make_probe_padding());
  context_.send(probe.connection, LeaderProbe{});
  if (!retry_timer_->is_set())
    retry_timer_->set_deadline(context_.get_time() + context_.get_timing().get_settle_timeout());
}

void PeerProber::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes /*frame*/) {
  context_.environment.network.close(connection);
  absl::erase_if(unanswered_probes_,
                 [&](const auto& entry) { return entry.second.connection == connection; });
}

std::vector<ServerId> PeerProber::list_unreachable_peers() const {
  std::vector<ServerId> peers;
  for (const auto& [server, probe] : unanswered_probes_) {
    if (context_.get_time() - probe.start_time >= context_.get_timing().lag_timeout) peers.push_back(server);
  }
  return peers;
}

}  // namespace batchstore

#include "node/outgoing_links.h"

#include <utility>

namespace batchstore {

OutgoingLinks::~OutgoingLinks() {
  for (const auto& [node, link] : links_) network_.close(link.connection);
}

ConnectionId OutgoingLinks::open_link(uint32_t node) {
  Link& link = links_[node];
  link.is_idle = false;
  if (link.connection == 0) {
    link.connection = is_lazy_ ? network_.connect_lazily(nodes_[node].address, *this)
                               : network_.connect(nodes_[node].address, *this);
    connected_nodes_[link.connection] = node;
  }
  return link.connection;
}

void OutgoingLinks::close_idle_links() {
  for (auto entry = links_.begin(); entry != links_.end();) {
    if (std::exchange(entry->second.is_idle, true)) {
      network_.close(entry->second.connection);
      connected_nodes_.erase(entry->second.connection);
      entry = links_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void OutgoingLinks::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) {
  if (!handlers_.on_frame(connected_nodes_.at(connection), frame))
    on_disconnect(connection, absl::OkStatus());
}

void OutgoingLinks::on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) {
  network_.close(connection);
  const uint32_t node = connected_nodes_.extract(connection).mapped();
  links_.erase(node);
  handlers_.on_failure(node);
}

}  // namespace batchstore

#include "cluster/startup/etcd_rendezvous.h"

#include <poll.h>
#include <sys/socket.h>

#include "cluster/startup/listen_address.h"
#include "common/errors.h"
#include "io/socket.h"

namespace batchstore {
namespace {

constexpr std::string_view kGreeting = "batchstore: this etcd member has no data\n";
constexpr std::chrono::milliseconds kGreetingTimeout(1000);

bool wait_until_readable(const FileDescriptor& socket, std::chrono::milliseconds timeout) {
  pollfd entry{.fd = socket.get(), .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

void send_greetings(const std::stop_token& stop, const FileDescriptor& listener) {
  while (!stop.stop_requested()) {
    if (!wait_until_readable(listener, kGreetingTimeout / 20)) continue;
    const FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    send_immediately(connection.get(), std::as_bytes(std::span(kGreeting))).IgnoreError();
  }
}

absl::StatusOr<FileDescriptor> open_socket(const std::string& address, const auto& open) {
  BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
  BATCHSTORE_ASSIGN_OR_RETURN(const IpAddress host, resolve_host(parsed.host));
  return open(host, parsed.port, kGreetingTimeout);
}

}  // namespace

absl::StatusOr<EtcdRendezvous> EtcdRendezvous::start(const ClusterConfig& config, const NodeConfig& member) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto addresses, list_bind_addresses(config, member, member.peer_address));
  EtcdRendezvous rendezvous;
  for (const std::string& address : addresses) {
    absl::StatusOr<FileDescriptor> listener = open_socket(address, open_listening_socket);
    BATCHSTORE_RETURN_IF_ERROR(add_error_context("peer_address " + address, listener.status()));
    rendezvous.threads_.emplace_back(send_greetings, *std::move(listener));
  }
  return rendezvous;
}

bool is_member_waiting(const NodeConfig& member) {
  const absl::StatusOr<FileDescriptor> socket = open_socket(member.peer_address, open_connecting_socket);
  if (!socket.ok() || !wait_until_readable(*socket, kGreetingTimeout)) return false;
  std::string text(kGreeting.size(), '\0');
  return recv(socket->get(), text.data(), text.size(), 0) > 0 && text == kGreeting;
}

}  // namespace batchstore

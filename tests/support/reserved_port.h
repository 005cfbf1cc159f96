#pragma once

#include <arpa/inet.h>

#include <random>
#include <string>

#include "common/check.h"
#include "io/file_descriptor.h"

namespace batchstore {

// A loopback port that stays reserved: only a socket with SO_REUSEADDR can listen on it.
class ReservedPort {
 public:
  ReservedPort() {
    while (!try_reserve_port()) {
    }
  }

  uint16_t get_port() const { return ntohs(address_.sin_port); }

  std::string get_address(const std::string& host = "127.0.0.1") const {
    return host + ":" + std::to_string(get_port());
  }

  // Returns a blocking socket connected to the port.
  FileDescriptor connect_socket() const {
    FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    BATCHSTORE_CHECK(connect(result.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) ==
                     0);
    return result;
  }

  // Makes the reserving socket listen, and returns it.
  int start_listening() const {
    BATCHSTORE_CHECK(listen(socket_.get(), SOMAXCONN) == 0);
    return socket_.get();
  }

 private:
  // Above Linux's default ephemeral range, from which any UDP socket could take the port before a node binds
  // it. Local clusters use the ports below that range.
  static constexpr uint16_t kFirstPort = 61000;

  // Returns false if the TCP or the UDP port with a random number is in use.
  bool try_reserve_port() {
    std::random_device random_device;
    address_.sin_port = htons(std::uniform_int_distribution<uint16_t>(kFirstPort)(random_device));
    socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    BATCHSTORE_CHECK(socket_.is_open() && probe.is_open());
    const auto* address = reinterpret_cast<const sockaddr*>(&address_);
    if (bind(socket_.get(), address, sizeof address_) != 0) return false;
    if (bind(probe.get(), address, sizeof address_) != 0) return false;
    // Set after bind(), which could otherwise share the port with another ReservedPort.
    const int enabled = 1;
    BATCHSTORE_CHECK(setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0);
    return true;
  }

  FileDescriptor socket_;
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

}  // namespace batchstore

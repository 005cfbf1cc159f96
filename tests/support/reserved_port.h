#pragma once

#include <arpa/inet.h>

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
  // Returns false if the UDP port with the same number is in use.
  bool try_reserve_port() {
    socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    address_.sin_port = 0;
    const int enabled = 1;
    socklen_t size = sizeof address_;
    BATCHSTORE_CHECK(setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0);
    BATCHSTORE_CHECK(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address_), size) == 0);
    BATCHSTORE_CHECK(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address_), &size) == 0);
    const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    return bind(probe.get(), reinterpret_cast<sockaddr*>(&address_), size) == 0;
  }

  FileDescriptor socket_;
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

}  // namespace batchstore

// A blocking loopback connection, with or without TLS 1.3. The server's certificate is not verified.
#pragma once

#include <openssl/ssl.h>
#include <sys/uio.h>

#include <memory>
#include <span>
#include <string_view>

#include "io/file_descriptor.h"

namespace batchstore::reference {

class ValkeyConnection {
 public:
  ValkeyConnection(uint16_t port, bool uses_tls);

  int get_socket() const { return socket_.get(); }
  void send_commands(std::string_view commands);
  // Like readv. Leaves no complete record in OpenSSL's buffer, unless `destinations` is full.
  size_t receive_bytes(std::span<const iovec> destinations);

 private:
  FileDescriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
};

}  // namespace batchstore::reference

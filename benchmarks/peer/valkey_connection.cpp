#include "valkey_connection.h"

#include <netinet/tcp.h>

#include <climits>

#include "reference_harness/harness.h"

namespace batchstore::reference {
namespace {

SSL_CTX* create_tls_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_client_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context, 1);                   // One system call per record instead of two.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);  // All connections then reuse one cached buffer.
  return context;
}

}  // namespace

ValkeyConnection::ValkeyConnection(uint16_t port, bool uses_tls) : socket_(connect_loopback(port)) {
  if (!uses_tls) return;
  const int enabled = 1;  // Or the first command would wait for the acknowledgement of the handshake.
  check_result(setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled), "setsockopt");
  static SSL_CTX* const context = create_tls_context();
  ssl_.reset(SSL_new(context));
  if (SSL_set_fd(ssl_.get(), socket_.get()) != 1 || SSL_connect(ssl_.get()) != 1) {
    throw std::runtime_error("the TLS handshake failed");
  }
  // Also consumes the session tickets, which would otherwise look like an unexpected reply.
  send_commands("PING\r\n");
  std::array<char, 7> reply{};
  const iovec destination{reply.data(), reply.size()};
  receive_bytes({&destination, 1});
}

void ValkeyConnection::send_commands(std::string_view commands) {
  if (!ssl_) return send_bytes(socket_.get(), commands);
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), commands.data(), commands.size(), &size) != 1) {
    throw std::runtime_error("SSL_write_ex failed");
  }
}

size_t ValkeyConnection::receive_bytes(std::span<const iovec> destinations) {
  if (!ssl_) {
    const int count = std::min(static_cast<int>(destinations.size()), IOV_MAX);
    return check_result(readv(socket_.get(), destinations.data(), count), "readv");
  }
  size_t total_size = 0;
  for (const iovec& destination : destinations) {
    for (size_t offset = 0, size = 0; offset < destination.iov_len; offset += size, total_size += size) {
      if (total_size != 0 && SSL_has_pending(ssl_.get()) == 0) return total_size;
      if (SSL_read_ex(ssl_.get(), static_cast<char*>(destination.iov_base) + offset,
                      destination.iov_len - offset, &size) != 1) {
        throw std::runtime_error("SSL_read_ex failed");
      }
    }
  }
  return total_size;
}

}  // namespace batchstore::reference

#include "cluster/listen_address.h"

#include <netdb.h>

#include <array>
#include <memory>

#include "common/errors.h"
#include "config/config_validation.h"

namespace batchstore {

absl::StatusOr<std::string> resolve_listen_address(const std::string& address) {
  BATCHSTORE_ASSIGN_OR_RETURN(const HostAndPort parsed, parse_node_address(address));
  if (is_ip_literal(parsed.host)) return address;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  int error = getaddrinfo(parsed.host.c_str(), nullptr, &hints, &results);
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(results, freeaddrinfo);
  std::array<char, NI_MAXHOST> text{};
  if (error == 0)
    error = getnameinfo(results->ai_addr, results->ai_addrlen, text.data(), text.size(), nullptr, 0,
                        NI_NUMERICHOST);
  if (error != 0) return make_failed_precondition("cannot resolve {}: {}", parsed.host, gai_strerror(error));
  const std::string_view host = text.data();
  return format_node_address(host == "127.0.1.1" ? "0.0.0.0" : host, parsed.port);
}

}  // namespace batchstore

// XORs the input into the flights of a genuine handshake. It must succeed if nothing changed. Whenever it
// succeeds, it must have the genuine role, encryption and keys; TLS ignores a few bytes of record headers.
#include <algorithm>

#include "common/bytes.h"
#include "common/wire.h"
#include "fuzz/fuzz_target.h"
#include "support/tls_pair.h"

namespace batchstore {
namespace {

// Consumes an edit from `input` and applies it. Returns whether `flight` changed.
bool edit_flight(Bytes& input, Buffer& flight) {
  int8_t size_change = 0;
  uint16_t mask_size = 0;
  if (!wire::consume_value(input, size_change) || !wire::consume_value(input, mask_size)) return false;
  const Buffer original = flight;
  flight.resize(static_cast<size_t>(std::max<ptrdiff_t>(1, std::ssize(flight) + size_change)));
  const size_t size = std::min({size_t{mask_size}, input.size(), flight.size()});
  xor_bytes(MutableBytes(flight).first(size), input.first(size));
  input = input.subspan(size);
  return flight != original;
}

}  // namespace

void check_input(Bytes input) {
  const Secret node_secret{{1, 2, 3}};
  TlsPair pair({.key_ring = make_key_ring(derive_client_credential(node_secret, Role::kReader))},
               {make_key_ring({Role::kNode, node_secret}), /*is_acceptor=*/true, /*allows_cleartext=*/true});
  bool is_changed = false;
  const bool has_succeeded =
      pair.run_handshake([&](Buffer& flight) { is_changed |= edit_flight(input, flight); }).ok() &&
      pair.acceptor.is_established();
  BATCHSTORE_CHECK(has_succeeded || is_changed);
  if (!has_succeeded) return;
  const std::optional<PresharedKey>& key = pair.acceptor.get_key();
  BATCHSTORE_CHECK(key && key->role == Role::kReader && !pair.acceptor.is_cleartext());
  BATCHSTORE_CHECK(pair.acceptor.export_keys().channel_binding ==
                   pair.initiator.export_keys().channel_binding);
}

}  // namespace batchstore

// XORs the input into the payloads of a genuine handshake. The acceptor must authenticate the initiator if
// and only if no payload changed.
#include <algorithm>

#include "common/bytes.h"
#include "common/wire.h"
#include "fuzz/fuzz_target.h"
#include "io/handshake.h"

namespace batchstore {
namespace {

// Consumes an edit from `input` and applies it. Returns whether `payload` changed.
bool edit_payload(Bytes& input, Buffer& payload) {
  int8_t size_change = 0;
  uint8_t mask_size = 0;
  if (!wire::consume_value(input, size_change) || !wire::consume_value(input, mask_size)) return false;
  const Buffer original = payload;
  payload.resize(static_cast<size_t>(std::max<ptrdiff_t>(1, std::ssize(payload) + size_change)));
  const size_t size = std::min({size_t{mask_size}, input.size(), payload.size()});
  xor_bytes(MutableBytes(payload).first(size), input.first(size));
  input = input.subspan(size);
  return payload != original;
}

}  // namespace

void check_input(Bytes input) {
  bool is_node = false;
  if (!wire::consume_value(input, is_node)) return;
  const Secret node_secret{{1, 2, 3}};
  const Role role = is_node ? Role::kNode : Role::kClient;
  Handshake initiator =
      Handshake::create_initiator(role, is_node ? node_secret : derive_client_secret(node_secret), {4});
  Handshake acceptor = Handshake::create_acceptor(node_secret, {5});
  bool is_changed = false;
  absl::StatusOr<Buffer> payload = initiator.encode_hello();
  for (Handshake* receiver : {&acceptor, &initiator, &acceptor}) {
    is_changed |= edit_payload(input, *payload);
    payload = receiver->handle_payload(*payload);
    if (is_changed) BATCHSTORE_CHECK(!receiver->is_complete());
    if (!payload.ok()) break;
  }
  BATCHSTORE_CHECK(acceptor.is_complete() == !is_changed);
  BATCHSTORE_CHECK(is_changed || acceptor.get_initiator_role() == role);
}

}  // namespace batchstore

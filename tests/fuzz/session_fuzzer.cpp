// XORs the input into a genuine hello, and then into its welcome. Whenever the handshake succeeds, it must
// have the genuine role, terms and keys; only padding may change.
#include <algorithm>

#include "common/bytes.h"
#include "fuzz/fuzz_target.h"
#include "io/session_handshake.h"
#include "support/tls_pair.h"

namespace batchstore {
namespace {

Buffer apply_mask(Bytes packet, Bytes& input) {
  Buffer edited(packet.begin(), packet.end());
  const size_t size = std::min(edited.size(), input.size());
  xor_bytes(MutableBytes(edited).first(size), input.first(size));
  input = input.subspan(size);
  return edited;
}

}  // namespace

void check_input(Bytes input) {
  constexpr SessionTerms kTerms{.packet_bytes = 1452};
  static const Secret node_secret{{1, 2, 3}};
  static const auto node = make_key_ring({Role::kNode, node_secret});
  static const auto reader = make_key_ring(derive_client_credential(node_secret, Role::kReader));
  static const Buffer ticket = node->create_ticket(reader->get_outgoing_key());
  BATCHSTORE_CHECK(!answer_hello(input, *node, kTerms));

  const bool is_unchanged = std::ranges::all_of(input, [](std::byte byte) { return byte == std::byte{0}; });
  const SessionHello hello(7, reader->get_outgoing_key(), ticket, kTerms, 300);
  const auto welcome =
      answer_hello(apply_mask(hello.get_packet(), input), *node, {kWireVersions, 9000, true});
  const auto keys = welcome ? hello.open_welcome(apply_mask(welcome->packet, input)) : std::nullopt;
  BATCHSTORE_CHECK(keys || !is_unchanged);
  if (!keys) return;
  BATCHSTORE_CHECK(welcome->keys.initiator_role == Role::kReader && !keys->terms.allows_cleartext &&
                   keys->terms.packet_bytes == kTerms.packet_bytes &&
                   keys->outgoing.secret == welcome->keys.incoming.secret);
}

}  // namespace batchstore

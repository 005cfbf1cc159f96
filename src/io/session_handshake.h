// The packets and keys of a session: a datagram channel that has no TLS connection. No I/O. See
// docs/formats/wire.md.
#pragma once

#include "common/wire.h"
#include "io/datagram_format.h"
#include "io/key_ring.h"
#include "io/wire_version.h"

namespace batchstore {

// The first fields of every handshake packet.
struct HandshakeHeader {
  enum class Type : uint8_t { kHello, kWelcome, kRefusal, kReset };

  // Returns nothing if `packet` is not a handshake packet.
  static std::optional<HandshakeHeader> parse_packet(Bytes packet);

  uint64_t id =
      0;  // Chosen by the hello and echoed by its answer. A reset has its sender's incoming channel id.
  uint8_t queue = DatagramHeader::kHandshakeQueue;
  Type type = Type::kHello;
  BATCHSTORE_FIELDS(id, queue, type)
};

// What one end offers. A welcome has what both do.
struct SessionTerms {
  WireVersionRange wire_versions = kWireVersions;
  uint16_t packet_bytes = 0;
  bool allows_cleartext = false;
  BATCHSTORE_FIELDS(wire_versions, packet_bytes, allows_cleartext)
};

// The result of a handshake at one end.
struct SessionKeys {
  DatagramSecret incoming;
  DatagramSecret outgoing;
  SessionTerms terms;
  CredentialId credential_id = 0;
  Role initiator_role = Role::kReader;
};

// The channel ids of a session's two directions differ in one bit.
constexpr uint64_t get_reverse_channel_id(uint64_t channel_id) { return channel_id ^ 1U; }

// The initiator's side.
class SessionHello {
 public:
  // `ticket` is empty, or one that any node issued for `key`. The packet is padded to `padded_bytes`.
  SessionHello(uint64_t id, const PresharedKey& key, Bytes ticket, const SessionTerms& terms,
               size_t padded_bytes);

  // May be sent repeatedly.
  Bytes get_packet() const { return packet_; }
  // Returns nothing unless a node made `packet` in answer to this hello.
  std::optional<SessionKeys> open_welcome(Bytes packet) const;

 private:
  Buffer packet_;
  Secret key_;
  Secret authenticator_;
  CredentialId credential_id_;
  Role role_;
};

struct SessionWelcome {
  Buffer packet;  // No longer than the hello.
  SessionKeys keys;
};

// Returns nothing if the hello in `packet` is malformed, is not authentic, or has no wire version of
// `own_terms`. Each call yields new keys, so neither a replayed hello nor a restart repeats a nonce.
std::optional<SessionWelcome> answer_hello(Bytes packet, const KeyRing& key_ring,
                                           const SessionTerms& own_terms);

}  // namespace batchstore

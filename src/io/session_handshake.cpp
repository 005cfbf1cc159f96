#include "io/session_handshake.h"

#include <sodium.h>

#include <algorithm>

namespace batchstore {
namespace {

constexpr uint16_t kMinPacketBytes = 504;

enum class Purpose : uint8_t { kHello, kWelcome, kChannelId, kToAcceptor, kToInitiator };

// Keyed BLAKE2b, which takes a quarter of the time of libsodium's HMAC-SHA-256.
Secret derive_value(const Secret& key, Purpose purpose, Bytes input) {
  const std::array<uint8_t, crypto_generichash_blake2b_PERSONALBYTES> label{static_cast<uint8_t>(purpose)};
  Secret value;
  crypto_generichash_blake2b_salt_personal(value.bytes.data(), value.bytes.size(),
                                           reinterpret_cast<const uint8_t*>(input.data()), input.size(),
                                           key.bytes.data(), key.bytes.size(), nullptr, label.data());
  return value;
}

struct Hello {
  HandshakeHeader header;
  SessionTerms terms;
  Secret nonce;
  std::string identity;
  Bytes ticket;
  BATCHSTORE_FIELDS(header, terms, nonce, identity, ticket)
};

struct Welcome {
  HandshakeHeader header;
  SessionTerms terms;
  Secret nonce;
  BATCHSTORE_FIELDS(header, terms, nonce)
};

// The hello's authenticator stands for the whole hello.
Buffer encode_transcript(const Secret& hello_authenticator, const Welcome& welcome) {
  return wire::encode(hello_authenticator, welcome);
}

// Returns the acceptor's keys.
SessionKeys derive_keys(const Secret& key, Bytes transcript, const Welcome& welcome) {
  uint64_t channel_id = 0;
  std::memcpy(&channel_id, derive_value(key, Purpose::kChannelId, transcript).bytes.data(),
              sizeof channel_id);
  return {
      .incoming = {channel_id, derive_value(key, Purpose::kToAcceptor, transcript)},
      .outgoing = {get_reverse_channel_id(channel_id), derive_value(key, Purpose::kToInitiator, transcript)},
      .terms = welcome.terms};
}

std::optional<SessionTerms> intersect_terms(const SessionTerms& left, const SessionTerms& right) {
  const uint16_t version = std::min(left.wire_versions.newest, right.wire_versions.newest);
  const uint16_t packet_bytes = std::min(left.packet_bytes, right.packet_bytes);
  if (version < std::max(left.wire_versions.oldest, right.wire_versions.oldest) ||
      packet_bytes < kMinPacketBytes) {
    return std::nullopt;
  }
  return SessionTerms{{version, version}, packet_bytes, left.allows_cleartext && right.allows_cleartext};
}

}  // namespace

std::optional<HandshakeHeader> HandshakeHeader::parse_packet(Bytes packet) {
  HandshakeHeader header;
  const bool is_valid =
      wire::consume_value(packet, header) && header.queue == DatagramHeader::kHandshakeQueue;
  return is_valid ? std::optional(header) : std::nullopt;
}

SessionHello::SessionHello(uint64_t id, const PresharedKey& key, Bytes ticket, const SessionTerms& terms,
                           size_t padded_bytes)
    : key_(key.key), credential_id_(key.credential_id), role_(key.role) {
  const Hello hello{{.id = id}, terms, generate_secret(), key.identity, ticket};
  authenticator_ = derive_value(key_, Purpose::kHello, wire::encode(hello));
  packet_ = wire::encode(hello, authenticator_);
  packet_.resize(std::max(packet_.size(), padded_bytes));
}

std::optional<SessionKeys> SessionHello::open_welcome(Bytes packet) const {
  Welcome welcome;
  Secret authenticator;
  if (!wire::consume_value(packet, welcome) || !wire::consume_value(packet, authenticator))
    return std::nullopt;
  const Buffer transcript = encode_transcript(authenticator_, welcome);
  if (authenticator != derive_value(key_, Purpose::kWelcome, transcript)) return std::nullopt;
  SessionKeys keys = derive_keys(key_, transcript, welcome);
  std::swap(keys.incoming, keys.outgoing);
  keys.credential_id = credential_id_;
  keys.initiator_role = role_;
  return keys;
}

std::optional<SessionWelcome> answer_hello(Bytes packet, const KeyRing& key_ring,
                                           const SessionTerms& own_terms) {
  Hello hello;
  Secret authenticator;
  Bytes input = packet;
  if (!wire::consume_value(input, hello)) return std::nullopt;
  const Bytes authenticated_bytes = packet.first(packet.size() - input.size());
  const std::optional<SessionTerms> terms = intersect_terms(hello.terms, own_terms);
  if (!terms || !wire::consume_value(input, authenticator)) return std::nullopt;
  const std::optional<PresharedKey> key = key_ring.find_incoming_key(hello.identity, hello.ticket);
  if (!key || key->is_known_to_other_clients ||
      authenticator != derive_value(key->key, Purpose::kHello, authenticated_bytes)) {
    return std::nullopt;
  }
  const Welcome welcome{
      {.id = hello.header.id, .type = HandshakeHeader::Type::kWelcome}, *terms, generate_secret()};
  const Buffer transcript = encode_transcript(authenticator, welcome);
  SessionWelcome answer{wire::encode(welcome, derive_value(key->key, Purpose::kWelcome, transcript)),
                        derive_keys(key->key, transcript, welcome)};
  answer.packet.resize(std::min<size_t>(packet.size(), terms->packet_bytes));
  answer.keys.credential_id = key->credential_id;
  answer.keys.initiator_role = key->role;
  return answer;
}

}  // namespace batchstore

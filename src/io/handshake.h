// Mutual challenge-response authentication, with no I/O of its own. See docs/formats/wire.md.
//
//   initiator -> acceptor   Hello{magic, version, role, nonce}
//   acceptor -> initiator   Challenge{nonce, proof}
//   initiator -> acceptor   proof
#pragma once

#include <absl/status/statusor.h>

#include "io/network.h"
#include "io/secret.h"

namespace batchstore {

// Increase with every incompatible change to the framing, the handshake or a message in src/protocol.
inline constexpr uint16_t kWireVersion = 3;

using Nonce = std::array<uint8_t, 32>;

struct Hello {
  std::array<char, 4> magic{'B', 'S', 'T', 'R'};
  uint16_t version = kWireVersion;
  uint16_t role = 0;
  Nonce nonce{};
};

// The values that start a connection's datagrams, and so prove that they belong to it.
struct DatagramKeys {
  uint64_t incoming = 0;
  uint64_t outgoing = 0;
};

class Handshake {
 public:
  // `secret` is the secret of `role`. Each `nonce` must be random and used once.
  static Handshake create_initiator(Role role, const Secret& secret, const Nonce& nonce);
  static Handshake create_acceptor(const Secret& node_secret, const Nonce& nonce);

  // Returns the initiator's first payload.
  Buffer encode_hello() const;
  // Consumes the peer's next payload and returns the payload to send, which is empty if there is none.
  absl::StatusOr<Buffer> handle_payload(Bytes payload);

  bool is_complete() const { return step_ == Step::kComplete; }
  // The role that the initiator proved. Valid once the handshake is complete.
  Role get_initiator_role() const { return static_cast<Role>(hello_.role); }
  // Requires a complete handshake.
  DatagramKeys derive_datagram_keys() const;

 private:
  enum class Step : uint8_t { kAwaitHello, kAwaitChallenge, kAwaitProof, kComplete };
  enum class Prover : uint8_t { kAcceptor = 'A', kInitiator = 'I', kDatagram = 'D' };

  Handshake(Step step, const Secret& secret)
      : step_(step), is_acceptor_(step == Step::kAwaitHello), secret_(secret) {}

  absl::StatusOr<Buffer> handle_hello(Bytes payload);
  absl::StatusOr<Buffer> handle_challenge(Bytes payload);
  absl::StatusOr<Buffer> handle_proof(Bytes payload);
  Secret compute_proof(Prover prover) const;
  absl::Status verify_proof(Prover prover, const Secret& proof);

  Step step_;
  bool is_acceptor_;
  Secret secret_;
  Hello hello_;
  Nonce acceptor_nonce_{};
};

}  // namespace batchstore

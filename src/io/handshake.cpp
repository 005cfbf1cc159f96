#include "io/handshake.h"

#include <fmt/core.h>

#include "common/wire.h"

namespace batchstore {
namespace {

struct Challenge {
  Nonce nonce{};
  Secret proof;
};

// The start of Hello, which all wire versions share.
struct HelloPrefix {
  std::array<char, 4> magic{};
  uint16_t version = 0;
};

absl::Status make_malformed_error(std::string_view message_name) {
  return absl::InvalidArgumentError(fmt::format("malformed {} in the batchstore handshake", message_name));
}

}  // namespace

Handshake Handshake::create_initiator(Role role, const Secret& secret, const Nonce& nonce) {
  Handshake handshake(Step::kAwaitChallenge, secret);
  handshake.hello_ = {.role = static_cast<uint16_t>(role), .nonce = nonce};
  return handshake;
}

Handshake Handshake::create_acceptor(const Secret& node_secret, const Nonce& nonce) {
  Handshake handshake(Step::kAwaitHello, node_secret);
  handshake.acceptor_nonce_ = nonce;
  return handshake;
}

Buffer Handshake::encode_hello() const { return wire::encode(hello_); }

absl::StatusOr<Buffer> Handshake::handle_payload(Bytes payload) {
  switch (step_) {
    case Step::kAwaitHello:
      return handle_hello(payload);
    case Step::kAwaitChallenge:
      return handle_challenge(payload);
    case Step::kAwaitProof:
      return handle_proof(payload);
    case Step::kComplete:
      break;
  }
  return absl::FailedPreconditionError("the handshake is already complete");
}

absl::StatusOr<Buffer> Handshake::handle_hello(Bytes payload) {
  HelloPrefix prefix;
  Bytes remainder = payload;
  if (!wire::consume_value(remainder, prefix) || prefix.magic != Hello().magic) {
    return make_malformed_error("hello");
  }
  if (prefix.version != kWireVersion) {
    return absl::FailedPreconditionError(fmt::format(
        "wire version {} is not supported; the listening node has version {}", prefix.version, kWireVersion));
  }
  if (!wire::decode(payload, hello_) || hello_.role > static_cast<uint16_t>(Role::kNode)) {
    return make_malformed_error("hello");
  }
  if (get_initiator_role() == Role::kClient) secret_ = derive_client_secret(secret_);
  step_ = Step::kAwaitProof;
  return wire::encode(Challenge{acceptor_nonce_, compute_proof(Prover::kAcceptor)});
}

absl::StatusOr<Buffer> Handshake::handle_challenge(Bytes payload) {
  Challenge challenge;
  if (!wire::decode(payload, challenge)) return make_malformed_error("challenge");
  acceptor_nonce_ = challenge.nonce;
  if (absl::Status status = verify_proof(Prover::kAcceptor, challenge.proof); !status.ok()) return status;
  return wire::encode(compute_proof(Prover::kInitiator));
}

absl::StatusOr<Buffer> Handshake::handle_proof(Bytes payload) {
  Secret proof;
  if (!wire::decode(payload, proof)) return make_malformed_error("proof");
  if (absl::Status status = verify_proof(Prover::kInitiator, proof); !status.ok()) return status;
  return Buffer();
}

DatagramKeys Handshake::derive_datagram_keys() const {
  DatagramKeys keys;
  std::memcpy(static_cast<void*>(&keys), compute_proof(Prover::kDatagram).bytes.data(), sizeof keys);
  if (!is_acceptor_) std::swap(keys.incoming, keys.outgoing);
  return keys;
}

// `prover` keeps either side's proof from being reflected as the other's.
Secret Handshake::compute_proof(Prover prover) const {
  return compute_hmac(secret_, wire::encode(prover, hello_, Challenge{.nonce = acceptor_nonce_}));
}

absl::Status Handshake::verify_proof(Prover prover, const Secret& proof) {
  if (proof != compute_proof(prover)) {
    return absl::PermissionDeniedError(
        fmt::format("authentication failed: the two sides have different {} secrets",
                    get_initiator_role() == Role::kNode ? "node" : "client"));
  }
  step_ = Step::kComplete;
  return absl::OkStatus();
}

}  // namespace batchstore

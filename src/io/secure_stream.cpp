#include "io/secure_stream.h"

#include <cerrno>

#include "common/errors.h"
#include "common/wire.h"
#include "io/frame.h"
#include "io/socket.h"

namespace batchstore {
namespace {

constexpr size_t kMaxEncryptedBytesPerSend = size_t{256} << 10U;
constexpr std::byte kHandshakeRecordType{22};
// A fatal handshake_failure alert, which any TLS client understands.
constexpr std::array<uint8_t, 7> kAlertRecord{21, 3, 3, 0, 2, 2, 40};

absl::Status make_no_tls_error(std::string_view side) {
  return make_failed_precondition(
      "the {} side does not speak TLS; wire version {} cannot connect with batchstore 0.3 (wire version 3) "
      "or "
      "older, which must be upgraded",
      side, kWireVersions.newest);
}

// Returns OK if `input`, the start of the peer's stream, is neither a refusal nor another protocol.
absl::Status check_first_input(Bytes input, bool is_initiator) {
  if (input[0] == kHandshakeRecordType) return absl::OkStatus();
  if (!is_initiator) return make_no_tls_error("connecting");
  const Bytes alert = std::as_bytes(std::span(kAlertRecord));
  if (input[0] != alert[0]) return make_no_tls_error("listening");
  input = input.subspan(std::min(input.size(), alert.size()));
  ChunkPool pool;
  FrameReader reader;
  const absl::Status cause = reader.read_frame(input, kMaxControlFrameBytes, pool).status();
  return reader.has_error_frame() ? cause : absl::OkStatus();
}

Secret compute_renewal_proof(const PresharedKey& key, const Secret& channel_binding) {
  return compute_hmac(channel_binding, wire::encode(key.key));
}

// Differs from the initiator's proof, so that an acceptor cannot reflect that.
Secret compute_acceptor_proof(const PresharedKey& key, const Secret& channel_binding) {
  return compute_hmac(channel_binding, wire::encode(key.key, std::string("acceptor")));
}

}  // namespace

absl::Status SecureStream::receive_handshake(const TlsContext& context, Bytes& input) {
  BATCHSTORE_RETURN_IF_ERROR(context.get_status());
  if (!session_) session_ = std::make_unique<TlsSession>(context, *handshake_pool_, parameters_);
  if (!input.empty() && handshake_input_size_ == 0) {
    has_tls_peer_ = input[0] == kHandshakeRecordType;
    BATCHSTORE_RETURN_IF_ERROR(check_first_input(input, initiator_role_.has_value()));
  }
  handshake_input_size_ += input.size();
  BATCHSTORE_RETURN_IF_ERROR(session_->advance_handshake(input));
  if (!session_->is_established() && handshake_input_size_ >= kMaxHandshakeBytes) {
    return make_invalid_argument("the TLS handshake exceeds {} bytes", kMaxHandshakeBytes);
  }
  if (const std::optional<PresharedKey>& key = session_->get_key()) {
    initiator_role_ = key->role;
    credential_id_ = key->credential_id;
  }
  return absl::OkStatus();
}

HandshakeStep SecureStream::advance_handshake(const TlsContext& context, Bytes input) {
  HandshakeStep step{.status = receive_handshake(context, input)};
  if (!step.status.ok()) return step;
  OutputQueue& output = session_->get_output();
  output.visit_range(0, output.size(),
                     [&](Bytes piece) { step.output.insert(step.output.end(), piece.begin(), piece.end()); });
  output.discard_bytes(output.size());
  if (!session_->is_established()) return step;
  step.keys = session_->export_keys();
  step.unused_input.assign(input.begin(), input.end());
  channel_binding_ = step.keys->channel_binding;
  const std::shared_ptr<const KeyRing> key_ring = std::move(parameters_.key_ring);
  if (parameters_.is_acceptor && initiator_role_ != Role::kNode)
    step.ticket = key_ring->create_ticket(*session_->get_key());
  session_->replace_pool(pool_);
  handshake_pool_.reset();
  if (session_->is_cleartext()) session_.reset();
  return step;
}

void send_refusal(int socket, const absl::Status& cause, bool speaks_tls) {
  Buffer refusal = encode_error_frame(cause);
  const Bytes alert = std::as_bytes(std::span(kAlertRecord));
  if (speaks_tls) refusal.insert(refusal.begin(), alert.begin(), alert.end());
  send_immediately(socket, refusal).IgnoreError();
}

absl::StatusOr<Bytes> SecureStream::receive_bytes(Bytes& input, MutableBytes buffer) {
  if (!is_encrypted()) return std::exchange(input, {});
  return session_->decrypt_bytes(input, buffer);
}

ssize_t SecureStream::send_bytes(int socket, const OutputQueue& plaintext) {
  if (!is_encrypted()) return plaintext.send_bytes(socket);
  if (encrypted_size_ == 0) {
    absl::Status status;
    encrypted_size_ = std::min(plaintext.size(), kMaxEncryptedBytesPerSend);
    plaintext.visit_range(0, encrypted_size_,
                          [&](Bytes piece) { status.Update(session_->encrypt_bytes(piece)); });
    if (!status.ok()) {
      errno = EPROTO;
      return -1;
    }
  }
  OutputQueue& records = session_->get_output();
  const ssize_t sent_size = records.send_bytes(socket);
  if (sent_size < 0) return sent_size;
  records.discard_bytes(static_cast<size_t>(sent_size));
  return records.empty() ? static_cast<ssize_t>(std::exchange(encrypted_size_, 0)) : 0;
}

Buffer SecureStream::create_renewal(const PresharedKey& key) const {
  return wire::encode(compute_renewal_proof(key, channel_binding_), key.identity);
}

Buffer SecureStream::accept_renewal(const KeyRing& key_ring, Bytes payload) {
  Secret proof;
  std::string identity;
  if (!wire::decode(payload, proof, identity)) return {};
  const std::optional<PresharedKey> key = key_ring.find_incoming_key(identity);
  if (!key || key->role != initiator_role_ || proof != compute_renewal_proof(*key, channel_binding_))
    return {};
  credential_id_ = key->credential_id;
  return wire::encode(compute_acceptor_proof(*key, channel_binding_));
}

bool SecureStream::accept_renewal_reply(const PresharedKey& key, Bytes payload) {
  Secret proof;
  if (!wire::decode(payload, proof) || proof != compute_acceptor_proof(key, channel_binding_)) return false;
  credential_id_ = key.credential_id;
  return true;
}

}  // namespace batchstore

// One end of a TLS 1.3 connection with a pre-shared key, with no I/O of its own. See docs/formats/wire.md.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <memory>

#include "io/datagram_format.h"
#include "io/key_ring.h"
#include "io/output_queue.h"
#include "io/wire_version.h"

namespace batchstore {

struct ExportedKeys {
  DatagramSecret incoming;
  DatagramSecret outgoing;
  Secret channel_binding;  // Unique to the connection, and equal at both ends.
};

// The OpenSSL settings that the sessions of one thread share.
class TlsContext {
 public:
  TlsContext();
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // Not OK if the system's OpenSSL configuration lacks an algorithm. No session may be created then.
  const absl::Status& get_status() const { return status_; }
  SSL_CTX* get() const { return context_; }

 private:
  SSL_CTX* context_ = nullptr;
  absl::Status status_;
};

struct TlsParameters {
  std::shared_ptr<const KeyRing> key_ring;
  bool is_acceptor = false;
  bool allows_cleartext = false;  // After the handshake, and only if the peer allows it too.
  WireVersionRange wire_versions = kWireVersions;
};

// After a failure, only get_output may be used.
class TlsSession {
 public:
  // `pool` must outlive the session, or be replaced.
  TlsSession(const TlsContext& context, ChunkPool& pool, TlsParameters parameters);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // The records to send. Every call below may append to it.
  OutputQueue& get_output() { return output_; }
  // Requires an empty output.
  void replace_pool(ChunkPool& pool) { pool_ = &pool; }

  // Consumes `input` up to the end of the handshake. An initiator starts with an empty input. Fails with
  // PermissionDenied for a wrong key, and with FailedPrecondition without a common wire version.
  absl::Status advance_handshake(Bytes& input);
  bool is_established() const { return is_established_; }
  // An acceptor has the initiator's key once a call to advance_handshake has verified the ClientHello.
  const std::optional<PresharedKey>& get_key() const { return key_; }

  // The rest requires an established session.
  uint16_t get_wire_version() const { return protocol_.wire_version; }
  bool is_cleartext() const { return protocol_.is_cleartext; }
  ExportedKeys export_keys() const;

  absl::Status encrypt_bytes(Bytes plaintext);
  // Consumes a prefix of `input`, and returns a prefix of `buffer`. That is empty once `input` is exhausted.
  absl::StatusOr<Bytes> decrypt_bytes(Bytes& input, MutableBytes buffer);

 private:
  friend struct TlsCallbacks;

  // An ALPN protocol.
  struct Protocol {
    std::string get_name() const;

    uint16_t wire_version = 0;
    bool is_cleartext = false;
  };

  // In order of preference.
  std::vector<Protocol> list_protocols() const;
  absl::Status finish_handshake();
  // Returns OK if the OpenSSL call that returned `result` only needs more input.
  absl::Status convert_error(int result) const;

  ChunkPool* pool_;
  const TlsParameters parameters_;
  SSL* ssl_ = nullptr;
  Bytes input_;
  OutputQueue output_;
  std::string encoded_protocols_;
  std::optional<PresharedKey> key_;
  Protocol protocol_;
  absl::Status refusal_;  // Why a callback ended the handshake.
  bool is_established_ = false;
  uint32_t record_count_ = 0;  // Sent under the current key.
};

}  // namespace batchstore

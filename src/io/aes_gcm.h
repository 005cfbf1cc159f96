// AES-128-GCM in place, with a key per call: expanding a key costs less than the cache misses on one that is
// stored per peer.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>

#include "common/types.h"

struct IMB_MGR;  // NOLINT(readability-identifier-naming)

namespace batchstore {

using AesGcmTag = std::array<uint8_t, 16>;

struct AesGcmParameters {
  std::span<const uint8_t, 16> key;
  std::array<uint8_t, 12> nonce{};
  Bytes associated_data;
};

class OpensslAesGcm {
 public:
  OpensslAesGcm();
  OpensslAesGcm(const OpensslAesGcm&) = delete;
  OpensslAesGcm& operator=(const OpensslAesGcm&) = delete;
  ~OpensslAesGcm();

  AesGcmTag encrypt_text(const AesGcmParameters& parameters, MutableBytes text);
  // If it returns false, `text` is garbage.
  [[nodiscard]] bool decrypt_text(const AesGcmParameters& parameters, MutableBytes text, AesGcmTag tag);

 private:
  bool transform_text(const AesGcmParameters& parameters, MutableBytes text, bool encrypts);

  EVP_CIPHER_CTX* context_ = nullptr;
};

#ifdef __x86_64__
// The same from intel-ipsec-mb, which uses VAES and is several times as fast as OpenSSL 3.0. See
// journal/encryption.md. On a CPU without AES instructions it uses OpenSSL.
class AesGcm {
 public:
  AesGcm();
  ~AesGcm();

  AesGcmTag encrypt_text(const AesGcmParameters& parameters, MutableBytes text);
  [[nodiscard]] bool decrypt_text(const AesGcmParameters& parameters, MutableBytes text, AesGcmTag tag);

 private:
  struct ExpandedKey;

  AesGcmTag transform_text(const AesGcmParameters& parameters, MutableBytes text, bool encrypts);

  const IMB_MGR* functions_ = nullptr;
  std::unique_ptr<ExpandedKey> last_key_;  // Consecutive packets of a stream share it.
  std::optional<OpensslAesGcm> fallback_;
};
#else
using AesGcm = OpensslAesGcm;
#endif

}  // namespace batchstore

#include "io/aes_gcm.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif
#include <openssl/evp.h>
#include <sodium.h>

#include "common/check.h"
#include "io/fork_guard.h"

namespace batchstore {

OpensslAesGcm::OpensslAesGcm() {
  const ForkGuard guard;
  context_ = EVP_CIPHER_CTX_new();
  BATCHSTORE_CHECK(context_ != nullptr &&
                   EVP_CipherInit_ex2(context_, EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr) == 1);
}

OpensslAesGcm::~OpensslAesGcm() {
  const ForkGuard guard;
  EVP_CIPHER_CTX_free(context_);
}

AesGcmTag OpensslAesGcm::encrypt_text(const AesGcmParameters& parameters, MutableBytes text) {
  AesGcmTag tag{};
  int size = 0;
  BATCHSTORE_CHECK(transform_text(parameters, text, true) &&
                   EVP_CipherFinal_ex(context_, nullptr, &size) == 1 &&
                   EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool OpensslAesGcm::decrypt_text(const AesGcmParameters& parameters, MutableBytes text, AesGcmTag tag) {
  int size = 0;
  return transform_text(parameters, text, false) &&
         EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1 &&
         EVP_CipherFinal_ex(context_, nullptr, &size) == 1;
}

bool OpensslAesGcm::transform_text(const AesGcmParameters& parameters, MutableBytes text, bool encrypts) {
  const auto& [key, nonce, associated_data] = parameters;
  auto* data = reinterpret_cast<uint8_t*>(text.data());
  int size = 0;
  return EVP_CipherInit_ex2(context_, nullptr, key.data(), nonce.data(), encrypts ? 1 : 0, nullptr) == 1 &&
         EVP_CipherUpdate(context_, nullptr, &size, reinterpret_cast<const uint8_t*>(associated_data.data()),
                          static_cast<int>(associated_data.size())) == 1 &&
         EVP_CipherUpdate(context_, data, &size, data, static_cast<int>(text.size())) == 1;
}

#ifdef __x86_64__
struct AesGcm::ExpandedKey {
  gcm_key_data expansion{};
  std::array<uint8_t, 16> key{};
};

AesGcm::~AesGcm() = default;

// Only the manager's table of functions for this CPU is used, so threads can share it.
AesGcm::AesGcm() {
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul")) {
    fallback_.emplace();
    return;
  }
  const ForkGuard guard;
  const ForkGuard fork_guard;  // A child would inherit the lock of the initialization.
  static const IMB_MGR* const shared_manager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    BATCHSTORE_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    BATCHSTORE_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  functions_ = shared_manager;
  last_key_ = std::make_unique<ExpandedKey>();
  functions_->gcm128_pre(last_key_->key.data(), &last_key_->expansion);
}

AesGcmTag AesGcm::encrypt_text(const AesGcmParameters& parameters, MutableBytes text) {
  return fallback_ ? fallback_->encrypt_text(parameters, text) : transform_text(parameters, text, true);
}

bool AesGcm::decrypt_text(const AesGcmParameters& parameters, MutableBytes text, AesGcmTag tag) {
  if (fallback_) return fallback_->decrypt_text(parameters, text, tag);
  return crypto_verify_16(transform_text(parameters, text, false).data(), tag.data()) == 0;
}

AesGcmTag AesGcm::transform_text(const AesGcmParameters& parameters, MutableBytes text, bool encrypts) {
  const auto& [key, nonce, associated_data] = parameters;
  gcm_context_data context;
  AesGcmTag tag{};
  auto* data = reinterpret_cast<uint8_t*>(text.data());
  if (crypto_verify_16(key.data(), last_key_->key.data()) != 0) {
    std::ranges::copy(key, last_key_->key.begin());
    functions_->gcm128_pre(key.data(), &last_key_->expansion);
  }
  (encrypts ? functions_->gcm128_enc : functions_->gcm128_dec)(
      &last_key_->expansion, &context, data, data, text.size(), nonce.data(),
      reinterpret_cast<const uint8_t*>(associated_data.data()), associated_data.size(), tag.data(),
      tag.size());
  return tag;
}
#endif

}  // namespace batchstore

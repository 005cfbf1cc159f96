#include "io/datagram_cipher.h"

#include <openssl/evp.h>

#include "common/wire.h"
#include "io/fork_guard.h"

namespace batchstore {

const Secret& DatagramKey::get_key(uint64_t counter) {
  if (const uint64_t epoch = counter >> kEpochShift; epoch != epoch_) {
    epoch_ = epoch;
    key_ = compute_hmac(secret_, wire::encode(epoch));
  }
  return key_;
}

DatagramCipher::DatagramCipher() {
  const ForkGuard guard;
  context_ = EVP_CIPHER_CTX_new();
  BATCHSTORE_CHECK(context_ != nullptr &&
                   EVP_CipherInit_ex2(context_, EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr) == 1);
}

DatagramCipher::~DatagramCipher() {
  const ForkGuard guard;
  EVP_CIPHER_CTX_free(context_);
}

void DatagramCipher::seal_datagram(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes body) {
  int size = 0;
  BATCHSTORE_CHECK(
      transform_text(key, counter, header, body.first(body.size() - kTagBytes), true) &&
      EVP_CipherFinal_ex(context_, nullptr, &size) == 1 &&
      EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, body.last(kTagBytes).data()) == 1);
}

bool DatagramCipher::open_datagram(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes body) {
  int size = 0;
  return body.size() >= kTagBytes &&
         transform_text(key, counter, header, body.first(body.size() - kTagBytes), false) &&
         EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, body.last(kTagBytes).data()) == 1 &&
         EVP_CipherFinal_ex(context_, nullptr, &size) == 1;
}

bool DatagramCipher::transform_text(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes text,
                                    bool encrypts) {
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  auto* data = reinterpret_cast<uint8_t*>(text.data());
  int size = 0;
  return EVP_CipherInit_ex2(context_, nullptr, key.get_key(counter).bytes.data(), nonce.data(),
                            encrypts ? 1 : 0, nullptr) == 1 &&
         EVP_CipherUpdate(context_, nullptr, &size, reinterpret_cast<const uint8_t*>(header.data()),
                          static_cast<int>(header.size())) == 1 &&
         EVP_CipherUpdate(context_, data, &size, data, static_cast<int>(text.size())) == 1;
}

}  // namespace batchstore

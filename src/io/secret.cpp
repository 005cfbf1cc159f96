#include "io/secret.h"

#include <sodium.h>

#include "common/check.h"

namespace batchstore {
namespace {

void initialize_sodium() {
  static const bool is_initialized = sodium_init() >= 0;
  BATCHSTORE_CHECK(is_initialized);
}

}  // namespace

bool Secret::operator==(const Secret& other) const {
  return crypto_verify_32(bytes.data(), other.bytes.data()) == 0;
}

Secret generate_secret() {
  initialize_sodium();
  Secret secret;
  randombytes_buf(secret.bytes.data(), secret.bytes.size());
  return secret;
}

Secret compute_hmac(const Secret& key, Bytes message) {
  initialize_sodium();
  Secret result;
  crypto_auth_hmacsha256(result.bytes.data(), reinterpret_cast<const uint8_t*>(message.data()),
                         message.size(), key.bytes.data());
  return result;
}

}  // namespace batchstore

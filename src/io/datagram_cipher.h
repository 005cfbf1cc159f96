// AES-128-GCM for datagrams. See docs/formats/wire.md.
#pragma once

#include <openssl/types.h>

#include "io/secret.h"

namespace batchstore {

// The keys of one direction of a channel. Each protects 2^kEpochShift consecutive counter values.
class DatagramKey {
 public:
  static constexpr unsigned kEpochShift = 20;

  explicit DatagramKey(const Secret& secret) : secret_(secret) {}
  const Secret& get_key(uint64_t counter);

 private:
  uint64_t epoch_ = UINT64_MAX;  // Of key_.
  Secret key_;
  Secret secret_;
};

// One serves all the channels of a thread: expanding a key costs less than the cache misses on a stored one.
class DatagramCipher {
 public:
  static constexpr size_t kTagBytes = 16;

  DatagramCipher();
  DatagramCipher(const DatagramCipher&) = delete;
  DatagramCipher& operator=(const DatagramCipher&) = delete;
  ~DatagramCipher();

  // Both work in place. The last kTagBytes of `body` are the tag, which also covers `header`. A sender must
  // use each `counter` of a key once.
  void seal_datagram(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes body);
  [[nodiscard]] bool open_datagram(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes body);

 private:
  bool transform_text(DatagramKey& key, uint64_t counter, Bytes header, MutableBytes text, bool encrypts);

  EVP_CIPHER_CTX* context_ = nullptr;
};

}  // namespace batchstore

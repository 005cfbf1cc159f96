#include "cache/claim_table.h"

#include <algorithm>

namespace batchstore::cache {
namespace {

// A word is (expiry in microseconds << kKeyBits | low bits of the key), so times wrap around after 12 days.
constexpr unsigned kKeyBits = 24;
constexpr uint64_t kKeyMask = (uint64_t{1} << kKeyBits) - 1;
// A claim that seems to last longer comes from before a wrap-around, or from another clock.
constexpr Duration kMaxClaimDuration = std::chrono::seconds(2);

constexpr uint64_t encode_time(Duration time) {
  return static_cast<uint64_t>(time / std::chrono::microseconds(1)) << kKeyBits;
}

uint64_t encode_claim(ClaimKey key, Duration now, Duration expiry_time) {
  return encode_time(std::min(expiry_time, now + kMaxClaimDuration / 2)) | (key & kKeyMask);
}

bool is_unexpired(uint64_t word, Duration now) {
  return word != 0 && word - encode_time(now) < encode_time(kMaxClaimDuration);
}
bool has_key(uint64_t word, ClaimKey key) { return ((word ^ key) & kKeyMask) == 0; }

}  // namespace

bool ClaimTable::is_claimed(ClaimKey key, Duration now) const {
  return std::ranges::any_of(get_bucket(key),
                             [&](uint64_t word) { return has_key(word, key) && is_unexpired(word, now); });
}

bool ClaimTable::try_claim(ClaimKey key, Duration now, Duration expiry_time) {
  if (is_claimed(key, now)) return false;
  for (SharedWord& slot : get_bucket(key)) {
    uint64_t word = slot;
    if (!is_unexpired(word, now) && slot.compare_exchange_strong(word, encode_claim(key, now, expiry_time)))
      break;
    if (has_key(word, key)) return false;
  }
  return true;
}

void ClaimTable::renew_claim(ClaimKey key, Duration now, Duration expiry_time) {
  for (SharedWord& slot : get_bucket(key)) {
    if (has_key(slot, key)) return slot.store(encode_claim(key, now, expiry_time), std::memory_order_release);
  }
  try_claim(key, now, expiry_time);
}

void ClaimTable::release_claim(ClaimKey key) {
  for (SharedWord& slot : get_bucket(key)) {
    if (has_key(slot, key)) slot.store(0, std::memory_order_release);
  }
}

}  // namespace batchstore::cache

#include "io/host_load.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace batchstore {
namespace {

// The file counts in steps of 10 ms.
constexpr Duration kMinSampleInterval = std::chrono::milliseconds(40);

}  // namespace

HostLoad::HostLoad(const char* path, unsigned core_count)
    : file_(open(path, O_RDONLY | O_CLOEXEC)), core_count_(core_count) {}

bool HostLoad::is_busy(Duration now) {
  if (now - sample_time_ < kMinSampleInterval) return is_busy_;
  std::array<char, 64> text{};
  char* const end = text.data() + std::max<ssize_t>(pread(file_.get(), text.data(), text.size(), 0), 0);
  const char* const separator = std::find(text.data(), end, ' ');
  double idle_seconds = 0;
  if (separator == end || std::from_chars(separator + 1, end, idle_seconds).ec != std::errc{})
    return is_busy_;
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  const double used_fraction =
      1 - (idle_seconds - std::exchange(idle_seconds_, idle_seconds)) / (elapsed.count() * core_count_);
  is_busy_ = used_fraction > (is_busy_ ? 0.4 : 0.6);
  return is_busy_;
}

}  // namespace batchstore

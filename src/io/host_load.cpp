#include "io/host_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>

#include <algorithm>
#include <array>

namespace batchstore {
namespace {

// The file counts in ticks of 10 ms. A sample takes tens of microseconds, so a busy host gets fewer.
constexpr Duration kSampleInterval = std::chrono::milliseconds(40);
constexpr Duration kBusySampleInterval = std::chrono::milliseconds(400);
constexpr size_t kMaxLineBytes = 160;
constexpr size_t kIdleField = 4;
constexpr size_t kIoWaitField = 5;

}  // namespace

HostLoad::HostLoad(const char* path, const cpu_set_t& cores)
    : file_(open(path, O_RDONLY | O_CLOEXEC)), cores_(cores) {
  for (size_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) text_.resize((core + 2) * kMaxLineBytes);
  }
}

bool HostLoad::is_busy(Duration now) {
  if (now - sample_time_ < (is_busy_ ? kBusySampleInterval : kSampleInterval)) return is_busy_;
  const auto size =
      static_cast<size_t>(std::max<ssize_t>(pread(file_.get(), text_.data(), text_.size(), 0), 0));
  uint64_t idle_ticks = 0;
  int core_count = 0;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text_.data(), size), '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu")) break;
    std::array<absl::string_view, kIoWaitField + 1> fields;
    size_t field_count = 0;
    for (const absl::string_view field : absl::StrSplit(line, ' ')) {
      fields[field_count] = field;
      if (++field_count == fields.size()) break;
    }
    size_t core = 0;
    uint64_t idle = 0;
    uint64_t io_wait = 0;
    if (absl::SimpleAtoi(fields[0], &core) && CPU_ISSET(core, &cores_) &&
        absl::SimpleAtoi(fields[kIdleField], &idle) && absl::SimpleAtoi(fields[kIoWaitField], &io_wait)) {
      idle_ticks += idle + io_wait;
      ++core_count;
    }
  }
  if (core_count == 0) return is_busy_;
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  const auto new_ticks = static_cast<int64_t>(idle_ticks - std::exchange(idle_ticks_, idle_ticks));
  const double idle_seconds = static_cast<double>(new_ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
  is_busy_ = 1 - idle_seconds / (elapsed.count() * core_count) > (is_busy_ ? 0.4 : 0.6);
  return is_busy_;
}

}  // namespace batchstore

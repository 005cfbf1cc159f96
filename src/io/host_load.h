// Tells whether the cores that a thread may use lack CPU time.
#pragma once

#include <sched.h>

#include <string>

#include "common/types.h"
#include "io/file_descriptor.h"

namespace batchstore {

class HostLoad {
 public:
  // `path` has the format of /proc/stat.
  HostLoad(const char* path, const cpu_set_t& cores);

  // Becomes true if over 60% of the time of `cores` since the previous sample was in use, and false below
  // 40%. The gap exceeds what polling saves. Keeps its result while `path` is unreadable.
  bool is_busy(Duration now);

 private:
  FileDescriptor file_;
  cpu_set_t cores_;
  uint64_t idle_ticks_ = 0;
  bool is_busy_ = false;
  Duration sample_time_{};
  std::string text_;  // Holds the lines of the cores, which precede the others.
};

}  // namespace batchstore

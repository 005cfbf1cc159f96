// Tells whether this host lacks CPU time, from the idle time of all its cores.
#pragma once

#include "common/types.h"
#include "io/file_descriptor.h"

namespace batchstore {

class HostLoad {
 public:
  // `path` has the format of /proc/uptime.
  HostLoad(const char* path, unsigned core_count);

  // Becomes true if over 60% of the CPU time since the previous call was in use, and false below 40%. The
  // gap exceeds what polling saves. Keeps its result while `path` is unreadable.
  bool is_busy(Duration now);

 private:
  FileDescriptor file_;
  unsigned core_count_;
  Duration sample_time_{};
  double idle_seconds_ = 0;
  bool is_busy_ = false;
};

}  // namespace batchstore

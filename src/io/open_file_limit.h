#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace batchstore {

// Raises the soft limit on open files to the hard limit, and returns the limit now in force.
inline uint64_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

}  // namespace batchstore

// Policy parameters read from the environment, for the comparisons in journal/scheduler.md.
#pragma once

#include <cstdlib>

namespace batchstore {

inline float get_tuning_value(const char* name, float default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtof(text, nullptr) : default_value;
}

}  // namespace batchstore

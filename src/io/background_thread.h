#pragma once

#include <thread>

#include "io/runtime.h"

namespace batchstore {

// Runs `body` on a new thread that has all signals blocked, so that they reach the application's threads.
// `name` is a string literal of at most 15 characters.
std::thread start_background_thread(const char* name, Callback body);

}  // namespace batchstore

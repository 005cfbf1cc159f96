#include "io/background_thread.h"

#include <pthread.h>

#include <csignal>

namespace batchstore {

std::thread start_background_thread(const char* name, Callback body) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread thread([name, body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), name);
    body();
  });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return thread;
}

}  // namespace batchstore

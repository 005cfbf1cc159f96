// Pauses a call at its first access to an argument.
#pragma once

#include <semaphore.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <span>

namespace batchstore {

// A protected copy of `content`, whose first access blocks in a SIGSEGV handler. At most one per process.
class PausingPage {
 public:
  explicit PausingPage(std::span<const std::byte> content) {
    size = content.size();
    address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::memcpy(address, content.data(), size);
    sem_init(&accessed, 0, 0);
    sem_init(&resumed, 0, 0);
    struct sigaction action {};
    action.sa_handler = [](int) {
      sem_post(&accessed);
      sem_wait(&resumed);
    };
    action.sa_flags = SA_RESETHAND;
    sigaction(SIGSEGV, &action, nullptr);
    mprotect(address, size, PROT_NONE);
  }

  static const void* get_address() { return address; }
  static void wait_for_access() { sem_wait(&accessed); }
  static void resume_access() {
    mprotect(address, size, PROT_READ);
    sem_post(&resumed);
  }

 private:
  static inline void* address;
  static inline size_t size;
  static inline sem_t accessed;
  static inline sem_t resumed;
};

}  // namespace batchstore

// Helpers for tests that run a real event loop.
#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <functional>

#include "common/check.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace batchstore {

// A loopback port that stays reserved: only a socket with SO_REUSEADDR can listen on it.
class ReservedPort {
 public:
  ReservedPort() {
    const int enabled = 1;
    socklen_t size = sizeof address_;
    BATCHSTORE_CHECK(setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0);
    BATCHSTORE_CHECK(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address_), size) == 0);
    BATCHSTORE_CHECK(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address_), &size) == 0);
  }

  std::string get_address(const std::string& host = "127.0.0.1") const {
    return host + ":" + std::to_string(ntohs(address_.sin_port));
  }

  // Returns a blocking socket connected to the port.
  FileDescriptor connect_socket() const {
    FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    BATCHSTORE_CHECK(connect(result.get(), reinterpret_cast<const sockaddr*>(&address_), sizeof address_) ==
                     0);
    return result;
  }

  // Makes the reserving socket listen, and returns it.
  int start_listening() const {
    BATCHSTORE_CHECK(listen(socket_.get(), SOMAXCONN) == 0);
    return socket_.get();
  }

 private:
  FileDescriptor socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

class ScratchDirectory {
 public:
  ScratchDirectory() { BATCHSTORE_CHECK(mkdtemp(path_.data()) != nullptr); }
  ~ScratchDirectory() { std::filesystem::remove_all(path_); }
  std::filesystem::path operator/(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_ = testing::TempDir() + "batchstore-XXXXXX";
};

class LoopTest : public testing::Test {
 protected:
  // Runs the loop until `condition` holds. Returns false on a timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const Duration deadline = loop_->get_time() + std::chrono::seconds(60);
    while (!condition()) {
      if (loop_->get_time() > deadline) return false;
      run_for(std::chrono::milliseconds(1));
    }
    return true;
  }

  void run_for(Duration duration) {
    const auto timer = loop_->create_timer([this] { loop_->stop(); });
    timer->set_deadline(loop_->get_time() + duration);
    loop_->run();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
};

}  // namespace batchstore

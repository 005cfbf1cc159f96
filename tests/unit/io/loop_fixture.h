// Helpers for tests that run a real event loop.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <functional>

#include "common/check.h"
#include "io/event_loop.h"
#include "support/reserved_port.h"

namespace batchstore {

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

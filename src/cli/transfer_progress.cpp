#include "cli/transfer_progress.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace batchstore {
namespace {

std::atomic<bool> interrupt_flag;

void set_interrupt_handler(void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

}  // namespace

void catch_interrupts() {
  set_interrupt_handler([](int) { interrupt_flag = true; });
}

bool is_interrupted() { return interrupt_flag; }

TransferProgress::TransferProgress(std::string action) : action_(std::move(action)) { catch_interrupts(); }

TransferProgress::~TransferProgress() {
  if (has_open_line_) fmt::print(stderr, "\n");
  set_interrupt_handler(SIG_DFL);
}

ProgressCallback TransferProgress::get_callback() {
  return [this](uint64_t row_count, uint64_t total_row_count) {
    print_progress(row_count, total_row_count);
    return !is_interrupted();
  };
}

void TransferProgress::print_progress(uint64_t row_count, uint64_t total_row_count) {
  static const bool is_terminal = isatty(STDERR_FILENO) != 0;
  if (is_complete_) return;
  is_complete_ = row_count == total_row_count;
  const double seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
  if (!is_complete_ && seconds < printed_seconds_ + (is_terminal ? 0.1 : 1)) return;
  printed_seconds_ = seconds;
  has_open_line_ = is_terminal;
  const std::string line = fmt::format(
      "{}: {} of {} rows ({}%), {:.0f} rows/s", action_, row_count, total_row_count,
      is_complete_ ? 100 : 100 * row_count / total_row_count, static_cast<double>(row_count) / seconds);
  fmt::print(stderr, fmt::runtime(is_terminal ? "\r{}\033[K" : "{}\n"), line);
}

}  // namespace batchstore

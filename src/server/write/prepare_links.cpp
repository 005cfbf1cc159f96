#include "server/write/prepare_links.h"

namespace batchstore {
namespace {

// A holder with more than this queued gets nothing for now. It fetches what commits meanwhile.
constexpr size_t kMaxQueuedPrepareBytes = size_t{2} << 20U;

}  // namespace

bool PrepareLinks::can_send(Position holder) const {
  return context_.get_time() >= holders_[holder].resume_time &&
         links_.get_queued_bytes(holder) <= kMaxQueuedPrepareBytes;
}

size_t PrepareLinks::get_datagram_capacity(Position holder) {
  return context_.environment.network.get_datagram_capacity(links_.get_connection(holder));
}

bool PrepareLinks::try_send_datagram(Position holder, Bytes frame, Urgency urgency) {
  const SplitFrame split{frame};
  return frame.size() + kFrameOverheadBytes <= get_datagram_capacity(holder) &&
         context_.environment.network.try_send_datagram(links_.get_connection(holder), {&split, 1}, urgency);
}

bool PrepareLinks::check_datagram_replies(Position holder) {
  if (context_.get_time() < holders_[holder].resume_time) return false;
  uint8_t& unanswered_count = holders_[holder].unanswered_count;
  if (unanswered_count < kMaxUnansweredDatagrams) return true;
  BATCHSTORE_PROBE("primary.datagrams_suspended");
  context_.environment.network.suspend_datagrams(links_.get_connection(holder),
                                                 std::exchange(unanswered_count, 0));
  return false;
}

void PrepareLinks::handle_disconnect(Position holder) {
  holders_[holder].resume_time = context_.get_time() + context_.get_timing().heartbeat_interval;
}

}  // namespace batchstore

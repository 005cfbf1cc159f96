// The receiving half of a session stream: reordering and acknowledgements. No I/O.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "io/stream_header.h"

namespace batchstore {

class StreamReceiver {
 public:
  // No window is larger, so the data behind a gap is limited to this.
  static constexpr size_t kMaxWindowBytes = size_t{4} << 20U;

  // `data` is ignored if header.sequence is 0. Passes the bytes that continue the stream to `on_data`, which
  // may call the other functions.
  void receive_packet(Duration now, uint64_t counter, const StreamHeader& header, Bytes data,
                      absl::FunctionRef<void(Bytes)> on_data);

  // Returns when an acknowledgement is due: Duration::max() if none is, and 0 if the sender waits for it.
  Duration get_acknowledgement_time() const { return acknowledgement_time_; }
  size_t get_unacknowledged_bytes() const { return unacknowledged_bytes_; }
  bool has_gap() const { return !early_packets_.empty(); }
  size_t get_retained_bytes() const { return early_bytes_; }

  // For a packet with data. After a gap, an acknowledgement with a bitmap remains due.
  void write_header(StreamHeader& header);
  // For a packet without data. Returns the size of the bitmap, at most kMaxStreamWindowPackets / 8.
  size_t write_acknowledgement(StreamHeader& header, std::byte* bitmap);

 private:
  uint64_t expected_sequence_ = 1;
  uint64_t highest_counter_ = 0;
  absl::btree_map<uint64_t, Buffer> early_packets_;  // By sequence.
  size_t early_bytes_ = 0;                           // In units of get_window_cost.
  size_t unacknowledged_bytes_ = 0;
  Duration acknowledgement_time_ = Duration::max();
};

}  // namespace batchstore

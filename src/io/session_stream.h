// The reliable stream of frames inside a session: its keys, its timer and its socket.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "io/datagram_format.h"
#include "io/datagram_socket.h"
#include "io/frame.h"
#include "io/replay_window.h"
#include "io/stream_protocol.h"

namespace batchstore {

struct TcpOptions;
class SessionStream;

// Closes the stream, and destroys it outside its own calls.
struct SessionStreamCloser {
  void operator()(SessionStream* stream) const;
};
using SessionStreamPointer = std::unique_ptr<SessionStream, SessionStreamCloser>;

struct SessionStreamParameters {
  ConnectionId id = 0;  // For the handler.
  NetworkHandler* handler = nullptr;
  Role peer_role = Role::kNode;
  bool is_accepted = false;
  DatagramPath path;
  uint64_t outgoing_channel_id = 0;
  AesGcm* cipher = nullptr;  // Null for cleartext.
  DatagramKey incoming_key;
  DatagramKey outgoing_key;
  // Both are called from the event loop. After a failure the stream does nothing more.
  absl::AnyInvocable<void(const absl::Status&)> on_failure;
  absl::AnyInvocable<void(bool is_stalled)> on_stall_change;
};

// What the session streams of one thread share. It must outlive them.
class SessionStreams {
 public:
  SessionStreams(EventLoop& loop, const TcpOptions& options);
  ~SessionStreams();

  SessionStreamPointer create_stream(SessionStreamParameters parameters);
  // The streams that have not measured their own round trip use these samples.
  void record_round_trip(Duration sample) { round_trip_.add_sample(sample); }

 private:
  friend SessionStream;
  friend SessionStreamCloser;

  // Consecutive packets of one stream, which leave in one system call.
  struct PacketBatch {
    DatagramPath path;
    size_t size = 0;  // Stays set while the socket's send buffer has no room for the batch.
    ChunkPointer bytes;
  };

  bool try_send_batch();
  void finish_turn();
  void enforce_memory_limit();

  EventLoop& loop_;
  const TcpOptions& options_;
  ChunkPool pool_;
  RoundTripEstimator round_trip_;
  PacketBatch batch_;
  absl::flat_hash_set<SessionStream*> accepted_streams_;
  size_t accepted_bytes_ = 0;
  std::deque<SessionStream*> ready_streams_;  // They may have packets to send, and take turns.
  std::vector<std::unique_ptr<SessionStream>> closed_streams_;
  std::unique_ptr<Timer> flush_timer_;
};

class SessionStream {
 public:
  SessionStream(SessionStreams& shared, SessionStreamParameters parameters);

  // These have the contracts of the Network functions with the same names, except that append_frame returns
  // null if the frame is to be discarded.
  std::byte* append_frame(size_t size, FrameHeader flags = 0) { return start_frame(size, size, flags); }
  void send_frames(std::span<const SplitFrame> frames);
  void probe_peer();
  size_t get_queued_bytes() const { return protocol_.sender.get_unsent_bytes(); }

  bool has_unacknowledged_data() const { return protocol_.sender.get_retained_bytes() != 0; }
  bool has_delivered_frame() const { return has_delivered_frame_; }
  // Decrypts `body` in place. Returns false if it is forged or replayed, and otherwise removes the tag.
  [[nodiscard]] bool open_packet(const DatagramHeader& header, MutableBytes& body);
  // The handler may close the stream.
  void receive_packet(const DatagramHeader& header, Bytes body);
  // Sends one PacketBatch. Returns false if the stream or the socket permits no further one.
  bool send_batch();

 private:
  friend SessionStreams;
  friend SessionStreamCloser;

  size_t get_tag_bytes() const { return parameters_.cipher != nullptr ? sizeof(AesGcmTag) : 0; }
  uint32_t get_window_bytes() const;
  // Like append_frame, but appends only the first `head_size` bytes of the content.
  std::byte* start_frame(size_t size, size_t head_size, FrameHeader flags);
  void dispatch_frames(Bytes input);
  void schedule_send();
  void set_timer();
  void handle_timeout();
  bool is_stalled() const;
  void update_stall();
  void update_memory_bytes();
  void fail_stream(const absl::Status& cause);

  SessionStreams& shared_;
  SessionStreamParameters parameters_;
  StreamProtocol protocol_;
  ReplayWindow replay_window_;
  FrameReader reader_;
  size_t memory_bytes_ = 0;  // Its part of SessionStreams::accepted_bytes_.
  bool is_open_ = true;
  bool is_ready_ = false;  // In SessionStreams::ready_streams_.
  bool is_stalled_ = false;
  bool has_delivered_frame_ = false;
  absl::Status failure_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore

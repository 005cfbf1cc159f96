// The symbols of one import for one server, on a connection of their own.
#pragma once

#include "client/client_context.h"
#include "protocol/peer_link.h"

namespace batchstore::client {

struct ImportShape {
  TableId table = 0;
  size_t record_bytes = 0;
  uint32_t bucket_stripes = 0;
  size_t request_stripes = 0;
  size_t window_requests = 0;
};

class ImportStream final : private PeerLink::Observer {
 public:
  enum class Phase : uint8_t { kConnecting, kStreaming, kSyncing, kDurable, kLeftOut };

  // `on_change` runs after each reply or failure.
  ImportStream(ClientContext& context, const ImportShape& shape, Position position, ServerId server,
               Callback on_change);

  // `expected_symbol_count` is ImportRequest::total_stripe_count of the first request.
  void start(uint64_t expected_symbol_count);
  Phase get_phase() const { return phase_; }
  ServerId get_server() const { return peer_.get_index(); }
  const std::string& get_failure() const { return failure_; }
  bool has_full_disk() const { return has_full_disk_; }
  bool is_awaiting_server() const { return phase_ == Phase::kConnecting || unanswered_count_ > 0; }
  bool accepts_symbol() const;

  // Returns the memory for the symbol of `stripe`. It is valid until flush_if_full.
  std::byte* append_symbol(StripeId stripe);
  void flush_if_full();
  void flush_symbols();
  // Asks the server to make the answered symbols durable, which shortens the wait for the last request.
  void request_sync();
  // Asks the server to make the table durable, provided that it has `symbol_count` symbols from all parts.
  void send_last_request(uint64_t symbol_count);
  void leave_out(std::string_view cause);

 private:
  void send_request();
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  ImportShape shape_;
  Callback on_change_;
  PeerLink peer_;
  Phase phase_ = Phase::kConnecting;
  ImportRequest request_;
  Buffer symbols_;
  size_t flush_threshold_;  // In symbols.
  size_t buffered_count_ = 0;
  size_t unanswered_count_ = 0;
  uint32_t probe_count_ = 0;
  std::unique_ptr<Timer> probe_timer_;
  std::string failure_;
  bool has_full_disk_ = false;
};

}  // namespace batchstore::client

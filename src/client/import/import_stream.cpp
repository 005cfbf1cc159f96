#include "client/import/import_stream.h"

#include <fmt/core.h>

#include "common/check.h"
#include "io/backoff.h"

namespace batchstore::client {

ImportStream::ImportStream(ClientContext& context, const ImportShape& shape, Position position,
                           ServerId server, Callback on_change)
    : context_(context),
      shape_(shape),
      on_change_(std::move(on_change)),
      peer_(context.links, context.config.servers[server], server, *this),
      request_{.table = shape.table, .position = position},
      symbols_(shape.request_stripes * shape.record_bytes),
      // A shorter first request staggers the streams. Otherwise the same stripe would fill all their buffers,
      // and encoding would alternate with bursts of sending.
      flush_threshold_(shape.request_stripes -
                       shape.request_stripes * position /
                           context.topology.get_group_layout(context.config.servers[server].group)
                               .get_parameters()
                               .position_count),
      probe_timer_(context.runtime.create_timer([this] { send_request(); })) {}

void ImportStream::start(uint64_t expected_symbol_count) {
  request_.total_stripe_count = expected_symbol_count;
  peer_.open();
  send_request();  // Empty: tests whether the server knows the table.
}

bool ImportStream::accepts_symbol() const {
  return phase_ == Phase::kLeftOut ||
         (phase_ == Phase::kStreaming && unanswered_count_ < shape_.window_requests);
}

std::byte* ImportStream::append_symbol(StripeId stripe) {
  if (phase_ == Phase::kLeftOut) return symbols_.data();  // Other symbols may be computed from this one.
  std::vector<ImportRequest::Run>& runs = request_.runs;
  if (runs.empty() || stripe % shape_.bucket_stripes == 0 ||
      runs.back().first_stripe + runs.back().stripe_count != stripe) {
    runs.push_back({stripe, 0});
  }
  ++runs.back().stripe_count;
  return &symbols_[buffered_count_++ * shape_.record_bytes];
}

void ImportStream::flush_if_full() {
  if (phase_ != Phase::kStreaming || buffered_count_ < flush_threshold_) return;
  flush_threshold_ = shape_.request_stripes;
  send_request();
}

void ImportStream::flush_symbols() {
  if (phase_ == Phase::kStreaming && buffered_count_ != 0) send_request();
}

void ImportStream::request_sync() {
  if (phase_ != Phase::kStreaming) return;
  request_.needs_sync = true;
  send_request();
  request_.needs_sync = false;
}

void ImportStream::send_last_request(uint64_t symbol_count) {
  if (phase_ != Phase::kStreaming) return;
  phase_ = Phase::kSyncing;
  request_.is_last = true;
  request_.total_stripe_count = symbol_count;
  send_request();
}

void ImportStream::send_request() {
  request_.symbols = Bytes(symbols_).first(buffered_count_ * shape_.record_bytes);
  request_.symbols_hash = hash_bytes(request_.symbols);
  peer_.send_with_body(request_, request_.symbols);
  request_.runs.clear();
  buffered_count_ = 0;
  ++unanswered_count_;
}

void ImportStream::leave_out(std::string_view cause) {
  BATCHSTORE_PROBE("client.import_left_out_server");
  failure_ = fmt::format("{} {}", peer_.describe_peer(), cause);
  phase_ = Phase::kLeftOut;
  unanswered_count_ = 0;
  probe_timer_->cancel();
  peer_.close();
}

bool ImportStream::on_peer_frame(PeerLink& /*peer*/, Bytes frame) {
  ImportReply reply;
  if (!decode_message(frame, reply) || unanswered_count_ == 0) return false;
  --unanswered_count_;
  if (reply.code == ReplyCode::kRetry && phase_ == Phase::kConnecting) {
    probe_timer_->set_deadline(context_.runtime.get_time() +
                               kRetryBackoff.draw_delay(context_.runtime, probe_count_++));
    return true;
  }
  if (reply.code == ReplyCode::kUnavailable) {
    leave_out("did not receive the symbols of every part");
  } else if (reply.code == ReplyCode::kDiskFull) {
    has_full_disk_ = true;
    leave_out("has too little free disk space for its part of the table");
  } else if (reply.code == ReplyCode::kUnknownTable) {
    leave_out("has dropped the table, because a part failed or another import replaced it");
  } else if (reply.code != ReplyCode::kOk) {
    leave_out(fmt::format("refused the symbols with reply code {}", static_cast<int>(reply.code)));
  } else if (phase_ == Phase::kConnecting) {
    phase_ = Phase::kStreaming;
  } else if (phase_ == Phase::kSyncing && unanswered_count_ == 0) {
    phase_ = Phase::kDurable;
  }
  on_change_();
  return true;
}

// Also when it is durable: a server that stops now may return without its disk.
void ImportStream::on_peer_failure(PeerLink& /*peer*/) {
  leave_out("is unreachable");
  on_change_();
}

}  // namespace batchstore::client

// What one part of an import knows about the other parts. It polls the leader's ImportRegistry.
#pragma once

#include "client/group_client.h"
#include "protocol/import_part_messages.h"

namespace batchstore::client {

// The import starts when part 0 has seen all parts. From then on its processes are fixed, so a table never
// mixes the rows of two attempts.
class ImportParts {
 public:
  // `on_change` runs after each reply. Its argument tells whether another part has made progress.
  ImportParts(ClientContext& context, const GroupClients& groups, const TableSpec& table, ImportPart part,
              uint64_t source_id, absl::AnyInvocable<void(bool)> on_change);

  void record_progress() { ++request_.progress_count; }
  void set_row_count(uint64_t row_count) { request_.row_count = row_count; }
  void set_content_hash(uint64_t content_hash) { request_.content_hash = content_hash; }
  void mark_sent();

  bool is_started() const { return request_.part.count == 1 || request_.started_membership != 0; }
  // The table that part 0 created. Requires is_started().
  const TableSpec& get_table() const { return request_.table; }
  uint64_t get_total_row_count() const { return request_.row_count + others_.row_count; }
  bool are_others_sent() const { return others_.sent_part_count + 1 == request_.part.count; }
  bool have_equal_rows() const { return request_.part.count == 1 || others_.has_equal_rows; }
  bool is_published() const { return is_published_; }
  // An error once the import is dropped, a part is replaced, or one is missing for ClientOptions::timeout.
  const Status& get_failure() const { return failure_; }

 private:
  void send_request();
  bool handle_reply(Bytes frame);
  bool apply_summary(ImportPartReply reply);
  Status make_failure(ErrorCode code, std::string_view cause) const;

  ClientContext& context_;
  const GroupClients& groups_;
  PoolId pool_;
  absl::AnyInvocable<void(bool)> on_change_;
  ImportPartRequest request_;
  ImportPartReply others_;  // The last reply that covered all parts.
  std::optional<Duration> missing_since_;
  bool is_awaiting_reply_ = false;
  bool is_published_ = false;
  Status failure_;
  std::unique_ptr<Timer> poll_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Reply handlers may outlive this object.
};

}  // namespace batchstore::client

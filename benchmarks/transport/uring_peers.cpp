// Multishot receives into a buffer ring, and one io_uring_enter per turn for all sends and the wait.
#include <liburing.h>

#include "bare_sockets.h"

namespace batchstore {
namespace {

class Ring {
 public:
  static constexpr uint64_t kAcceptTag = UINT64_MAX;
  static constexpr uint64_t kSendTag = UINT64_MAX - 1;
  static constexpr unsigned kBufferCount = 64;

  explicit Ring(unsigned buffer_bytes) : buffer_bytes_(buffer_bytes), buffers_(kBufferCount * buffer_bytes) {
    BATCHSTORE_CHECK(
        io_uring_queue_init(512, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
    io_uring_register_ring_fd(&ring_);
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(entries_),
                                  .ring_entries = kBufferCount};
    BATCHSTORE_CHECK(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
    for (unsigned i = 0; i < kBufferCount; ++i) provide_buffer(i);
  }

  void start_accepting(int listener) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_multishot_accept(entry, listener, nullptr, nullptr, 0);
    entry->user_data = kAcceptTag;
  }

  void add_socket(FileDescriptor descriptor) {
    sockets_.push_back({std::move(descriptor)});
    start_receiving(sockets_.size() - 1);
  }

  void send_bytes(size_t index, Bytes data) {
    if (data.empty()) return;
    io_uring_sqe* entry = get_entry();
    io_uring_prep_send(entry, sockets_[index].descriptor.get(), data.data(), data.size(), MSG_WAITALL);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
    entry->user_data = kSendTag;
  }

  // Calls on_messages(socket index, message count).
  template <typename Handler>
  void run_turn(size_t payload_bytes, Handler on_messages) {
    io_uring_submit_and_wait(&ring_, 1);
    unsigned head = 0;
    unsigned count = 0;
    io_uring_cqe* completion = nullptr;
    io_uring_for_each_cqe(&ring_, head, completion) {
      ++count;
      const uint64_t tag = completion->user_data;
      BATCHSTORE_CHECK(tag != kSendTag);
      if (tag == kAcceptTag) {
        add_socket(FileDescriptor(completion->res));
        continue;
      }
      if (completion->res != -ENOBUFS) {
        on_messages(tag, sockets_[tag].count_messages(completion->res, payload_bytes));
        provide_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
      }
      if ((completion->flags & IORING_CQE_F_MORE) == 0) start_receiving(tag);
    }
    io_uring_cq_advance(&ring_, count);
  }

 private:
  io_uring_sqe* get_entry() {
    if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    return io_uring_get_sqe(&ring_);
  }

  void start_receiving(size_t index) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_recv_multishot(entry, sockets_[index].descriptor.get(), nullptr, 0, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = index;
  }

  // The ring's tail overlays the reserved field of its first entry.
  void provide_buffer(unsigned id) {
    io_uring_buf& entry = entries_[tail_++ % kBufferCount];
    entry.addr = reinterpret_cast<uint64_t>(&buffers_[id * buffer_bytes_]);
    entry.len = buffer_bytes_;
    entry.bid = static_cast<uint16_t>(id);
    __atomic_store_n(&entries_[0].resv, tail_, __ATOMIC_RELEASE);
  }

  alignas(4096) io_uring_buf entries_[kBufferCount] = {};
  uint16_t tail_ = 0;
  io_uring ring_{};
  unsigned buffer_bytes_;
  Buffer buffers_;
  std::vector<BareSocket> sockets_;
};

}  // namespace

void run_uring_server(const Workload& workload, uint16_t port) {
  Ring ring(2048);
  const FileDescriptor listener = open_blocking_socket(open_listening_socket, port);
  ring.start_accepting(listener.get());
  while (true) {
    ring.run_turn(workload.request_bytes, [&](size_t index, size_t count) {
      ring.send_bytes(index, get_messages(count, workload.reply_bytes));
    });
  }
}

void run_uring_client(const Workload& workload, RequestSource& source) {
  Ring ring(workload.batch_size > 64 ? 65536 : 8448);
  for (const uint16_t port : workload.ports) {
    ring.add_socket(open_blocking_socket(open_connecting_socket, port));
  }
  while (true) {
    send_merged_batches(workload, source, [&](size_t server, Bytes data) { ring.send_bytes(server, data); });
    ring.run_turn(workload.reply_bytes, [&](size_t /*index*/, size_t count) { source.add_replies(count); });
  }
}

}  // namespace batchstore

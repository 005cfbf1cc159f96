#include <sys/epoll.h>

#include "bare_sockets.h"

namespace batchstore {
namespace {

class Poller {
 public:
  void add_socket(FileDescriptor descriptor) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = sockets_.size()}};
    BATCHSTORE_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0);
    sockets_.push_back({std::move(descriptor)});
  }

  std::span<const epoll_event> wait_for_events() {
    const int count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), -1);
    return std::span(events_).first(static_cast<size_t>(std::max(count, 0)));
  }

  size_t receive_messages(size_t index, size_t payload_bytes) {
    BareSocket& socket = sockets_[index];
    return socket.count_messages(recv(socket.descriptor.get(), input_.data(), input_.size(), 0),
                                 payload_bytes);
  }

  void send_bytes(size_t index, Bytes data) {
    BATCHSTORE_CHECK(send_immediately(get_descriptor(index), data).ok());
  }

  int get_descriptor(size_t index) const { return sockets_[index].descriptor.get(); }

 private:
  FileDescriptor epoll_{epoll_create1(0)};
  std::vector<BareSocket> sockets_;
  std::array<epoll_event, 256> events_{};
  Buffer input_ = Buffer(size_t{256} << 10U);
};

}  // namespace

void run_epoll_server(const Workload& workload, uint16_t port) {
  Poller poller;
  poller.add_socket(open_blocking_socket(open_listening_socket, port));
  while (true) {
    for (const epoll_event& event : poller.wait_for_events()) {
      const size_t index = event.data.u64;
      if (index == 0) {
        poller.add_socket(FileDescriptor(accept(poller.get_descriptor(0), nullptr, nullptr)));
      } else {
        const size_t request_count = poller.receive_messages(index, workload.request_bytes);
        poller.send_bytes(index, get_messages(request_count, workload.reply_bytes));
      }
    }
  }
}

void run_epoll_client(const Workload& workload, RequestSource& source) {
  Poller poller;
  for (const uint16_t port : workload.ports) {
    poller.add_socket(open_blocking_socket(open_connecting_socket, port));
  }
  while (true) {
    send_merged_batches(workload, source,
                        [&](size_t server, Bytes data) { poller.send_bytes(server, data); });
    for (const epoll_event& event : poller.wait_for_events()) {
      source.add_replies(poller.receive_messages(event.data.u64, workload.reply_bytes));
    }
  }
}

}  // namespace batchstore

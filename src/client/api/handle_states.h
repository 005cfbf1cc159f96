// What the public Client and Table handles refer to.
#pragma once

#include "client/api/incarnation_registry.h"
#include "client/api/write_queue.h"

namespace batchstore {

struct Client::State {
  State(std::shared_ptr<const client::ClusterAccess> cluster_access, const ClientOptions& client_options,
        std::unique_ptr<client::ClientEngine> engine)
      : access(std::move(cluster_access)),
        options(client_options),
        thread(client::ClientThread::start(std::move(engine))) {}
  ~State() {
    write_queue.drain();
    thread->stop();
  }

  std::shared_ptr<const client::ClusterAccess> access;
  ClientOptions options;
  std::shared_ptr<client::ClientThread> thread;
  std::shared_ptr<client::WriteQueue> write_queue_owner =
      std::make_shared<client::WriteQueue>(thread, options.max_queued_writes);
  client::WriteQueue& write_queue = *write_queue_owner;
  client::IncarnationRegistry incarnations;
};

struct Table::State {
  std::shared_ptr<Client::State> client;
  std::shared_ptr<client::TableBinding> binding;
  std::shared_ptr<client::HandleIncarnation> incarnation;
};

}  // namespace batchstore

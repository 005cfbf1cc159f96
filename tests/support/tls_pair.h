// Two TLS sessions that are connected through memory.
#pragma once

#include <functional>

#include "common/errors.h"
#include "io/tls_session.h"

namespace batchstore {

inline Buffer take_output(TlsSession& session) {
  Buffer data;
  OutputQueue& output = session.get_output();
  output.visit_range(0, output.size(),
                     [&](Bytes piece) { data.insert(data.end(), piece.begin(), piece.end()); });
  output.discard_bytes(output.size());
  return data;
}

inline std::shared_ptr<const KeyRing> make_key_ring(const Credential& credential) {
  return std::make_shared<KeyRing>("cluster", std::vector{credential});
}

struct TlsPair {
  TlsPair(TlsParameters initiator_parameters, TlsParameters acceptor_parameters)
      : initiator(context, pool, std::move(initiator_parameters)),
        acceptor(context, pool, std::move(acceptor_parameters)) {}

  // Passes each of the three flights through `edit_flight`.
  absl::Status run_handshake(const std::function<void(Buffer&)>& edit_flight = nullptr) {
    Buffer flight;
    for (TlsSession* session : {&initiator, &acceptor, &initiator, &acceptor}) {
      Bytes input = flight;
      BATCHSTORE_RETURN_IF_ERROR(session->advance_handshake(input));
      flight = take_output(*session);
      if (edit_flight && !flight.empty()) edit_flight(flight);
    }
    return absl::OkStatus();
  }

  TlsContext context;
  ChunkPool pool;
  TlsSession initiator;
  TlsSession acceptor;
};

}  // namespace batchstore

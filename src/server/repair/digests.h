// Digests of a server's symbols at a read index. The digests of one bucket form a codeword, so a server that
// is up to date has the XOR of the digests of any of its recovery sets.
#pragma once

#include "protocol/digest_messages.h"
#include "server/server_context.h"
#include "storage/symbol_store.h"

namespace batchstore {

// Computes this server's answer to `request`, whose table must be visible and whose buckets must exist.
// Calls `on_values`, possibly inline. Reads no symbols, so it needs no tokens.
void compute_digests(const ServerContext& context, SymbolStore& store, const DigestRequest& request,
                     absl::AnyInvocable<void(std::vector<uint64_t>)> on_values);

// Answers a peer. Returns false if the request is malformed.
bool handle_digest_request(const ServerContext& context, SymbolStore& store, ConnectionId connection,
                           const DigestRequest& request);

}  // namespace batchstore

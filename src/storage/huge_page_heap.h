// Configures the allocator of a process that runs a store. See journal/bulk-writes.md.
#pragma once

namespace batchstore::storage {

// Backs the next 64 MiB of the main thread's heap with huge pages, which are allocated as they are used and
// then stay. Retained deltas and write buffers otherwise cost a TLB miss per access, and page faults after
// each burst. A refusal costs only speed.
void reserve_huge_page_heap();

}  // namespace batchstore::storage

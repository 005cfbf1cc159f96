// The fixture of the scripted store tests on the simulated disk.
#pragma once

#include <gmock/gmock.h>

#include "storage/write_ahead_log.h"
#include "storage/write_timing.h"
#include "unit/storage/store_harness.h"

namespace batchstore {

class SymbolStoreTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr TableShape kShape{1, 100, 4, 1000, /*is_dense=*/true};

  void SetUp() override {
    ASSERT_TRUE(reopen_store().ok());
    store->create_table(kShape);
  }

  // Writes one log batch per tag.
  void write_synced_symbols(uint64_t first_tag, uint64_t last_tag) {
    for (uint64_t tag = first_tag; tag <= last_tag; ++tag) {
      write_symbol(kShape, tag % 4, tag);
      ASSERT_TRUE(sync_store());
    }
  }

  void wait_until_idle() { events.run_for(4 * storage::kIdleWriteDelay); }

  Buffer read_file(const std::string& name, uint64_t offset, size_t size) {
    Buffer bytes(size);
    EXPECT_TRUE(files->open_file(name, OpenMode::kExisting).value()->read(offset, bytes).ok());
    return bytes;
  }

  void write_file(const std::string& name, uint64_t offset, Bytes bytes) {
    EXPECT_TRUE(files->open_file(name, OpenMode::kCreate).value()->write(offset, bytes).ok());
  }
};

}  // namespace batchstore

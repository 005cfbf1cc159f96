add_module(history batchstore_common)

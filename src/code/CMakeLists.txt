add_module(code batchstore_common)

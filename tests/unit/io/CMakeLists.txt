add_module_test(io batchstore_io)

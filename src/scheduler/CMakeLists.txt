add_module(scheduler batchstore_code)

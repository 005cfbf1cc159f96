add_module(placement batchstore_code)

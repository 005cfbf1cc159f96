add_module(witness batchstore_node)

add_module(simulated_cluster batchstore_simulated_world batchstore_simulated_disk batchstore_history batchstore_server
           batchstore_coordinator batchstore_gateway batchstore_witness)
target_link_libraries(batchstore_simulated_cluster PRIVATE protobuf::libprotobuf)

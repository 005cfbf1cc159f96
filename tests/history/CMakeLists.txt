add_module(history batchstore_common)
target_include_directories(batchstore_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)

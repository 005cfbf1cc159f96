# One CTest test, so that all cases share one cluster.
add_executable(client_api_test client_api_test.cpp incarnation_registry_test.cpp keyed_table_test.cpp
                               split_policy_test.cpp table_binding_test.cpp)
target_link_libraries(client_api_test PRIVATE batchstore_client batchstore_tensor_file GTest::gmock GTest::gtest_main)
target_compile_definitions(
  client_api_test
  PRIVATE BATCHSTORE_PROGRAM="$<TARGET_FILE:batchstore>" CMAKE_PROGRAM="${CMAKE_COMMAND}"
          BUILD_DIRECTORY="${PROJECT_BINARY_DIR}" EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/examples/cpp"
          COMPILER_FLAGS="${CMAKE_CXX_FLAGS_RELEASE}")
add_dependencies(client_api_test batchstore batchstore_shared)
add_test(NAME client_api_test COMMAND client_api_test)

add_executable(client_exit_test client_exit_test.cpp)
target_link_libraries(client_exit_test PRIVATE batchstore_client GTest::gmock GTest::gtest_main)
target_compile_definitions(client_exit_test PRIVATE BATCHSTORE_PROGRAM="$<TARGET_FILE:batchstore>")
add_dependencies(client_exit_test batchstore)
add_test(NAME client_exit_test COMMAND client_exit_test)

add_library(initializer_module MODULE initializer_module.cpp)
set_target_properties(client_exit_test PROPERTIES ENABLE_EXPORTS ON)
target_compile_definitions(client_exit_test PRIVATE INITIALIZER_MODULE="$<TARGET_FILE:initializer_module>")
add_dependencies(client_exit_test initializer_module)

# The test builds the example against an installed library. This target gives clang-tidy its compile command.
add_library(example_objects OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/examples/cpp/lookup.cpp)
target_link_libraries(example_objects PRIVATE batchstore_client)

add_test(NAME unity_build_test COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/unity_build_test.cmake)

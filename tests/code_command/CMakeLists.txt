add_test(NAME code_command COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/code_command_test.py
                                   $<TARGET_FILE:batchstore>)

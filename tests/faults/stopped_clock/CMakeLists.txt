add_library(stopped_clock MODULE stopped_clock.cpp)
# A sanitizer's runtime reads the clock before it has initialized itself.
target_compile_options(stopped_clock PRIVATE -fno-sanitize=all)
target_link_options(stopped_clock PRIVATE -fno-sanitize=all)
set_target_properties(stopped_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(fault_recorder stopped_clock)

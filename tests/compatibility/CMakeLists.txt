# For the linter. make_fixture.py compiles it itself.
add_library(unreadable_blocks OBJECT EXCLUDE_FROM_ALL unreadable_blocks.cpp)

# Stand-ins for later releases, for tests/cluster/test_rolling_upgrade.py. Each compiles patched copies of a few sources, and
# shares all other objects with the batchstore executable.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "sanitize")
  return()
endif()

# Copies src/<file> to the source directory of `target`, with each match of `pattern` replaced.
function(patch_source target file pattern replacement)
  set(source ${PROJECT_SOURCE_DIR}/src/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} original)
  string(REGEX REPLACE "${pattern}" "${replacement}" patched "${original}")
  if(patched STREQUAL original)
    message(FATAL_ERROR "${source} does not match ${pattern}")
  endif()
  file(CONFIGURE OUTPUT ${target}/${file} CONTENT "@patched@" @ONLY)
endfunction()

# The definitions in the sources ARGN precede those in the libraries, and so replace them.
function(add_patched_executable target)
  get_target_property(libraries batchstore LINK_LIBRARIES)
  add_executable(${target} ${ARGN} $<TARGET_OBJECTS:batchstore>)
  set_target_properties(${target} PROPERTIES UNITY_BUILD OFF EXPORT_COMPILE_COMMANDS OFF)
  target_include_directories(${target} BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${target})
  target_compile_options(${target} PRIVATE -O0 -fno-lto)
  target_link_libraries(${target} PRIVATE ${libraries})
  target_link_options(${target} PRIVATE LINKER:--allow-multiple-definition)
endfunction()

# Adds a field to every Protocol Buffers message, and sets it in all that it sends and stores. The generated classes get
# another namespace, so that they share no inline function with the unpatched ones.
set(directory ${CMAKE_CURRENT_BINARY_DIR}/batchstore_added_fields)
file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*/*.proto)
foreach(schema ${schemas})
  patch_source(batchstore_added_fields ${schema} "\nmessage [A-Za-z0-9]+ {" "\\0 bytes added_field = 1000;")
endforeach()
patch_source(batchstore_added_fields common/protobuf_mapping.h "wire::restore_unknown_fields\\(value, message\\);"
             "\\0 message.set_added_field(\"from a later release\");")
list(TRANSFORM schemas PREPEND ${directory}/)
list(TRANSFORM schemas REPLACE "proto$" "pb.cc" OUTPUT_VARIABLE sources)
add_custom_command(OUTPUT ${sources} DEPENDS ${schemas} VERBATIM
                   COMMAND protobuf::protoc --proto_path=${directory} --cpp_out=${directory} ${schemas})
file(GLOB module_sources ${PROJECT_SOURCE_DIR}/src/*/*.cpp ${PROJECT_SOURCE_DIR}/src/*/*/*.cpp)
foreach(source ${module_sources})
  file(STRINGS ${source} includes REGEX "\\.pb\\.h\"")
  if(includes)
    list(APPEND sources ${source})
  endif()
endforeach()
add_patched_executable(batchstore_added_fields ${sources})
target_compile_definitions(batchstore_added_fields PRIVATE proto=patched_proto)

# Speaks only wire version 1000.
patch_source(batchstore_incompatible io/connection.cpp "context_\\.options\\.wire_versions" "{1000, 1000}")
add_patched_executable(batchstore_incompatible ${CMAKE_CURRENT_BINARY_DIR}/batchstore_incompatible/io/connection.cpp)

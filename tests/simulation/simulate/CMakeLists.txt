find_package(CLI11 REQUIRED GLOBAL)
list_sources(sources)
add_executable(simulate ${sources})
target_link_libraries(simulate PRIVATE batchstore_client batchstore_simulated_cluster CLI11::CLI11)
target_compile_definitions(simulate PRIVATE BATCHSTORE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
# Halves the time of a large layout's seed (journal/build-time.md).
find_library(MIMALLOC_LIBRARY mimalloc)
if(MIMALLOC_LIBRARY AND NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "sanitize")
  target_link_libraries(simulate PRIVATE ${MIMALLOC_LIBRARY})
endif()

# These are the longest tests, so they start first. They yield to the tests that have real timeouts.
function(add_simulation name)
  add_test(NAME simulate.${name} COMMAND nice $<TARGET_FILE:simulate> ${ARGN})
  set_tests_properties(simulate.${name} PROPERTIES COST 100)
endfunction()

function(add_small_simulation)
  set(job_count 8)
  add_simulation(small --jobs ${job_count} ${ARGN})
  set_tests_properties(simulate.small PROPERTIES PROCESSORS ${job_count} COST 1000)
endfunction()

if(CMAKE_CXX_FLAGS_RELEASE MATCHES "sanitize")
  add_small_simulation(--count 40)
  add_simulation(simplex31 --layout simplex31 --count 2)
  return()
endif()
# At most about 1 seed in 70 reaches each of these, so only a long run requires them. Any other probe needs 1 in 50.
set(rare_probes catalog.overtaken_request catch_up.peer_copies_checked client.verification_failed
                coordinator.lease_expired keyed.lookup_spans_restore migration.pause_ended_early
                primary.load_from_later_epoch server.old_fence_refused
                snapshot.copied_before_repair server.partial_decode_awaits_own_disk storage.direct_read storage.stale_slot)
add_small_simulation(--count 500 --require-probes --optional-probes ${rare_probes})
foreach(layout simplex31 simplex63 simplex127 simplex15,simplex15 parity3,parity3,parity3,parity3,parity3)
  add_simulation(${layout} --layout ${layout} --count 2)
endforeach()
foreach(layout parity4,simplex7,simplex15 parity4,parity8,simplex15 parity3,parity5,simplex31 lifted8)
  add_simulation(${layout} --layout ${layout} --count 1)
endforeach()
add_test(NAME simulate.mutations_apply COMMAND ${PROJECT_SOURCE_DIR}/tests/simulation/check_mutations.py --dry-run)
# Expected to fail: a key reads as restored, and then as it was before the unfinished restore.
add_simulation(key_in_unfinished_restore --seed 1330003454 --count 1)
set_tests_properties(simulate.key_in_unfinished_restore PROPERTIES PASS_REGULAR_EXPRESSION "no order explains the read")

# The verifiers are compiled without the preset's flags, so a sanitizer preset would only repeat the searches.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "sanitize")
  return()
endif()

# Adds a test that the instance with the given MACROS has no violation, and one for each of the RULES that the
# same instance has a violation without that rule. A LARGE instance runs only with `ctest -C Large`.
function(add_model_instance model name)
  cmake_parse_arguments(PARSE_ARGV 2 instance LARGE "" "MACROS;RULES")
  set(command ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${model} ${instance_MACROS})
  if(instance_LARGE)
    add_test(NAME model.large.${name} COMMAND ${command} CONFIGURATIONS Large)
    set_tests_properties(model.large.${name} PROPERTIES ENVIRONMENT OPTIMIZATION_LEVEL=1)
  else()
    add_test(NAME model.${name} COMMAND ${command})
  endif()
  foreach(rule ${instance_RULES})
    add_test(NAME model.${name}.without_${rule} COMMAND ${command} REMOVED_RULE=${rule})
    set_tests_properties(model.${name}.without_${rule} PROPERTIES PASS_REGULAR_EXPRESSION
                                                                  "assertion violated (is|has)_")
  endforeach()
endfunction()

add_model_instance(replication skipped_holder MACROS WRITES=2 DECODES RULES DURABLE_BYTES STABLE_ON_ALL)
add_model_instance(replication moved_primary
  MACROS HOLDER_COUNT=3 WRITES=2 "VIEWS=MOVE_PRIMARY,MOVE_PRIMARY"
  RULES COMMIT_EPOCH CONTINUOUS_PRIMARY KEEP_PENDING)
add_model_instance(replication evictions
  MACROS "VIEWS=EVICT(1),LOWER_W,EVICT(2),EVICT(3)" VIEWS_IN_DOUBT
  RULES LOWER_AFTER_FETCH BOTH_QUORUMS EVICTION_LIMIT COMMIT_UNSETTLED)
add_model_instance(replication coded_evictions
  MACROS SIMPLEX7 "VIEWS=LOWER_W,EVICT(4),EVICT(5),EVICT(6),EVICT(1)"
  RULES RESIDUAL_DISTANCE)
add_model_instance(replication takeover_without_a_zone MACROS SIMPLEX7 "VIEWS=LOWER_W,EVICT(1),EVICT(2),EVICT(6),TAKEOVER")
add_model_instance(replication lower_w_during_roll_forward
  MACROS EVICTED_HOLDER=1 CHECKS_QUORUM "VIEWS=TAKEOVER,LOWER_W" "FIRST_VIEW_CONDITION=HAS_COMMIT_SKIPPED_LAST_HOLDER"
  RULES LOWER_AFTER_PREPARE)
add_model_instance(replication unreachable_holder
  MACROS EVICTED_HOLDER=1 "VIEWS=MARK_UNREACHABLE(2),MARK_REACHABLE(2)"
  RULES STABLE_REACHABLE ANNOUNCE_ON_RETURN)
add_model_instance(replication takeover
  MACROS EVICTED_HOLDER=1 VIEWS=TAKEOVER OLD_LEADER PARTIAL_HEARTBEATS
  RULES COMMIT_QUORUM PREPARE_TERM COMPLETE_LOG COVER_SKIPPED ROLL_FORWARD)
add_model_instance(replication competing_deltas
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 WRITES=2 "VIEWS=MOVE_PRIMARY,TAKEOVER"
  RULES PRIMARY_LOG PREPARE_INDEX HIGHEST_EPOCH)
add_model_instance(replication blind_put
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 WRITES=2 BLIND_PUTS=1 VIEWS=TAKEOVER
  RULES BLIND_ON_STABLE_BASE)
add_model_instance(replication blind_put_after_aborted_delta LARGE
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 WRITES=2 BLIND_PUTS=2 "VIEWS=MOVE_PRIMARY,TAKEOVER,TAKEOVER"
         "FIRST_VIEW_CONDITION=IS_FIRST_DELTA_ONLY_ON(0)"
  RULES BLIND_AFTER_SETTLE BLIND_AFTER_STABLE PREPARE_UNSETTLED)
add_model_instance(replication late_report
  MACROS EVICTED_HOLDER=2 WRITES=2 VIEWS=TAKEOVER "FIRST_VIEW_CONDITION=IS_FIRST_DELTA_ONLY_ON(1)"
  RULES IGNORE_LATE_REPORT)
add_model_instance(replication abandoned_roll_forward
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 "VIEWS=TAKEOVER,NO_CHANGE"
  RULES ABANDON_IF_COVERED)
add_model_instance(replication full_logs
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 VIEWS=TAKEOVER OLD_LEADER FULL_LOGS=3
  RULES REFUSE_UNSYNCED REPORT_SYNCED)
add_model_instance(replication old_disk
  MACROS HOLDER_COUNT=3 VIEWS=NO_CHANGE OLD_DISK
  RULES DISK_CHECK RESET_DURABLE_INDEX)
add_model_instance(replication unmounted_disk
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=1 VIEWS=NO_CHANGE OLD_DISK UNMOUNTED_DISK
  RULES PREPARE_CHECKED)
add_model_instance(replication old_disk_and_takeover
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=1 VIEWS=TAKEOVER OLD_LEADER OLD_DISK DELAYED_READS
  RULES PREPARE_SESSION COVER_RESTARTED JOIN_IF_COVERED FENCE_AFTER_VIEW PLAN_TERM)
add_model_instance(replication old_disk_and_two_takeovers
  MACROS HOLDER_COUNT=3 "VIEWS=TAKEOVER,TAKEOVER" OLD_DISK PARTIAL_HEARTBEATS
         "FIRST_VIEW_CONDITION=folded_deltas != 0 && restart_epoch != 0"
  RULES JOIN_WITH_WHOLE_LOG)
add_model_instance(replication old_disk_after_catch_up
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=2 "VIEWS=REJOIN(2),PROMOTE(2),NO_CHANGE" OLD_DISK
  RULES CATCH_UP_CHECK)
add_model_instance(replication rejoin_during_write
  MACROS HOLDER_COUNT=3 "VIEWS=EVICT(2),REJOIN(2),PROMOTE(2),TAKEOVER"
  RULES REJOIN_NOT_COUNTED)
add_model_instance(replication rejoin_with_pending_delta
  MACROS HOLDER_COUNT=3 WRITES=2 "VIEWS=EVICT(0),REJOIN(0),PROMOTE(0),TAKEOVER"
         "FIRST_VIEW_CONDITION=IS_FIRST_DELTA_ONLY_ON(0)"
  RULES REJOIN_DISCARDS)
add_model_instance(replication promotion_after_takeover
  MACROS HOLDER_COUNT=3 EVICTED_HOLDER=1 "VIEWS=MARK_UNREACHABLE(2),REJOIN(1),TAKEOVER,PROMOTE(1),EVICT(2)"
         "FIRST_VIEW_CONDITION=committed_version != 0"
  RULES PROMOTE_WITH_COMMITS PROMOTE_WITH_PENDING)

add_model_instance(snapshots restore MACROS RESTORE EVICTIONS=1
  RULES COPY_BEFORE_FOLD RESTORE_IF_STABLE RESTORE_PAUSES READ_AWAITS_RESTORE ERASE_ROLLED_BACK READ_RESTORED
        REFUSE_SUPERSEDED)
add_model_instance(snapshots restore_and_outage MACROS RESTORE OUTAGES=1
  RULES REFUSE_OLD_PLAN DROP_BLOCKED ERASE_AT_RETURN)
add_model_instance(snapshots snapshot_and_rebuilds MACROS EVICTIONS=2
  RULES COPY_IF_CAUGHT_UP MARK_LOSS KEEP_LOSS COUNT_INCOMPLETE)
add_model_instance(snapshots snapshot_and_repair MACROS REPAIRS=1 SKIP_LIMIT=1
  RULES COPY_WITH_WHOLE_LOG COPY_BEFORE_REPAIR REPAIR_WITHIN_VIEW PUBLISH_IF_STABLE)
add_model_instance(abandoned_restore abandoned_restore RULES LOAD_RESTORED END_CAUGHT_UP FORGET_COMPARED)
add_model_instance(restore_order restore_order
  RULES REFUSE_EARLIER DEFER_LATER RETRY_LATER CHECK_BEFORE_EDIT PAUSE_WRITES NAME_AT_CALL)

add_model_instance(relay relayed_write MACROS ATTEMPTS=5
  RULES KEEP_REQUEST_ID KEEP_SINCE REFUSE_UNSENT DOUBT_AT_FAILURE PASS_RESULT_ONCE SINCE_IF_SETTLED)

add_model_instance(confirmation restarted_witnesses MACROS WITNESS_RESTARTS=3
  RULES FRESH_REPLIES NEWEST_TERM FENCE_POSITIONS FENCE_WITNESSES FENCE_IN_ORDER ONE_SESSION VALIDATE_SESSION)
add_model_instance(confirmation changed_views MACROS WITNESS_COUNT=1 SERVER_RESTARTS=1 WITNESS_RESTARTS=1 VIEW_CHANGES=2
  RULES FENCE_AFTER_VIEW BOTH_VIEWS DROP_REPLACED_SERVER WITNESSES_IN_VIEW)
add_model_instance(confirmation three_terms MACROS WITNESS_COUNT=1 TERMS=3 WITNESS_RESTARTS=1 VIEW_CHANGES=1
  RULES CHANGE_AFTER_DEPOSING)
add_model_instance(confirmation replaced_witness MACROS REPLACED_WITNESS WITNESS_RESTARTS=1 RULES IGNORE_REPLACED)
add_model_instance(confirmation rollback MACROS ROLLBACK WITNESS_RESTARTS=2 RULES ACCEPTED_FENCE)
add_model_instance(confirmation server_witnesses MACROS WITNESS_COUNT=1 TERMS=3 SERVER_WITNESSES VIEW_CHANGES=1
  RULES FENCE_SERVER_WITNESSES CHANGE_AFTER_DEPOSING)
add_model_instance(confirmation added_witnesses MACROS WITNESS_COUNT=1 TERMS=3 CHECKED_TERM=2 SERVER_WITNESSES VIEW_CHANGES=1
  RULES WITNESSES_IN_VIEW)

add_model_instance(gateway watermarks MACROS WATERMARKS=1 RECONNECTS=2
  RULES LATER_MESSAGE AWAIT_WATERMARK PROBE_AFTER_MESSAGE REVOKE_PLANS CONFIRM_PLANS_ONLY)
add_model_instance(gateway change_log MACROS CACHE=1 MESSAGES=3 RULES ASK_LEADER DISCARD_AT_GAP CONTINUE_PER_CACHE)
add_model_instance(gateway hedges MACROS HEDGES=1 RULES HEDGE_READABLE HEDGE_PINS)

add_model_instance(cache unlisted_changes RULES RECORD_GAP GAP_BEFORE_HEAD DECLARE_AGE KEEP_FORGOTTEN AGE_IN_OWN_LOG)

add_model_instance(planners planners_and_outage MACROS OUTAGE=1 VERSION_LIMIT=1
  RULES LOG_BEFORE_REPLY SHARED_TAIL READ_TO_TAIL READABLE_BEFORE_STABLE DISCARD_OUTDATED)
add_model_instance(planners planners_and_cache MACROS CACHE=1 INHERITED_VERSION=1 RULES CLOSED_IN_LOG STAMP_WITH_DRAFT)
add_model_instance(planners planners_and_rounds MACROS ROUNDS=1 VERSION_LIMIT=1 RULES ONE_CALENDAR)

add_model_instance(histories cold_copy MACROS DISCARDED_IDS
  RULES BEGIN_BRANCH REFUSE_FENCE IGNORE_DIVERGED UNKNOWN_DIVERGES REFUSE_OLD_STORE)
add_model_instance(cold_copies log_stamps
  RULES RECORD_COMMITS RECORD_EPOCHS REFUSE_OLD_STORE CHECK_HISTORY RESET_RECORD)
add_model_instance(pool_names name_across_pools
  RULES AWAIT_OWN_POOL AWAIT_RELEASES FORGET_IF_APPLIED MERGE_RELEASES CHECK_NAME)
add_model_instance(pool_names two_names MACROS NAME_COUNT=2 POOL_COUNT=2 RULES ONE_CATALOG AWAIT_RELEASES)
add_model_instance(group_removal removed_group
  RULES SKIP_CLOSED RETIRE_IF_EMPTY RETIRE_FOR_GOOD AWAIT_RETIREMENT REFUSE_LISTS)
add_model_instance(migration switch
  RULES FINAL_CUT SEAL_IN_PAUSE DROP_WITH_PAUSE KEEP_CUT AWAIT_SOURCE CHECK_HISTORY SETTLED_REDIRECT RAISE_EPOCH)
add_model_instance(keys keyed_rows MACROS CLIENTS=3
  RULES SWAP_IF_UNCHANGED CHECK_FENCE FREE_AT_FENCE FENCE_ONLY_RISES SPARE_NEW_ROW CLOSE_BEFORE_NEXT READ_CHECKS_KEY
        FRESH_IF_MISSING)
add_model_instance(rebuild transfer
  RULES STABLE_SINCE_JOIN BLOCK_FOLDS BLOCK_DECODES SKIP_ABSORBED SYNC_IMPORTS LOSE_SHARED CATCH_UP_AGAIN DISCARD_AHEAD)
add_model_instance(addresses replaced_host RULES CLAIM_REVISION IGNORE_REPLACED)
add_model_instance(lanes two_lanes MACROS RESTARTS=1
  RULES SHARED_SEQUENCE IDLE_IF_FREE RELEASE_OWN_ROUND CLAIM_ROUND SHARED_BUCKET CAP_BUCKET START_EMPTY SMALL_FIRST
        BULK_SHARE REPAY_OVERTAKERS SKIP_OLD_GRANTS)

add_model_instance(replication four_holders_and_old_disk LARGE MACROS VIEWS=TAKEOVER OLD_LEADER OLD_DISK)
add_model_instance(replication old_disk_of_primary LARGE
  MACROS HOLDER_COUNT=3 WRITES=2 VIEWS=TAKEOVER OLD_LEADER OLD_DISK RESTARTING_HOLDER=0)
add_model_instance(replication old_disk_and_decodes LARGE MACROS WRITES=2 VIEWS=NO_CHANGE OLD_DISK DECODES)
add_model_instance(replication restart_before_takeover LARGE
  MACROS HOLDER_COUNT=3 "VIEWS=NO_CHANGE,TAKEOVER" OLD_LEADER OLD_DISK DELAYED_READS)
add_model_instance(replication rebuild_before_takeover LARGE
  MACROS HOLDER_COUNT=3 "VIEWS=NO_CHANGE,REJOIN(2),PROMOTE(2),TAKEOVER" OLD_DISK)
add_model_instance(replication rejoin_before_takeover LARGE
  MACROS EVICTED_HOLDER=1 "VIEWS=REJOIN(1),PROMOTE(1),TAKEOVER" OLD_LEADER)
add_model_instance(confirmation three_terms_and_three_witnesses LARGE MACROS TERMS=3 VIEW_CHANGES=1)
add_model_instance(confirmation three_terms_and_replaced_witness LARGE MACROS TERMS=3 REPLACED_WITNESS)
add_model_instance(gateway gateway_with_all_parts LARGE MACROS WATERMARKS=1 CACHE=1 HEDGES=1)
add_model_instance(planners planners_and_two_writes LARGE MACROS OUTAGE=1)
add_model_instance(snapshots restore_and_repair LARGE MACROS RESTORE REPAIRS=1 SKIP_LIMIT=1)
add_model_instance(snapshots restore_and_rebuilds LARGE MACROS RESTORE EVICTIONS=2 WRITES=3)

# Review of the changed tests

The reviewer is an independent reviewer (a model), who wrote none of the reviewed tests. Verdicts are from reading, unless a run is named.

## Existing tests that changed since 0.5.0

| test | why it changed | verdict |
|---|---|---|
| Planted bugs `skip_lease_check` and `skip_lease_wait_after_restart`, deleted | Successors no longer wait for the lease | **Weaker; restored.** Their code still protects against a successor of 0.5.0. With both planted, two scenarios failed and no coordinator unit test, so `StopsLeadingAfterNineTenthsOfTheLease` is new. |
| Planted bug `skip_lease_wait`, `TermQuorumTest`, the `Confirmation` scenarios | The same | Outdated, and replaced by the stricter rule. |
| `confirmation.pml` | Leases never expire | Stricter. `earlier_successor` is the old instance, and `confirmation` includes both deleted ones. |
| `test_a_deposed_leader_answers_no_stale_read`, `MembershipPolicyTest`, `IdleGroup` | More witnesses | Outdated; as strict. Three paused witnesses are no majority now, so only scenarios have that case. |
| `RollALoneDeltaForward` | It depended on the order of random delays | Wrong; its assertions are unchanged. |
| `test_reads_degrade_by_one_request_per_server` | It killed a majority | Wrong; its assertions now run on a code whose holders are a minority. |
| `SlowSymbolWritesPauseFoldsAndThenWrites` | The slow server is now evicted | Outdated. It keeps its bounds with a longer eviction timeout, and `StalledDisk` has the default. |
| `WrongSecretFailsAtOnce` | One rejection no longer fails a call | It asserted the bug; as strict. With a coordinator down, the error now comes only at the timeout. |
| Losses survived in `test_deployment.py` and `ClusterStatusTest` | They ignored w | Wrong; still exact values. |
| `ShardNumbers.AcceptsCompleteSets` | It accepted two lists that may lack their first shard | Wrong; stricter. Equal shards that are named by their end rows now need `--order given` too. |
| `test_random_programs.py`, `test_upgrade.py`, the simulator's faults and final write | More cases | Stricter. |
| `HandshakeThreadTest`, `TcpLimitsTest`, `skip_snapshot_write_pause`, `make_fixture.py`, `small_disk.py` | Signatures, a moved file, a default | Equivalent. |

Nine planted bugs were each applied alone, and a unit test or scenario detected each: the three new ones, the two restored ones, `skip_snapshot_write_pause`,
`trust_the_lease_alone`, `forward_plan_as_confirmed` and `keep_plans_of_lost_leader`. The others were not run.

Two tests of `test_client_faults.py` began a restore while a group had no leader. They failed once a restore checked its snapshot first. The reviewer restaged
them with unchanged assertions: the coordinators are killed once the restore has begun. That group may now know of the restore already; only the simulator
still starts one without a leader.

## Tests that were changed after they failed

| test | verdict |
|---|---|
| `OpensTheStreamWithItsFirstFrameAndEndsWithIt` | Right: it forbade the documented fallback. The default hello timeout had no test, and now has `UsesTheStreamAfterTheDefaultHelloTimeout`. |
| `test_a_member_without_its_data_rejoins` | Right, and stricter: `status` must fail during etcd's election, and may now name no other member. |
| `test_servers_with_exhausted_reserves_serve_reads_and_resume` | Right: an unknown outcome may apply later. Acknowledged rows now have an exact value. |
| `test_no_hot_copy_or_cached_row_outlasts_a_restore` | Right: loads never take the rounds of guaranteed requests, so t repeats left none. The quick scale is unchanged. |
| `drop_reads_of_one_row` | Right: a smaller alteration must give the same error. |

## The simulator's exemptions

A build that logged each use of an exemption ran 2,000 ordinary seeds and 2,500 survivable ones.

| exemption | uses | result |
|---|---|---|
| Writes may fail without faults, and in the survivable mode with any error before the deadline | | **Removed.** An unknown outcome needs a dropped table, an unwritten row or a shortened history. |
| Writes may time out with `unstable_commits = 2` | 0 | **Removed** |
| One coordinator fault in 2 s; no expansion in the survivable mode | | **Removed.** An expansion still needs etcd. |
| A coordinator's clock stops only with f <= 2 | | It hid [a stale read](bug-stopped-clock-stale-read.md), and went with that fix. |
| Writes may time out with `queued_write_bytes` below 64 KiB | 0 | Kept: no cluster file can have that value. |
| Writes may fail while etcd can | 64 timeouts in the survivable seeds | Kept: a documented limit. It is wider than that limit, since it does not ask which servers failed. |
| The final write is repeated once | 2 for a forgotten id, 0 for a full disk | Kept: no fix changed either cause, and the repetition must succeed. |
| Degraded starts stay within the limit on unreachable members, and import nothing | | Kept: no view change is promised beyond it. |
| Copy loads may fail after replaced rows, or with short queues or full memory | 9 | Kept: a failed copy is promised to cost only time. |

Without the removed exemptions, 2,000 survivable seeds passed, and 1,999 of 2,000 ordinary ones. The other failed after unlimited faults: a server stopped
at an unreadable block of a deleted symbol file. That had also happened with the exemptions.

## Tests on real processes

- **`test_unpublished_snapshot.py` is new.** With `discard_repairs_of_unpublished_snapshot`, its snapshot was unreadable in both of two runs. The earlier test missed that bug
  because the publication requests the lost symbols again. The loss needs more disks replaced before it, each after the previous one seemed rebuilt.
- **SIGHUP.** The kernel sends it to a process group that is orphaned with a stopped member. The clients that tests stop now have their own groups. When the
  session's leader exited during the pause, the idle-group test failed without that change and passed with it.
- `test_power_loss.py` and `test_stopped_clock.py` went on before SIGSTOP had taken effect, and now wait for it.
- `test_lookup_during_restore.py` took a timeout of its setup for its expected failure. `test_restore_availability.py` could pass if its restore had not begun.
- `test_a_standby_that_missed_a_change_is_reported_and_restarted` relied on one status reply, and now waits for it.
- `test_the_start_of_a_large_lookup_delays_no_timeout` could pass if its thread was preempted, and now needs five fast attempts. `test_replacing_backup_import.py`
  would have hung on its stopped process after a timeout.
- `test_dense_zero_grad.py` had lost its cases with an overflow when a refusal replaced one result. They are restored.
- `rebuild-metadata` failed a test under load with its etcd timeout of 1 s. The command now waits 10 s.

## Second review

Another independent reviewer (a model), who wrote none of these tests, read them and mutated the code where a mutation is named.

| test | verdict |
|---|---|
| `test_client_faults.py` in 015ca5e | Its assertions are unchanged, and it asserts that the command still runs when it is interrupted. **Narrower:** the leaderless group may already know of the restore. |
| The process groups, the waits for SIGSTOP, and `test_lookup_during_restore.py` and `test_restore_availability.py` in 015ca5e | As strict or stricter. |
| `test_topology_checks.py` in 015ca5e | It can still fail, but accepts a report that is up to 120 s late. |
| `test_unpublished_snapshot.py` | Its lookup, restore and recovery sets can fail. It accepts any mix of both values, so it checks durability and not the cut. |
| 8a628f6 | The import test is equivalent, and the overflow cases add coverage. The expected failure of the large lookup now needs only one slow attempt of five, so load could hide a fix. |
| `late_gateway_test.cpp` (bfd8b43) | With the earlier `gateway_link.cpp`, 6 of its 8 cases fail; the smallest delay is a control. Without `is_idle`, the last case fails. **Gap:** all 8 pass with `kGroupLossHoldTime` = 0. |
| `DefectiveFile` (9683290), `ShardNumbers` (7524683) | Each expected exactly one named failure, so a fix or another failure fails it. |
| `test_etcd_identity.py` (7524683) | **Too wide:** the marker accepted an `AssertionError` of the setup too. It has since gone with the fix. |
| `RebuildChecks` | Each of the four fails without its check: the table comparison in `is_descendant`, `check_groups_agree`, `is_old_copy` or `check_tables_kept`. |
| `RepairPriority` | It fails without the priority, and without the limit of half a batch. |
| `PosixErrorTest` | One fails if ENODATA stays ResourceExhausted, and the other if EIO is no DataLoss. |

## Third review

Again an independent reviewer (a model) who wrote none of the reviewed tests, for the changes since c511738. A verdict without a planted bug is from reading.

### Tests that had become weaker

| test | finding | now |
|---|---|---|
| `UnreachablePrimary.DelaysNoWriteToOtherPrimaries`, `StalledWrites.ToAnUnreachablePrimary*` | A relay completes their stalled writes, so both passed with an empty `exclude_write`. That hid [a regression](bug-relayed-writes-fill-window.md). | `FailedPrimary` has a primary that no relay reaches. It failed until the fix, and fails with an empty `exclude_write`. |
| `test_the_start_of_a_large_lookup_delays_no_timeout` | The median of the CPU times missed a long turn in one lookup of five, and a sleep of 200 ms in each. | Each attempt has a limit again, and the wall time counts, without waits for a CPU. Both bugs fail it. It passed 26 of 26 runs beside six busy loops on two cores. |
| `ShardNumbers.AcceptsCompleteSets` | `7ca9` became `71a9` in two lists when the fix for `p-08a p-10a` made them fail. | One list passes again, and is restored. **The complete list `3fa5/p0 3fa5/p1 7ca9/p0 7ca9/p1` is still refused,** and needs `--order given`. |
| `IsDeletedEarlyOnlyIfItsReplacementNeedsTheSpace` | The old test asserted the bug. The new one fails if the deletion is unchecked or never early, but passed if free space did not prevent it. | It also counts the checks of the peers' copies, and fails with that bug. |

### Other changed tests

| test | verdict |
|---|---|
| `test_a_cold_copy_survives_an_unrestored_etcd_member_that_starts_first` | The old expectation is [undecidable](bug-etcd-member-misses-cold-copy.md). The new test needs a second restore of etcd, but also checks a row. It fails without `check_disks_current`. |
| `ATornLastBatchIsDropped` | The old damage was no torn write, and `LogTailTest` now requires an error for such damage. It fails if a torn batch counts as damage. |
| `LogIsTruncated` | The same factor, on maxima. It fails without checkpoints. |
| `NoBlockIsReplacedWhileTheWholeFileIsUnreadable`, `DefectiveFile` | Outdated; stricter. The first fails if the unreadable block is overwritten. |
| `TheScrubberKeepsItsPeriodAcrossRestarts` | It has its original assertions, and fails if a start ignores the saved position. |
| `QueueLagWithholdsAShareOnlyWhileTokensAreSpare` | The old input contradicted `IgnoresAQueueThatAllServersShare`. It fails if spare tokens are assumed always, or never. |
| `CoverALongReportInterval` | The old count ignored 63 rounds past the interval. It fails if the share is not renewed. |
| `ShortTimeouts` | A higher threshold, on a smaller table. With the old 100,000 rows the goodput is 0.90, and only the final check of the symbols times out. Four of six loads fail without `LookupProgress`. |
| `CommitsOnlyWithAQuorumAndAfterDeposingItsPredecessor` | It has its original assertions again, since the servers now keep unchecked disks out of a quorum. `LateMount.LosesNoWriteThatWasSentMeanwhile` fails without that. |
| `UnsentWrite`, `DelaysOnlyTheStartOfAnEmptyServer*`, `TermQuorumTest`, `NeedsTheWitnessesOfAViewInDoubt`, `AddressChange`, `test_an_outdated_directory_changes_no_host`, `test_remove_host_refuses_spares_*`, `test_erased_log_tail_*` | Outdated by a fix; as strict. |
| `test_restore_availability.py` | Its restore now completes. `OtherGroupsAcceptWritesWhileOneHasNoLeader` has the case of a stuck one. |
| `test_interrupted_import_can_be_repeated` | A tenth of the rows. An import that ends before the signal still fails the test. |
| `test_a_server_with_a_full_disk_is_evicted_restarts_and_returns`, `test_another_wire_version_needs_a_full_stop` | They depended on the machine's free space; the same conditions otherwise. |
| `test_servers_with_exhausted_reserves_serve_reads_and_resume` | The fault lasts longer, and the status must report it. The test has no limit of 4 s for that report. |
| PyTorch tests that use `ForkingPickler` | Outdated: `pickle` now refuses trained rows, which has its own test. The assertions are unchanged. |
| `test_random_programs.py` | New operations changed each seed's program. The 12 earlier programs still pass, with `ForkingPickler`. |
| `test_module_idioms.py`, `test_diverging_ranks.py`, `test_concurrent_state_loads.py`, `test_remaining_differences.py`, `test_adam_step_count.py` | Outdated. Each removed expected failure has a test of torch's result or of an error. |
| Other removed expected failures, the Spin models, the simulator's workload | The same assertions, or more. Two new probes are optional in the short run; no earlier one became so. |
| `mutations.toml` | The edits follow the code. Each of the eight edited bugs was planted alone, and a unit test or scenario detected it. |

### Tests that had not been seen failing

| test | it fails |
|---|---|
| `RollbackTest` | without each of the three markers, and with a marker in an ordinary store |
| `test_restarted_server_scrubs_at_once_with_a_real_clock` | if the due time is read after the current time |
| The grid and `p-08a` cases of `ShardNumbers` | without `check_grid`, and without `has_other_form` |
| `EtcdIsDownOnlyIfNoCoordinatorReachesIt` | if one coordinator's report suffices |
| `test_remove_host_relies_on_no_unreachable_host` | without `check_moves_possible`, and if silent hosts can receive nodes |
| `test_an_unrestored_member_that_was_silent_during_the_start_is_stopped` | if the monitor does not stop the member |
| `test_a_current_member_keeps_its_data` | in each case, if that fault counts as a discarded history |

## Fourth review

Another independent reviewer (a model), for commit 5fd04dd and the changes from 0b423da to 002d5f5. No changed test hides a regression. A verdict without a run is from reading.

| test | verdict |
|---|---|
| `FullDisk.KeepsItsHeadroom*` (21f3eac) | The old test was wrong twice. With 700 KiB free, all repairs end before the restore, so its precondition fails with and without the fix. With 100 KiB, no symbol is repaired before the restore and 2 during it, which the fix permits for the restored table's 3 rows. If all tables may use the full disk, 805 are, and the new test fails. Its limit has a slack of one symbol. |
| The start order of `OldDiskMajority` (8d39c93) | The old order was not wrong; the new one lets some servers start late. No simulated time passes between the two starts, and the other cases also pass in the old order. Without the standby's wait for all servers, `ColdCopyIsRefusedIfTheFormerSparesStartFirst` fails. |
| `SlowRestore` (0b423da) | The setup moved into the fixture unchanged. |
| `check_rooted_collective` (f64015d) | A new parameter, whose default is the old call. |
| `KnownIssue.AServerThatLacksCpuTimeIsNotEvicted` (a4caed2) | The old test let events outlive their owner. The added wait follows the assertion. |
| `test_a_moved_server_that_starts_early_deposes_no_leader`, `test_two_ranks`, the lists of `ShardNumbers` | Only added assertions and cases |
| `ReservedPort` (002d5f5) | Other port numbers; no assertion changed. |
| `test_the_start_of_a_large_lookup_delays_no_timeout` (5fd04dd) | Stricter: it keeps the limit on the median CPU time, and adds two. The wall time subtracts the waits of all threads, so on a loaded machine the added limits can miss a long turn. |
| `IsDeletedEarlyOnlyIfItsReplacementNeedsTheSpace`, `ShardNumbers.AcceptsCompleteSets` (5fd04dd) | One more assertion and one more case. The list that is still refused has its expected failure, `AcceptsHashesOfOneForm`. |

Each test in the README's known issues exists and is a strict expected failure, and each expected failure has a row. Two are wider than their rows:

- `test_a_directory_without_a_port_owner_keeps_its_ports_when_it_is_put_back` accepts any exception, also one of its setup.
- `ExportSnapshot.ACreationSucceedsWithASlowEtcd` delays etcd by up to 700 ms, so it would not notice a fix for the README's 150 ms.

No test runs a client on a CPU without AES-NI; `datagram_format_test.cpp` only compares the fallback cipher with the main one. Under `qemu-x86_64 -cpu Nehalem`, a client
of commit 122199b reads from an encrypted cluster, and one of 0.4.0 aborts.

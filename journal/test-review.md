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

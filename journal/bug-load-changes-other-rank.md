# A load on one rank changed what another was evaluating

- **Found by:** an earlier promise check, after which it was only documented; an independent tester (a model) reproduced it.
- **Symptom:** Rank 1 read 0 instead of -1.
- **Cause:** The ranks share one table, and a load waits for nobody.
- **Fix:** With synchronous ranks, an overwrite raises unless a collective has followed that rank's last lookup or step. A collective load would hang
  programs that load on one rank. Such a load still changes the rows of all ranks.
- **Cost:** Programs need a barrier before a load in the middle of training.
- **Test:** `tests/python/pytorch/test_module_idioms.py`, `test_rank_does_not_load_while_another_may_evaluate`.
- **Second fix:** A load on only one rank still changed the others' outputs silently. A writer now logs the first row that it changes, with its old and new checksum,
  in the process group's store. Each lookup, step and view read fetches the log, and raises if that row is neither as before nor what its own rank wrote.
  Loads in turn, and a load that its rank reverts, remain valid. Counting loads per rank would refuse the latter.
  It costs one store query per lookup, 80 µs on loopback, and two per step. Test: `test_diverging_ranks.py`.
- **Third fix:** The error followed the write, and values that agreed in the first changed row passed. While a `DistributedDataParallel` or an optimizer with a
  `process_group` holds the table, each write now waits in the group's store for one write of every rank, and compares a checksum of all its rows. The n-th writes pair
  whatever their entries, because `torch.distributed.checkpoint` can order them per rank. Rank 0 does not wait for ranks that are creating a new wrapper.
  It costs a checksum and about two store queries per rank for each write. A load on one rank, or on the ranks in turn, now warns after 10 s and raises after the group's timeout.
  A shorter timeout would fail ranks that read a large checkpoint at different speeds. Test: `test_rank_writes.py`.
- **A second wrapper:** An independent tester (a model) found that rank 0's load before a second `DistributedDataParallel` failed the job N steps later. Its log entry had the old replica's step count N, and a faster
  rank applied it to the new replica. Entries now carry the number of joins. Test: `check_load_before_a_second_wrapper`.
- **Further races:** The same tester showed that a late rank found an in-place write done, and so kept a prefetched row or did not expect Adam's reset count; that safetensors saved rows which another
  rank was loading; and that simultaneous loads of different rows passed the log. The third fix removes these for synchronous ranks. If the ranks' loads before `DistributedDataParallel` differ,
  rank 0 now reads all its rows back once. Tests: `check_late_in_place_writes`, `check_load_during_a_save` and `check_mixed_initial_rows`.
- **Hangs from the third fix:** An independent tester (a model) found that one permitted load on a single rank misaligned the ranks' counts of writes, so a later load on all hung or raised. A write without a
  synchronous trainer now disables the pairing, and the next step or join resets the counts. In between, differing loads raise only after the write (expected to fail in `test_remaining_differences.py`). Not counting such writes was
  rejected, because the ranks free their wrappers at different times. Each poll now checks all keys, so a rank does not write on the key of one that has timed out.
  Tests: `check_loads_after_a_load_on_one_rank` and `test_write_barrier.py`.
- **Identifying a collective:** The same tester found that loads hung after a `monitored_barrier`, which advances the ranks' sequence numbers differently and has no entry in the recorder, and that they did not wait after a `gather`
  on a second group or without a named backend. The wait now uses the recorder's own id, and counts the entries since the time of the read. Tests: `check_second_rooted_collective` and `check_load_after_a_monitored_barrier`.
- **Retries and rounding:** The same tester found that a rank hung when it alone repeated a failed load, and that the check of the initial rows raised on a bfloat16 table under `.float()`. A failed write now disables
  the pairing too, and the checksums cover the rounded rows. Tests: `check_repeated_load_on_one_rank` and `check_rounded_initial_rows`.
- **Restarts, timeouts and Lightning:** The same tester showed three more. After a restart by `torchrun`, the earlier run's keys ended the wait that follows a rooted collective. They now include a checksum of the address that Gloo
  stores for rank 0; the restart count cannot serve, because the hosts need not agree on it. The wait had the default group's timeout, and now has its own group's. Lightning's `test` did not compare the ranks' earlier loads, and now does so
  like `DistributedDataParallel`. Tests: `check_load_after_a_restart`, `check_timeout_of_a_second_group` and `test_a_state_broadcast_yields_the_rows_of_the_first_rank`.
- **safetensors:** It saved rows that only another rank had loaded. It reads them through `data_ptr()`, where a check would fail the slower of two ranks in `load_model`, so the check runs only within `save` and `save_file`.
  Test: `test_safetensors_does_not_save_the_rows_of_another_rank`.
- **Open:** Without a synchronous trainer, a load on one rank changes the rows of all. At that load, the program cannot be told from one that goes on to create `DistributedDataParallel`, or
  from independent trainers, and both need the write. An error before the write would therefore refuse the standard way to resume. Test: `test_remaining_differences.py`.
- **Open:** Without the flight recorder, such ranks take any started collective for a barrier. Python cannot list a group's pending work otherwise. Waiting for all ranks after every read would block
  a load on rank 0 that follows a real barrier. NCCL has its own recorder, which was not tried for lack of a GPU. Test: the same file.
- **Open:** An optimizer's `process_group` guards writes only from its first step. Until then, the first of two differing loads cannot be told from a permitted load on rank 0 alone. Test: the same file.
- **Failed attempt at the open cases:** Every write of a rank waited for one of each other rank, and compared their checksums, whatever held the table. That fixed the load on one rank and the differing loads before the first step.
  It timed out in programs that resume on rank 0 before they create `DistributedDataParallel`, such as `check_load_after_a_monitored_barrier` and `check_optimizer_load_on_one_rank`.
- **Ranks that announced no write:** An independent tester (a model) found that loads on all ranks hung if only one had freed its wrapper, or after a subgroup's collective. A rank announced its write only without a synchronous trainer,
  and after a rooted collective. Now it always does. The announcements are counted, because an earlier one would otherwise end a wait that follows a subgroup's collective. Each write of a Gloo rank costs a dump of the recorder and
  up to five store queries. Tests: `check_loads_after_one_rank_has_freed_its_wrapper` and the two on subgroups in `test_rank_writes.py`.
- **Open:** The same tester found that `send` and `recv` pass for a barrier. Two of them and one `monitored_barrier` both add 2 to the sequence number of two ranks and nothing to the recorder, and a load on rank 0 may follow the latter. Test: `test_send_is_no_barrier`.

**Later bugs of this kind:**

- [Loads before `DistributedDataParallel` kept the last writer's rows](bug-loads-before-ddp-differ.md)
- [A collective that is no barrier allowed a load](bug-rooted-collective-passes-for-barrier.md)
- [A rank's death left a gap in the log of writes](bug-write-log-has-gap.md)

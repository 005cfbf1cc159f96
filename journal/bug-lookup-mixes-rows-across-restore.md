# A lookup returned rows from both sides of a restore

**Found by** an independent tester (a model).

**Symptom.** A lookup of many rows that overlaps a restore returns some rows from before it and some from after it. Each row is
linearizable.

**Cause.** Each group switches in a view of its own, and a lookup has many plans. A server that has switched also answers an older
plan with restored symbols.

**Fix.** A row is on the side of its plan, and a call's plans are on one side.

- A plan ends with the range of catalog generations whose restores its rows reflect. A range, unlike one generation, also compares
  the tables of `get_many`. It is empty if the group switched between checking the cached rows and answering.
- A server refuses a plan from before its switch. The client refuses a hot copy from a later epoch than its plan's.
- The cache stores no row of a reply whose changes it has missed, so each of its generations is on one side.
- A call whose ranges do not intersect starts again after a backoff.

Reading the snapshot in the groups that have not switched would avoid the wait. It was rejected, because a later lookup of such a
group alone would return a discarded value again.

The first version waited without a limit. Another tester found that this stopped nearly all lookups of the table while etcd was down, or one group's disks were full,
which breaks the promise that lookups do not pause. Now an attempt that starts 5 s after its client first met that restore is not repeated. A limit of 1 s was too short:
a third tester found that a group which must first evict a crashed server switches over a second late.

The limit traded a right answer for availability: after it, one lookup returned 300 old and 300 new rows. One group has discarded its rows, and the other cannot
commit to the snapshot's without etcd, so only waiting avoids that. The limit is gone again, and such a lookup times out. Lookups within one group continue.

Overlapping restores, as when every rank restores, mixed rows again: 466 of 17,644 lookups on two pools. A group that had not switched reported a range up to the
*last* restore's generation, which included that of a group that had switched to the first. The catalog now keeps the first one's as `superseded_incarnation`, since a leader can
skip that catalog. Making the second restore wait would need no field, but then a restore of several pools that is stuck on one could not be repeated for the tables of the others.

**Cost.** 16 bytes per plan. An overlapping lookup is read twice, and waits while only some groups have switched.

**Tests.** tests/python/test_lookup_during_restore.py and tests/simulation/scenarios/restore_lookup_test.cpp.

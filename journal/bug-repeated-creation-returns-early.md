# A repeated creation reports an existing table that a group lacks

**Found by** an independent tester (a model).

**Symptom.** One of two groups could not reach etcd, so a creation ended with an unknown outcome. Its repetition failed with `kAlreadyExists`, but `open_table` then failed with `kNotFound` in 6 of 16 calls.
That group's rows were unavailable. No row was wrong.

**Cause.** A refused command does not wait for all groups, and a group without etcd lists its cached catalog.

**Fix.** Before a creation, import, rename or snapshot reports a taken name, it waits until all groups have applied the catalog in which that table last changed.

**Rejected.** With the wait of a [repeated drop](bug-repeated-drop-returns-early.md), for the current catalog, a program that creates or opens its tables at its start would fail while any group has no leader.
The leader of group 0 remembers each group's progress, so the wait for an older table ends at once.

**Cost.** One more catalog read per refusal. If group 0 gets a new leader while another group has none, the refusal has an unknown outcome at its timeout.

**Tests.** tests/python/test_outdated_catalog.py.

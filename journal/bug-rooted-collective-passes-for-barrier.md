# A collective that is no barrier allowed a load

The group's sequence number counts started collectives, and an independent tester (a model) showed that a rank finishes `gather` before
a third has started it: that one evaluated 1.87 instead of 1. The write barrier covers synchronous ranks. For the others, a write consults torch's flight recorder. It waits for unfinished
collectives, and after only rooted ones for every rank's write. Raising instead would refuse a save on rank 0 that broadcasts its path.
Tests: `check_unfinished_collective` and `test_load_after_a_gather_waits_for_all_ranks` in `test_rank_writes.py`.

**Earlier bug of this kind:** [A load on one rank changed what another was evaluating](bug-load-changes-other-rank.md).

# Loads before `DistributedDataParallel` kept the last writer's rows

An independent tester (a model) showed that the last writer's rows stayed, where torch broadcasts those of rank 0, and that rows
computed from a lookup were applied once per rank. Rank 0 now raises for the first, and the second needs a barrier.

**Earlier bug of this kind:** [A load on one rank changed what another was evaluating](bug-load-changes-other-rank.md).

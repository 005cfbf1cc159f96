# A catch-up under bulk writes fills a low disk

**Found by** an independent tester (a model).

**Symptom.** A server with a 96 MiB disk, of which 16 MiB were free, restarted while a client put 128 rows of 64 KiB in a loop. Its logs and checkpoints took all space, and it stayed evicted
until it got more. No write failed. A disk of 384 MiB passed, and so did rows of 4 KiB.

**Cause, by reading.** A server accepts deltas without a space check, and the leader pauses writes a heartbeat later. The checkpoint that would release the logs must first copy all retained deltas, for which no space is left.

**Open.** In the simulator, 24 of 24 runs with 1.4 to 2.8 MiB free end like that, and none without the restart. Two attempts left all 24 failing:

- Prioritized repairs also obey the [limit on concurrent batches](bug-repair-batches-fill-disk.md).
- In addition, a server that is catching up keeps pausing writes once its disk is full.

**Test.** `FullDisk.ALowServerCatchesUpUnderBulkWrites` expects the failure.

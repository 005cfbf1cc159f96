# The log exceeded the 128 MiB that the sizing allows

**Found by** an independent reviewer (a model), as a contradiction in the manual. In the simulator, bulk puts and slow checkpoints gave 163 MiB.

**Cause.** A checkpoint waited for a log of four times the retained deltas, both files kept their size, and nothing limited the log while a checkpoint ran.

**Fix.** A checkpoint starts at 48 MiB at the latest, and truncates the file that it replaces. At 72 MiB in both files, folds and the group's writes pause. That alone
still gave 162 MiB, because a pause takes two heartbeats to reach the primaries. So at 96 MiB the log itself waits for the checkpoint.

**Cost.** Bulk writes take checkpoints up to 2.7 times as often, by calculation. A slow checkpoint pauses writes earlier.

**Limit.** The remaining 32 MiB are for the entries that wait in memory when a checkpoint starts. Flow control limits those, but no fixed bound does.

**Test.** `StalledDisk.SlowCheckpointsKeepTheLogWithin128MiB`.

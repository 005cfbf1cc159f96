# An import missed a directory's last shard if the names ended in a UUID or a time

**Found by** an independent tester (a model), who tried to break the [earlier fixes](bug-missing-shards.md).

**Symptom.** `east/part-{0,1}-UUID.npy west/part-{0,1,2}-UUID.npy` was imported, so row 8 had the values of row 12. Likewise with timestamps.

**Cause.** Two directories were compared only if their first files had equal names.

**Fix.** They are also compared if both names have the same text before a first number of 0, and the next file has another number.
Without that last condition, the complete list `a/v0-p0 b/v0-p1 b/v0-p2` was refused.

**Test.** `ShardNumbers.FindsTheMissingLastShardOfADirectoryWhateverFollowsTheCounter` fails without the fix, and with that attempt.

**Open.** A counter that is joined to a hexadecimal hash, as in `part_099674ce2 part_34543263f`, is ignored with it. These are also valid names of a complete list that has only
hashes, so no rule on names can accept that list and refuse this one. `ShardNumbers.FindsAGapInACounterThatIsJoinedToAHash` is expected to fail.

**Follow-up.** A third tester found that the counter was missed if the directories' names had different counts of numbers, and that complete `I-of-N` lists were refused. The counter is now also sought from
the start of the file's name and of its directory's, and a declared count ends the comparison. Of that tester's 1,062 generated lists, none with a gap is accepted. 113 complete ones are refused, and
need `--order given`; 54 of them count from 1 or restart their row offsets, which the manual excludes.

That exception first accepted any `I-of-N` with N equal to the run's size, so a fourth tester imported `rank-R-of-2-part-P` with a part missing. I must now vary within the run.

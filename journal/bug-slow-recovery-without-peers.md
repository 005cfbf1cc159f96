# A server without peers recovered slowly from read errors

**Found by** an independent tester (a model).

**Symptom.** With `replica1` and 1,500 rows, the cluster was still unhealthy 20 s after transient read errors had ended. Lookups were correct.

**Cause.** A repair reads its own disk only after its decode has timed out. So at most 256 symbols were repaired per two settle timeouts.

**Fix.** Once the disk has supplied a whole batch, further batches read it first. That ends with the first batch that it cannot complete, or when no repair is pending. A symbol
that is known to be outdated is still only decoded.

**Cost.** A corrupt symbol among those batches is read once more before its decode.

**Test.** `ReadError.AServerWithoutPeersRecoversAtTheSpeedOfItsDisk`.

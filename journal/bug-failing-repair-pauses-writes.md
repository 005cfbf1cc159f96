# A failing repair paused the group's writes

**Symptom.** `RepairBacklog.WritesDoNotWaitForTheSymbolsOfAServerThatCatchesUp` failed after a change that only shifted the timing of reads. Its trace
had writes paused for 7, 8, 14 and over 20 s.

**Cause.** A server that catches up discards the stable deltas of a stripe that it cannot fold, but a fold skipped every stripe whose repair was active. A decode
that times out is active for 2 s, and starts again after 50 ms. So the deltas were discarded only when a fold happened to be due in that gap.

**Fix.** Once a stripe's repair has failed, and the retained deltas reach half their limit, a fold discards them although the repair is active, and queues another.

**Rejected.** Discarding during every active repair. Each discard needs a later decode, so a hot row whose decode takes longer than a fold's interval would never finish.

## After a failed transfer

**Symptom.** With transfers, `WritesDoNotWaitForTheGapsBetweenFailingRepairs` failed on some revisions, with a write of 1.03 s. It passed again once the folds of empty buckets were left to the transfers, but then
no fold found a gap in 2,000 seeds. With symbols in the buckets, 29 of 199 seeds had a write of 0.7 to 2 s.

**Cause.** A discard during a transfer requests a repair. If the transfer failed, that repair's decode was a first attempt, so the folds waited for its timeout.

**Fix.** A transfer's failure counts for the repairs that wait for its stripes. The slowest write of those seeds then took 0.22 s.

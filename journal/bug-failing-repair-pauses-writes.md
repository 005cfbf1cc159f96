# A failing repair paused the group's writes

**Symptom.** `RepairBacklog.WritesDoNotWaitForTheSymbolsOfAServerThatCatchesUp` failed after a change that only shifted the timing of reads. Its trace
had writes paused for 7, 8, 14 and over 20 s.

**Cause.** A server that catches up discards the stable deltas of a stripe that it cannot fold, but a fold skipped every stripe whose repair was active. A decode
that times out is active for 2 s, and starts again after 50 ms. So the deltas were discarded only when a fold happened to be due in that gap.

**Fix.** Once a stripe's repair has failed, and the retained deltas reach half their limit, a fold discards them although the repair is active, and queues another.

**Rejected.** Discarding during every active repair. Each discard needs a later decode, so a hot row whose decode takes longer than a fold's interval would never finish.

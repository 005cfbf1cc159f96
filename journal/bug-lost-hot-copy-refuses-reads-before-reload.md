# A lost hot copy refuses the reads that overtake its reload (open)

**Found by** the simulator, with seed 420031733 at commit bfa85be: one copy load failed in a phase without faults. No call failed.

**Symptom.** A holder lacked a delta of its copy, and discarded the copy. 10 ms later the leader loaded it again, and made it the source of another server's copy. That server's read arrived 0.1 ms before the holder's `CopyLoad`, and was refused.
Why the holder lacked the delta was not examined.

**Cause.** A read waits for the `CopyLoad` of an unknown copy. A lost copy keeps an empty entry, which refuses reads at once, and a reload has the same `CopyId`. So the server cannot tell a read of the lost copy from one of the next.

**No fix was tried.** Clients ask for new plans, so the refusal costs only tokens and latency.

**Test.** `HotCopies.ThatAreReloadedAfterALossRefuseNoRead` is expected to fail. With the loads delayed by 20 ms, 12 reads are refused, and none if no copy was lost.

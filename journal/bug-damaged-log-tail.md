# Damage to the last log batch passes for a torn write

**Found by** the developers, as a documented limit of the log format.

**Symptom.** Replay drops a synced batch without an error if it is the last one and is damaged.

**Fixed parts.**

- A graceful stop left its last batch unprotected for the whole downtime. It now appends the empty batch that an idle log writes.
- Batches overwrote obsolete ones, so a torn batch could hold any bytes. Each checkpoint now truncates the obsolete file, so each sector of a torn batch is either
  complete or zeros. The header counts the sectors that were written as zeros. A damaged header that is not zeros, or a damaged payload without a further zero
  sector, is `DataLoss`. The count is subtracted from a size that 0.5.0 only compares, so that release still reads the log.

**Cost.** One truncation per checkpoint, and the log's space is allocated again in each generation. Small batches are preceded by zeros, which doubles their bytes.

**Why the rest is undecidable.** What remains is damage that zeroes whole sectors of the last batch, or all of the last batches.

1. Let run A sync a batch, lose power, and then have a set S of the batch's sectors zeroed.
2. Let run B lose power during that write, with exactly the sectors in S unwritten. Devices may persist any subset.
3. The disks are equal, so replay gives one answer for both. B is a plain power loss, which may hit all holders at once, so the store must open.

A marker after the sync only moves the problem: zeroing it too gives B again. It would double the writes per sync.

The protocol therefore treats each restarted server as a possible [old copy](../docs/protocol.md#old-disks). An acknowledged write is lost only if this happens on more
than f of its holders at once.

**Tests.** `LogTailTest.*` flips bits and tries every subset of missing sectors.
`FileDamageTest.DamageToTheLastEntriesAfterAFlushIsNoTornWrite`. `test_erased_log_tail_of_the_only_holder_is_detected` is expected to fail.

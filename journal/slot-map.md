# The slot map and staged folds

## Problem

A holder logged a delta, logged the fold's image, and rewrote an unaligned slot and an index page. `replica3` wrote 75 KB to devices for a 4 KiB row
(limit 12) and 26 KB for a 512 B row (limit 1.5), and the default code 1,090 KB (limit 262). The aim for the store was about 1 µs per copy of a 256 B row.

All figures are from 4 cores of a VM at a load average of 30 to 500, with `-O2`. Most are single runs, and CPU times varied by up to 50% with the load. Device
bytes are from ext4 on a loop device of its own. Options without figures were rejected by reasoning.

## Options

| Option | Verdict |
|---|---|
| In place, with or without index pages | A random write dirties one or two 4 KiB blocks, so small rows stay 8 times above the limit. |
| In place, with a checksum per sector in the log instead of the image | A replay could apply the delta to exactly the old sectors. It saves the image only: about 12.5 KB per holder of a 4 KiB row, or 800 KB. |
| RocksDB, with or without blob files | 2.5 times the CPU time, for about the same bytes. It would also need its own digests, verification and full-disk rules. |
| The log as the store | The only way to write a row once. The log would need segments and a garbage collector, and would keep aborted and superseded images and the protocol's records. |
| New slots, with each log write waiting for their sync | Puts a second sync, and the reads of cold blocks, before each acknowledgement. |
| New slots that only a checkpoint makes durable | Cheapest, but a crash would undo a fold and keep later records. A view that erases deltas would then lose a write. |
| **New slots, synced before the log names them** | The store still holds a prefix of its changes. The deltas stay in memory for one more sync. It serves codes and replicas alike. |

**No garbage collector.** Symbols have one size, so a batch can fill the free slots of the emptiest chunk, and rewrite its live ones with the same bytes. That writes as many
blocks as moving the live symbols would, and needs no log entry and no rule for concurrent reads. The vacated slots of an imported table are reused too.

**The map is in the checkpoint.** Index pages would nearly all be dirty at each checkpoint, and a journal of its own would add files that can be lost. Instead, checkpoints are at
least four times the map's size apart, so the cost per row is constant. The price is a long log: a restart with 20 million mapped symbols took 10.7 s, and 0.6 s with 2 million.

**Memory is bounded by a limit, not by paging.** A write without a read needs the old tag for the digest, and a single device read needs the slot. Both take memory per row. Beyond
`limits.slot_map_bytes`, further symbols are written in place at the old cost. Nothing leaves the map, so on a coded pool it keeps the rows that were written first. These include the hot rows
of that time, but not those of a later one.

## Each change's own gain

`store_benchmark import`, then `write`, rewrites uniformly random symbols in synced batches, and includes the log record with the new value. Per symbol:

| Variant | 280 B × 2 million: µs on ext4; on tmpfs | Device bytes | 4,120 B × 200,000: µs on ext4; on tmpfs | Device bytes |
|---|---|---|---|---|
| Logged, with index pages (`--slot-map-bytes 0`) | 10.3; 4.2 to 4.4 | 5,810 | 33 to 34; 13 to 16 | 18,200 |
| Logged and mapped (`--no-staging`) | 8.2; 3.8 to 4.7 | 4,770 | 30 to 31; 13 to 14 | 17,100 |
| **Staged** | 2.4 to 3.1; 2.3 to 3.8 | 850 | 7.9 to 10.3; 8.3 to 9.2 | 9,550 |
| RocksDB 7.8 | 7.0 to 8.3 | 1,140 | | |
| RocksDB with blob files | 7.7 to 7.8 | 740 | 24 to 28 | 9,700 |
| Limit: one copy | | 280 | | 4,120 |

The tmpfs runs of large symbols had 400,000. Staging doubles the files: 1,270 MB instead of 620. RocksDB took 1,070 MB, and 1,700 with blob files.

With ten times the symbols, a write took 4.6 to 5.5 µs on tmpfs, against 3.3 to 3.8 in the run before it. The first pass took 7.9 µs, because it reads each old tag from an index page.
The process peaked at 530 MB, for a map that counts 335 MB.

Uniform bulk puts into imported tables, per row. The earlier figures are from another day, and the write path changed in between too:

| Layout and row | Before, KB | After, KB | Limit, KB |
|---|---|---|---|
| `replica3`, 4 KiB | 75 | 31.9 | 12 |
| `replica3`, 512 B | 26 | 5.4 | 1.5 |
| Default code, 4 KiB | 1,090 | 584 | 262 |

These runs rewrote less than the table, so they filled new slots. The default code had only 40,000 rows, and merged 64 deltas into 49 folds. A table beyond its slot map gains only for the mapped rows.

| Further change | Gain |
|---|---|
| A replica's fold reads nothing | A put takes no token, and an add 1 instead of 4 |
| One mapped symbol per bucket needs no allocation, and leaves of 64 buckets instead of 256 | Servers' CPU time per step of the click model: 793 ms, then 644 to 666 |
| Prefetches, and no clock read per symbol | Not measurable under this load |

Reads of imported 2 KiB symbols from tmpfs took 2.70, 2.76 and 3.22 µs before, and 2.65, 2.86 and 3.01 after, in alternation.

## What stands in the way

The store takes about 2.5 µs per copy, not 1. In a profile of bulk puts and adds of 256 B rows, at 19 and 27 µs per row on three servers, folds and the storage threads take 48%:

| Share of all CPU time | Step |
|---|---|
| 20% | Installing staged symbols: the slot map, the symbol cache, the log entry and the ledger |
| 15% | Building and staging them |
| 13% | The storage threads: the log, the slots and the checkpoints |

No function has over 6%, and the leading ones wait for memory. A row is still written twice, and a checkpoint copies the retained deltas. An uncached read of a 4 KiB row still transfers two blocks,
since [sector alignment was slower](symbol-store.md#direct-reads). A symbol still has a version for each of the k rows of its stripe, even those that it does not contain.

## What failed

- Staged symbols were admitted to the map when they were staged. A batch then exceeded the limit by thousands of entries, so the check is repeated at the installation.
- The write buffer ignored a slot at another location than the read's, since a staged write may have moved the symbol. But a packed symbol moves too when its page is lost, and a
  concurrent read then returned the old image. One of 13,000 seeds of the damage test found that.
- A checkpoint's deferred bytes can belong to a free slot, and a replay would write them over its next symbol. So nothing is staged while any exist. The first test of that passed without the rule.
- Two full-disk scenarios began to hang, and the guess was staging. The cause was admission: each of a row's primaries could exceed the holder's burst by a whole unit. The
  checkpoint of those deltas then never fitted.
- `ru_oublock` reported 288 KB per write of 4 KiB, probably because it counts whole folios. Only the device's counters are usable.

## What a second review found

| Fault | Cause and fix |
|---|---|
| A missing symbol file went unnoticed, and could not be put back | Only the checkpoint's files were checked, since the log used to have every later image. The replay now checks the file of each staged entry. |
| A replay wrote deferred bytes over a staged symbol | A checkpoint whose installation lacked space repeated `sync_files`, which allowed staging again, but kept the file of its first attempt. It now syncs only before it writes the file. |
| The drop of a large mapped table blocked all syncs for one checkpoint | The log's limit followed the map down at once. It now keeps its highest value until those generations are truncated. |
| Servers with a large map lagged at the end of checkpoints | The log's thread truncated the obsolete log. With 1.4 GB on ext4, a synced write waited 0.38 to 0.60 s behind the truncation, and 0.04 to 0.05 s beside it. The write thread now frees all but 48 MiB. |

Peak resident memory of three `replica3` servers with 16-byte rows, under puts of 100,000 rows:

| Case | MB |
|---|---|
| 20 million rows, all rewritten in order; the map counts 335 MB | 468 to 470 |
| 65 million rows, 3 million rewritten, and `slot_map_bytes` at the coded default of 32 MiB | 151 to 157 |
| The same after one, two, three and four snapshots, each followed by a million random puts | 211 to 218, 235 to 253, 277 to 294, 323 to 333 |

Four snapshots took 239 MB before the slot map, in a run of another day. Each bucket summary now has 32 more bytes, also in a snapshot, which maps nothing.

**Open:** folds share a thread with the checkpoint, and the buckets that they clone meanwhile count against 16 MiB. A thread of its own would need memory for a second copy of the map.

Two runs of random puts, into 20 and 12 million rows, ended with a put that exceeded its timeout of 60 s. Their disk was shared and busy, and less than 1/8 of it was free, so the folds were written in place.
Checkpoints took 40 to 60 s. The first guess was the map's 345 MB, but the second run's checkpoints had only 10 MB. The likely cause is the sync of the scattered blocks; no earlier release was run for comparison.

## Tokens for the neighboring blocks

A batch that fills the free slots of a partly live chunk first reads the blocks around them, unless the page cache has them. Those reads cost no token, so "a put takes no token" overstated the gain on a table
that exceeds the page cache. The options were compared by reasoning only.

| Option | Verdict |
|---|---|
| Avoid the reads by writing only whole blocks | The kernel reads a partly overwritten block too, so each run of free slots would lose a slot at both ends. |
| Spend a token per partial block before the write | Keeps the burst bound. But it also charges for cached blocks, which nothing reads, and would limit puts into a table that fits into memory. |
| Count the blocks that the page cache lacks, and spend their tokens before the next fold | Built first. It keeps the rate, but a batch read thousands of blocks at once, against a burst of 16. |
| **Hold one token, check the blocks until one is missing, and wait for the next token** | The check (`RWF_NOWAIT`) starts the read, so the token must precede it. A read can follow its token late, which adds one to the burst. A file that is not open cannot be checked: its blocks are paid for first, and then read at once. |

**Still uncounted:** a logged write in place that follows no read of its symbol, which is a replica's fold outside a batch, or a repair. The kernel may read one or two blocks for it.

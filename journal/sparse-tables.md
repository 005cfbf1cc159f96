# Disk space and rejoin time of sparse tables

## Problem

Every slot and tag was at a computed offset in a sparse file. One scattered symbol of 344 or 600 bytes took a block for its
slot, one for its tag, and a share of the extent tree. Catch-up compared every bucket, used or not.

## Layout

| Option | Verdict |
|---|---|
| Keep sparse symbols in the checkpoint | Memory and checkpoints grow with the data |
| A map from stripe to slot in memory, spilled to computed offsets above a bound | Returns to the old cost beyond about a million symbols per server |
| Slots in chunks that double per bucket | Up to 2x for the slots alone |
| Copy-on-write index pages with free lists | Dirty pages must stay in memory until a checkpoint, and replay must read them |
| **Slots and index pages appended to one file, updated in place behind the log** | Chosen. The page is needed anyway, to [detect stale slots](stale-pages.md). |

A page doubles when it is full. All buckets of a uniformly filled table grow together, so a free list would rarely find a
use for the small pages; they are left behind, at under 32 bytes per symbol. Imported tables keep computed offsets, and so
do the buckets of format version 1.

## Measurements

49 servers with `simplex7,simplex7`, 10,000 random rows, `du` of the data directories 15 s after the last put, less their
size with an empty table. The ratio is to 16 holders times the symbol size. One run each.

| Table | Before | After |
|---|---|---|
| 2 billion rows of 512 B | 168,299 B per row, 17.5x | 11,834 B per row, 1.23x |
| 2^36 rows of 256 B | 157,689 B per row, 28.7x | 7,973 B per row, 1.45x |
| Restarting one server of the second, until it is in sync | 11.7 s | 0.6 s, as for the first |

Packing alone brought the symbol files to 1.05x and 1.10x, but the log files kept 2.9x and 3.3x. An idle store now
compacts its log. The first [reserve](full-disks.md) grew with the checkpoint from its first byte and shrank only at twice its
target, which gave 1.56x and 1.68x. Up to 128 KiB of log per server stays uncompacted, which dominates below about 1,000
symbols per server.

## Rejoin

A reply could name the peer's next used bucket, so that the scan skips ahead. With scattered rows that is still one round
trip per used bucket. Instead the server first asks one recovery set per pattern for lists of up to 4,096 used buckets. A
bucket that is empty at all of them, deltas included, is zero at this position too.

## Disk space at version 0.5.0

One put of 10,000 scattered rows into a table of 2 billion, on 49 servers with 16 holders per row, in multiples of holders x symbol bytes:

| row bytes | at once | after 5 s | after 15 s, when the idle logs are compacted |
|---:|---:|---:|---:|
| 256 | 1.23 | 3.65 | 1.44 |
| 512 | 1.16 | 3.79 | 1.26 |

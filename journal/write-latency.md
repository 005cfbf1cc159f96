# Write latency

## Problem

In the scale model, write p99 was 87 to 89 ms against a target of 50. With tenfold updates it was 7 to 10 s.

Runs use 480 servers at a budget of 500, 300 workers, 150,000 rows/s at Zipf 1.1, and 50,000 rows (100,000 in the
first two). Builds and tests ran on the same cores and disk. One binary gave a write p99 of 107 ms and, four minutes
later, 504 ms. So small changes were compared inside one run, by switching variants every 1.5 s.

## One write, by stage

Temporary timestamps, before any change, at 200 updates/s:

| stage | p50, ms | p99, ms |
|---|---:|---:|
| Token and read of the old value | 0.0 | 0.2 |
| Queue behind the row's batch in flight | 0.0 | 23 |
| PREPARE until the last of 64 replies | 20 | 72 |
| One holder's reply | 10.5 | 55 |
| One holder's log write | 2.7 | 12 |
| Zero-filling of a log, 1.6 per write | 5.2 | 20 |
| Commit | 1.5 | 6 |

The disk wrote 324 MB/s: 138 of log batches, of which 34 were fold images, 150 of zeros, and the rest inode blocks.

## The disk's limit

450 threads, `O_DIRECT | O_DSYNC`, closed loop, 1.2 s each, in thousand syncs/s:

| write size | overwrite | zero-filled first | `fallocate` |
|---|---:|---:|---:|
| 4.5 KiB | 16.0 | | |
| 8 KiB | 14.9 | | |
| 12 KiB | 13.2 | 11.0; 13.5 | 12.2; 16.2 |
| 64 KiB | 10.6 | 5.1 | 7.6 |

The model needs 12,800 syncs/s, so the disk is about 85% busy and the tail is queueing. This ext4 has no journal, and
writes the inode with most syncs. Without `O_DSYNC` the disk takes 35,000 writes/s.

## Options at the reference rate

| option | result |
|---|---|
| **Append the zeros to a batch's own write** | p50/p99 23.5/65 ms became 17.2/48; at half the reads, 22/125 became 15/67. |
| `fallocate` for all growth | 223 MB/s, but 46,000 device writes/s instead of 36,000, and no better p99. Kept for batches from 32 KiB. |
| **Open peer links in advance** | p50 25 became 21 ms, and 34 became 28 with uniform updates, in separate runs; no visible change in p99. Costs up to 448 sockets per server. |
| Group-wide tick of 14, 20 or 26 ms, with syncs 7 ms after it | Worse: p50 41 to 44 ms against 26, and p99 113 to 207 against 84. It saves only 12 to 20% of the syncs, as a server gets one PREPARE per 35 ms. |
| No input deferral while a write is in flight | No gain: 18.6/56 against 17.2/48. |
| The same, and a 0.2 ms scheduler slice for the log thread | No gain: 16.1/54. |
| Pad batches to 512 bytes | Not built: 7% more syncs/s, but a device with 4 KiB sectors could tear the previous batch. |
| Omit `O_DSYNC`, and flush the device by syncing a clean file | Not built: it would avoid the inode write, but no file system promises that it is durable. |

Three alternating runs of 4 to 5 s gave these write p99s, in ms. The later build also has the datagram reads.

| updates | before | after |
|---|---|---|
| Hot rows | 250; 848; 4,325 | 76; 43; 285 |
| Uniform | 326; 65; 4,129 | 117; 62; 208 |

The spread follows the other load on the machine. The target was met once, without margin.

## Tenfold updates

Tokens were the wrong suspect. At a budget of 40, with more reads offered than served and deltas limited to 1 MiB so that
folds were paid for, the old value took 0.1 ms at p99 and a write 167 ms. Confined to 8 cores, like the VM of the 10 s
figure, the cluster evicted 146 servers and committed 11 writes/s. The cause is an eviction storm under CPU overload:
every view change pauses writes and repeats the pending PREPAREs.

- **Roll-forwards.** Positions 0, 1, 2 and 3 were evicted in turn, because the first member to report a delta had to
  roll it forward. The source is now chosen by a hash, and a holder does not log a delta twice. The next run had no
  retries and a write p99 of 1.4 s, where the previous one exceeded the 12 s timeout. Later runs still had storms.
- **Overload detection** needed 29 members late at once, but servers that compete for CPU time are late in turn. It now
  also counts those that answered late in the last 2 s. Two runs of 5 s had 44 and 54 evictions and no failed call; three
  before had 106 to 112 evictions and 47 to 6,073 failed calls. Write p99 was still 8 to 11 s on the saturated machine.
  The cost: for 2 s after such an episode, a silent server is not evicted.
- **Folds** were about 40% of the logged bytes. Suspending them took batch p99 from 444 to 115 ms and write p99 from
  1,352 to 639 ms (one run each). They now wait in proportion to the sync latency. That absorbs a burst of about 20 s. By
  calculation it saves no bytes in steady state, because checkpoints copy the retained deltas.
- **Checkpoints** of servers that started together would coincide, so the first threshold is random. Not measured by itself.

In steady state, 2,000 updates/s need about 550 MB/s of log and 20,000 in-place writes/s, by calculation, which this disk
cannot do. With the log and delta limits at a quarter of their defaults, so that checkpoints ran, the busy machine gave a
write p99 of 447 ms at 200 updates/s, and collapsed at 2,000.

## Messages

Commit notices already travel in heartbeats, and the frames of one turn share a system call. What remained was the hottest
row, whose batches followed each other at once. Writes that queue behind a batch now wait until 16 ms after its start
(64 holders). For a row with 240 writes/s and 4 ms per batch, that gives by calculation 77 batches/s instead of 180, or
10,000 messages/s instead of 23,000. It was not measured on separate machines.

## The device's share and ours

The runs above were short and on a busy machine. The following are from idle 32-core VMs, with 200,000 rows and
temporary counters in shared memory. Latencies are p50/p99 in ms, at 200 updates/s.

| case | runs |
|---|---|
| Bare bound: `sync_fan_out_benchmark DIRECTORY`, 450 logs, 64 appends of 8 KiB per update, 10 to 15 s | 3.7/15; 3.9/13; 4.1/16 |
| The same, beside a cluster that serves the 150,000 rows/s | 6.2/23 |
| The same on tmpfs, alone | 0.8/1.8 |
| Cluster on tmpfs, 4 s each | 9/24; 8/22; 9/25, and 22/65 on a VM whose host withheld CPU time |
| Cluster on the disk without reads, 10 s | 8/36 |
| Cluster on the disk, eight consecutive periods of 15 s | 21/113; 56/159; 54/177; 43/115; 48/117; 39/101; 31/104; 25/86 |

So the claim that the disk alone forbids the target was wrong. Either half has a p99 of about 23 ms, and every write
above the minimum goes to a device that is nearly saturated. Device traffic in the last row, per update:

| cause | count | KB |
|---|---:|---:|
| Synced log batches | 52 to 60 | 500 to 630 |
| Fold images, included in those | 12 to 32 | 50 to 135 |
| Syncs for progress records alone, included too | 0.1 | 0.4 |
| Zeros | in the batches' writes | 375, falling to 65 |
| `fallocate` and its sync | 0.1 | |
| Slots written in place, before the page cache merges them | 8 to 31 | |
| Checkpoints | 0.04 | 50 |
| Write requests at the device, inode blocks included | 170 to 205 | 1,030 to 1,245 |
| Cache flushes, which the kernel merges | 2 to 3 | |

Progress records were the wrong suspect: a server gets 28 PREPAREs per second, and they carry the records. The bare
program makes about 150 requests per update.

## Unwritten extents

The worst periods had the least traffic, and wrote far fewer zeros than log bytes although the files were still growing.
One large batch, a burst of folds, had allocated up to 8 MiB, and each small batch after it converted an extent. With
its logs allocated instead of zero-filled, the bare program went from 9.6/34, 8.7/105 and 8.4/36 to 15.7/58, 10.0/72 and
12.8/64 (alternating runs of 2 s on the busy machine).

So commit de24ebd chose between zeros and `fallocate` by the mean of about 16 batches. It did not help the cluster, and
was reverted: it saves about 4,000 device requests per second, but writes 40 to 70 MB/s more zeros. Alternating runs on
new clusters, in consecutive periods of 14 s:

| period | by each batch's size (kept) | by the mean size |
|---:|---|---|
| 1 | 17/67; 17/77; 16/69 | 17/84; 21/173; 17/92 |
| 2 | 24/83; 54/145; 29/102 | 17/116; 65/183; 16/63 |
| 3 | | 15/55; 47/189; 16/67 |
| 4 | | 26/73; 24/99; 16/62 |
| 5 | | 17/58; 25/80; 14/54 |

Either way, latency is highest while the two files grow, which takes the first minute or two of writes. Filling them
before the first write would avoid that, at the cost of the footprint below; it was not tried.

## Log footprint

Each of the two files grew to `checkpoint_log_bytes`, 16 MiB, however slowly it filled, and `fallocate` added up to
8 MiB. A checkpoint is now also due after 30 s with 1/16 of the limit, and an allocation is at most 2 MiB. The logs of 480
servers take 8.1 GB after four minutes at 200 updates/s. The old rule gives at least 15 GB at any rate; 19 GB were measured,
after a further 30 s at 2,000 updates/s. The cost is 15 checkpoints per second in the cluster instead of 8, with the same
bytes. Truncating the obsolete file after each checkpoint was not built, since it would make the zero-filling permanent.

## Options that were not kept

One cluster, 55 s after its import, with the variants alternating every 6 s. The columns are the three passes, and the
trend between them coincides with the end of the logs' growth. All but the first also have the paced writeback.

| variant | pass 1 | pass 2 | pass 3 |
|---|---|---|---|
| None | 35/97 | 18/66 | 14/48 |
| Paced writeback: a checkpoint writes 8 slots at a time | 28/86 | 18/53 | 16/51 |
| No input deferral; 16 busy cores instead of 12 | 48/116 | 34/104 | 15/55 |
| Servers under `SCHED_BATCH`; 9 busy cores | 18/70 | 15/57 | 13/43 |
| Each server bound to one core; batch p99 37 ms instead of 23 | 16/87 | 15/113 | 15/74 |
| Folds never wait for congestion (three periods after pass 3) | 18/60 | 14/52 | 13/45 |

Overwriting a checkpoint file instead of replacing it, which avoids a discard, made no difference to the bare program.

## Tenfold updates, sustained

At 2,000 updates/s the bare program has 39/61 ms. The cluster's three consecutive periods of 10 s had a batch p99 of 276,
717 and 1,057 ms and a write p99 of 1.9, 2.0 and 7.5 s. It logged 250 to 320 MB/s, and checkpoints copied another 100 to
200 MB/s of deltas whose folds were postponed. But on tmpfs the batch p99 was still 406 to 594 ms, with 25 to 29 cores
busy: 80,000 to 96,000 PREPAREs per second cost about 130 µs each, in a flat profile of wake-ups and TCP. So both the CPU
and the disk of one machine are saturated. Three later runs of 8 s, with the scheduler of commit 752becf and the log growth
of de24ebd, had a batch p99 of 451, 138 and 67 ms and a write p99 of 2.2, 1.1 and 0.4 s. No call failed in any of these.

Merging cannot remove that. At Zipf 1.1 most updates go to rows with no other write in flight, and a write latency of
0.3 to 1.7 s merged only 37 to 45% of the PREPAREs. These variants ran for 4 s at a time, with each server bound to a core:

| variant | batch p99, ms | write p99, s |
|---|---|---|
| None | 94; 158 | 0.9; 1.7 |
| A row's next batch waits twice the excess latency of the last, up to 0.5 s: 12% fewer PREPAREs | 85; 111 | 1.1; 1.7 |
| Folds never wait for congestion: 25 MB/s of checkpoints instead of 83 | 122; 100 | 2.3; 4.0 |

## Paused holders

`benchmarks/stalled_holders.py --seconds 6` at version 0.5.0, with 225 servers on disk and no lookups. Each of the alternating periods has about 230 puts to one row,
and includes the pause and the eviction timeout.

| paused holders of 64 | p50, ms | p99, ms |
|---:|---|---|
| 0 | 5.7; 5.8; 5.8 | 14.6; 9.5; 7.9 |
| 12 | 4.8; 5.2; 5.3 | 10.6; 8.1; 7.4 |

An earlier trial of 3 s on a busy machine had p99s of 8.9 and 24.3 ms.

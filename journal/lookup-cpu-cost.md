# The CPU cost of a lookup

## Problem

Without a read budget, CPU time limits lookups. The targets were 80% of plain sockets on 64-row batches, more than
plain sockets on large lookups, and against Redis twice the rows per CPU-second on 4,096 ids and parity on 64. The
tag `baseline` took 80 µs per row on 64-row batches, where Redis took 55 and `socket_roofline` 41.

All figures are from otherwise idle 32-core AMD EPYC VMs, on loopback: 480 servers, the default code, no worker cache,
no deduplication, 50,000 rows, uniform ids, and one lookup in flight per worker, after a warm-up of 1 s. Batches of 64
use 300 workers, and 4,096 ids use 32. CPU time is that of clients and all nodes, with the check of every row.

## Each change by itself

One run of 1.2 or 1.5 s per cell, in µs per 4 KiB row. Identical runs differed by 1% on 64 ids and 15% on 4,096, and
the variants were not repeated, so only large differences mean anything.

| First VM, before the symbol cache | 64 ids | 4,096 ids | Kept |
|---|---|---|---|
| No change | 80.1 | 17.5 | |
| Reno instead of BBR; the rows below include it | 86.7 | 17.6 | no |
| All nodes in the workers' session | 62.3 | 16.7 | for servers |
| All nodes in one other session | 77.8 | 15.3 | no |
| Servers under `SCHED_BATCH` | 66.2 | 17.2 | yes |

| Second VM, with the symbol cache and servers in the workers' session | 64 ids | 4,096 ids | Kept |
|---|---|---|---|
| No change, first and last run | 61.4, 61.9 | 17.4, 15.1 | |
| `sendmsg` from the symbol cache | 55.5 | 12.4 | yes |
| LTO, `-fno-plt` and no PIE | 52.8 | 14.4 | with PIE |
| Servers under `SCHED_BATCH` | 55.9 | 14.8 | yes |
| ... and clients too | 56.4 | 13.7 | no |
| ... or servers also at nice 10 | 62.1 | 14.6 | no |
| Servers call `sched_yield` after input | 58.7 | 14.4 | no |
| ... and clients too | 54.5 | 14.1 | no |
| ... or servers in a session other than the workers' | 59.4 | 14.2 | |
| Servers sleep 1 ms after input | 60.1 | 15.0 | no |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 55.5 | 15.1 | no |

**Sessions.** `cluster up` called `setsid` for each node. With autogroup scheduling, each server was then a scheduling
group with the weight of all 300 workers together, while Redis and the roofline ran in one group. Servers now stay in
the launcher's session, in their own process groups and with SIGHUP ignored. Coordinators and etcd keep their own
sessions, so that the servers cannot starve them. This concerns local clusters only. The price is that a busy process
in another session now competes with all servers as one.

**`SCHED_BATCH`** keeps a woken server from preempting the client that has 63 more requests to send. It applies only
without a read budget, because rounds must be punctual. Redis gets the same policy. A library should not change the
policy of its thread, and it gained nothing on small batches.

**Sending from the cache** skips the copy into the output queue, the queue's chunk and the flush timer. The kernel
copies during the call, so the cache may change afterwards. `vmsplice` would save that copy too, but eviction could
then change pages in flight; it was not built. If more input waits on the connection, replies are queued as before,
so that they merge.

**LTO** applies to the executable only; the objects are fat, so tests link without it. PIE stays, because a network
server should keep address randomization. The three options were not measured separately.

## Wrong guesses

- BBR's pacing timers were the first suspect. Reno was no faster.
- Yielding, sleeping and `nice` were to let a server answer several requests per wake-up. But a server gets only about
  1,100 requests per second, so useful merging needs delays of several milliseconds. Yielding on both sides was no
  clear gain over `SCHED_BATCH`, and with it gave 55.1.
- The gains do not multiply: together they reach 51 µs, where their product predicts 43.
- Huge pages for the heap looked like 10%. On top of the other changes, three runs gave 51.6, 49.1 and 49.5 against
  50.6, 51.8 and 51.2, and a server of a small cluster got no huge page at all.
- About 5 of 32 cores stay idle on 64-row batches, which suggested that the two leaders are the limit. Two I/O threads
  per coordinator gave 500, 514 and 489 thousand rows/s against 486, 523 and 509. The cause is still unknown.

## Result

Three alternating runs of 3 s, 4 KiB rows:

| | `baseline` | commit f42b8d6 | plain sockets |
|---|---|---|---|
| 64 ids, thousand rows/s | 350, 374, 378 | 486, 523, 509 | 738, 835, 781 |
| 64 ids, µs per row | 82.1, 77.4, 76.1 | 54.5, 50.3, 52.3 | |
| 4,096 ids, thousand rows/s | 1,596, 1,664, 1,669 | 2,374, 2,579, 2,594 | |
| 4,096 ids, µs per row | 17.7, 17.1, 17.1 | 12.5, 11.6, 11.7 | |

The difference includes the symbol cache. Against Redis, at commit b5f14d5, in three alternating runs of 1.5 s:

| µs per row | batchstore | Redis | Rows per CPU-second, relative to Redis |
|---|---|---|---|
| 4,096 ids, 4 KiB | 11.6, 11.4, 12.5 | 14.9, 14.7, 14.1 | 1.28, 1.29, 1.13 |
| 4,096 ids, 512 B | 6.3, 6.2, 6.2 | 7.2, 7.0, 7.0 | 1.15, 1.14, 1.12 |
| 64 ids, 4 KiB | 50.6, 51.8, 51.2 | 49.5, 49.2, 47.2 | 0.98, 0.95, 0.92 |
| 64 ids, 512 B | 47.1, 47.7, 47.0 | 42.8, 42.6, 42.2 | 0.91, 0.89, 0.90 |

Large lookups reach three times the rate of plain sockets. The other targets are missed: 64-row batches reach 63% to
66% of plain sockets. Twice Redis would be 7.3 µs per 4 KiB row. But 4,096 ids are only 9 rows per server, so at 41 µs
per request and reply the messages alone cost 4.5 µs per row, and Redis's minimal client alone takes 5.6.

With eight batches in flight per worker the rate falls to 408 to 475 thousand rows/s, and 6% to 11% of the reads are
hedged. The likely cause is that queueing exceeds the longest hedge delay. Not tried: `io_uring` for a client's sends,
receiving into the caller's buffer, static linking, function ordering, and an executable without libcurl.

# Large writes

## Problem

A put of 4,096 rows of 512 B on 49 servers ran at 5,000 to 7,000 rows/s, and cost 850 to 1,250 µs of CPU per row. The client had 512 rows
in flight and refilled them one by one, so every row had its own PREPAREs, commit request and reply. The targets were ten times that rate, and on
`replica3` twice that of Valkey. **Both were missed.**

On 8 cores, 70,000 rows/s leave 114 µs per row, or 7 µs for each of its 16 holders to log, commit, stabilize and fold it.

## Steps

`benchmarks/bulk_writes.py` on 8 cores of two idle VMs, in thousand rows/s. Version 0.3.0 had a table of 30,000 rows, to shorten its
filling, and the others 100,000.

| step | VM, runs | `simplex7,simplex7` put; add | µs per row put | `replica3` put |
|---|---|---|---:|---:|
| Version 0.3.0 | B, 3 | 4.5 to 7.4; 5.6 to 8.6 | 846 to 1,246 | 23 to 33 |
| Quorum commits and batches (94c356b) | A, 1 | 27; 24 | 282 | |
| Also a hashed ledger, a ring for request ids, and sorted folds (cca324d) | A, 1 | 40; 36 | 192 | 106 |
| The same on tmpfs | A, 1 | 36; 37 | 217 | |
| Also prefetches, and other changes to the server | B, 3 | 25 to 34; 25 to 35 | 203 to 279 | 71 to 98 |

The runs on B alternated, and their medians differ by 4.8 times for put and 3.8 for add. The three changes of the third row were not measured
separately. `replica3` on 6 and 3 servers gave 111 and 72.

- **Batches.** A call's rows go out together, and windows refill by halves. A primary holds loaded rows until its other loads have
  ended, so one request costs one PREPARE per holder.
- **The ledger** then led the profile: 10% in B-tree searches and 13% in the allocator, since 49 processes keep no ledger in the CPU's caches.
- **Folds** took only deltas that had been stable for a second, so each merged about one. That retention also limited a server to
  32 MiB of deltas per second. Under load it is now 100 ms.

## Not kept

| option | put; add | why not |
|---|---|---|
| mimalloc 2.0, preloaded | 31; 33, against 40; 36 | Slower. |
| The same with huge pages | 43; 44 | One run, and its cost in memory with 480 servers per machine is unknown. |
| glibc with `hugetlb=1` and a `top_pad` of 16 MiB | 43; 40 | Likewise. |
| Prefetching a batch's ledger entries | Last row above | No gain was shown, although the VMs differ. It is the commit "Prefetch the ledger entries of a batch". |

## What remains

12 µs per row and holder, in a flat profile: 37% kernel, 35% batchstore and 24% libc. The allocator has 15%, copies 7%, and buffered
writes of single slots much of the kernel's share. The next step would be a ledger that keeps a PREPARE's frame as one allocation, and folds that
rewrite whole buckets.

## Valkey

A plain `WAITAOF 1 2 0` took 1,008 ms per call, or 4,100 rows/s, apparently because a replica answers before its sync and next reports
a second later. The benchmark repeats `WAITAOF` with a timeout of 1 ms, which gives 103,000 to 122,000 rows/s at 12 µs per row.

## Fairness

A primary's read of an old value went before every lookup, and a server holds 512 idle rounds, so a large put took all tokens: a lookup
waited 680 rounds. The two now alternate, and the simulated lookup takes 13. The larger window would have put a small write behind hundreds
of loads, so requests are served round-robin, and only half a heartbeat's rounds of loads wait at the gate.

## The scale model

Single updates share nothing, so batches do not help them. One run each of 15 s on VM B, with 480 servers, 50,000 rows and 150,000 rows/s offered:

| updates | batch p99 | write p50; p99 | target for the write p99 |
|---|---:|---|---:|
| 200/s, on disk, while the logs still grew | 17 ms | 22; 75 ms | 40 ms |
| 2,000/s, on tmpfs | 9.0 s | 1.1; 8.2 s | 0.25 s |

The second run was not sustained, and served 108,000 rows/s. No call failed, and no row was wrong or stale.

**That is a regression.** Alternating runs of 8 s at 2,000 updates/s on tmpfs, on a third VM:

| build | batch p99, ms | write p99, ms | hedged reads |
|---|---|---|---|
| Version 0.3.0 | 557; 71 | 2,089; 127 | 1,350; 944 |
| c553890 | not finished in 42 s; 4,981 | not finished; 5,374 | 100,504 |
| c553890 with `limits.hot_copy_bytes=0` | 212 | 481 | 32,069 |

The cause was not found. The one run without hot copies points to them for most of it, and hedged reads add load to saturated CPUs.

## Checkpoints and lookups of tables

A put of a 512 B row with 16 holders passes 34 KB to write calls, against 9 KB of deltas. Four clusters on separate cores of one VM together reached only 49,000 rows/s, so
this disk is a limit too, a little above the CPUs. Alternating runs on 8 cores, without LTO:

| change | put, rows/s | bytes written per row | verdict |
|---|---|---|---|
| None, 8 s | 34,700; 34,400 | 34,200; 34,600 | |
| A checkpoint's retained deltas count twice toward the next one's threshold | 38,800; 36,100 | 30,000; 30,300 | Kept for those beyond the first MiB, since a scenario with tiny logs took too few checkpoints. That form was not timed. The logs can be twice as large. |

These ran side by side, where the disk hid any gain. Their µs per row put and added were:

| change | put | add | verdict |
|---|---:|---:|---|
| None | 306 | 355 | |
| A hash index in `TableDirectory`, and `BucketMap` remembers its last summary | 316 | 312 | Kept for [the DLRM step](pytorch-training.md#leads-that-are-too-small), where the two lookups had 2.4% of the servers' samples. |
| Also glibc's huge pages | 301 | 326 | No gain shown |
| Also a `tcache_count` of 2,000 instead | 307 | 345 | No gain shown |

The guess that 50,000 rows/s would need folds that log no image was wrong for the faster VM below.

## Huge pages, sweeps and flat write batches

50,000 rows/s on 8 cores leave 10 µs per row and holder, and a closed loop keeps 10 to 20% of the cores idle. A call still passes 110 MB to write calls, which is 1.3 GB/s
at that rate, and this disk has taken 1.7. So the disk's limit is about 60,000 rows/s. The profile was flat, and most of its largest functions waited for memory.

Single runs of 4 to 5 s of puts on `simplex7,simplex7`, without LTO, with the nodes' CPU time per call of 4,096 rows. Each row includes those above it.

| change | rows/s | user + system, ms | page faults | write calls |
|---|---|---|---|---|
| None | 35,500 | 480 + 276 | 4,200 | 10,300 |
| `LoggedBatch` instead of two allocations and two map entries per slot; slots and index entries in one pass | 35,700; 36,800 | 448 + 266; 456 + 272 | 3,800; 3,300 | 9,400; 8,900 |
| A heap that is not trimmed | 37,900 | 445 + 251 | 2,600 | 9,000 |
| Huge pages for it: 63 MB resident per server instead of 54 | 38,200 | 408 + 277 | 1,600 | 8,900 |
| Prefetches for all commits of a heartbeat, not the first 1,024; request ids linked in groups | 43,600 | 377 + 235 | 1,400 | 5,600 |
| Checkpoints encode the write history in parts, into one buffer | 49,100 | 371 + 191 | 400 | 1,400 |

The last two rows overstate their changes. The rate was bistable: from about 45,000 rows/s the retained deltas reach half their limit, all stripes are then folded in one
sorted sweep, and neighboring slots share writes. So a loaded server now starts a sweep only twice per `delta_retention`. On 6 cores that gave 36,700 rows/s instead
of 33,200, and 1,600 write calls instead of 9,900. It can help only where a sweep covers much of a table, as with these 100,000 rows.

Flushing 4 MiB of slots instead of 1 saved the same calls, but gave 32,900, and was not kept. A separate prefetch pass for the hash map's slots, where half of
`prefetch_rows` waited, was measured only with the rest.

Three alternating runs of `benchmarks/bulk_writes.py` for 2.5 to 4 s on 8 cores of an idle VM, with LTO, in thousand rows/s. The first run of ab9bf50 had a fresh VM's memory.

| | ab9bf50 | with these changes | µs per row put: before; after |
|---|---|---|---|
| `simplex7,simplex7` put | 18.9; 51.3; 47.1 | 53.6; 50.1; 55.9 | 147 to 204; 124 to 138 |
| `simplex7,simplex7` add | 22.8; 48.5; 43.5 | 54.2; 49.7; 56.5 | |
| `replica3` put | 126; 119; 113 | 133; 119; 129 | 56 to 58; 48 to 52 |
| `replica3` add | 116; 121; 116 | 137; 119; 132 | |
| Valkey put | | 102; 112; 103 | 12 to 13 |
| Lookup p99 of a cold start at 290,000 rows/s, ms | 140; 54; 41 | 41; 49; 41 | |

One figure got worse: the slowest `replica3` put took 87 to 128 ms instead of 54 to 60. The adds that follow did not show it, so the first touch of huge pages is suspected.

On a slower VM, without LTO, alternately for 1.5 to 3 s. Version 0.3.0 had a table of 20,000 rows.

| put, thousand rows/s | rival | with these changes |
|---|---|---|
| `simplex7,simplex7` | 0.3.0: 6.5; 5.7; 5.4 | 44.9; 44.2; 45.5 |
| `replica3` | 0.4.0: 66; 56; 63. Valkey: 77; 82; 73 | 86; 73; 79 |

So the code reaches 50,000 rows/s on the faster VM, but is 7.9 times 0.3.0 on one machine, not ten. `replica3` has not regressed, and is 1.0 to 1.25 times Valkey.
Twice Valkey leaves 39 µs per row on 8 fully busy cores. On 49 servers a call causes 2,200 context switches, and the kernel has 45% of the CPU time.

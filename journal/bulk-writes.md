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

50,000 rows/s would need folds that log no image, which changes the store's format.

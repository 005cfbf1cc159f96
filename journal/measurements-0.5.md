# Measurements of 0.5.0

The manual mixed several commits, so [its figures](../docs/performance.md) were measured again at 2239bff. This file has the notes on those runs, and the figures that they replaced.

## The runs of 2239bff

In the scale model the host withheld 11, 202 and 113 s of CPU time from the three passes of 0.5.0, and 122, 3 and 191 s from those of 0.4.0. Each cell lists the passes of 0.5.0 in that order.

| case | completed, thousand rows/s | p99, ms | worst p99 of 100 ms in the first 2 s |
|---|---|---|---|
| 290,000 | 290; 290; 290 | 68; 60; 53 | 141; 171; 102 |
| 600,000 | 307; 294; 284 | timeout | timeout |
| 800,000, empty caches | 831; 701; 806 | 770; 3,899; 410 | 1,360; 3,408; 590 |
| 1.1 M, warm caches of 24 MiB | 1,091; 1,081; 1,002 | 184; 324; 1,171 | |
| 1.2 M, warm caches of 64 MiB | 1,197; 1,187; 1,197 | 79; 131; 80 | |
| 150,000 on 8 cores | 120; 153; 79 | 3,097; 2,769; timeout | |
| 210,000 on 8 cores | 125; 115; 97 | timeout | |

The cases with caches are worse than [at 402856d](#the-scale-model-at-402856d), even in the undisturbed pass, and a row on a tmpfs takes 61 to 64 µs instead of 53 to 55.
0.4.0 was slower on this VM too: 143 to 157 µs per row instead of 134 to 138. The two commits of 0.5.0 did not run on one VM, so a regression between them is not excluded.

The runs on 8 cores were `TMPDIR=/dev/shm taskset -c 0-7 benchmarks/scale_model.py reference busy --seconds 8`, with `START_DELAY_SECONDS` at 8. No search measured their capacity;
the CPU time per row on 32 cores suggests 125,000 to 131,000 rows/s.

The fault cases ran only twice. In their `overload` case, at three times the tokens and a timeout of 2 s, 39,120 and 34,007 lookups and 10 and 0 writes failed, and no server was evicted.

The raw records of the `tokens` suite were not kept, so its table is written by hand, and the records and the plot of 0.4.0 were deleted. At Zipf 1.1 the default code passed at an offered 27,946 rows/s
with a p99 of 680 ms, for a goodput of 24,371, and `replica3` at 29,194 with 1,032 ms, for 23,924. Goodput counts the time until the last lookup ends, so a few lookups
probably ended 1.5 to 2.2 s after the load. That is inferred from one search each, and the cause is not known.

## Cold starts against 0.3.0

Three runs of 2239bff alternated with 336c6ad on an idle VM. Both replayed one trace of 12 s in the scale model, on disk, from new clients. The host withheld 80 s of CPU time from the first pass of 0.5.0, which included other benchmarks.

| offered rows/s | version | completed, thousands | p50, ms | p99 of each run, ms | write p99, ms | failed lookups |
|---|---|---:|---:|---:|---:|---:|
| 150,000 | 0.5.0 | 149 | 23 to 24 | 36; 36; 38 | 55 to 218 | 0 |
| | 0.3.0 | 149 | 19 | 25; 24; 25 | 132 to 210 | 0 |
| 210,000 | 0.5.0 | 209 | 24 to 25 | 37; 38; 39 | 75 to 276 | 0 |
| | 0.3.0 | 209 | 37 to 40 | 134; 81; 75 | 381 to 518 | 0 |
| 290,000 | 0.5.0 | 287 to 288 | 29 to 35 | 557; 45; 59 | 176 to 1,065 | 0 |
| | 0.3.0 | 213 | 1,974 to 2,023 | timeout | 422 to 631 | 2,350 to 2,472 |
| 330,000, caches of 8 MiB | 0.5.0 | 328 | 25 to 30 | 62; 42; 47 | 124 to 253 | 0 |
| | 0.3.0 | 328 | 21 to 23 | 227; 285; 393 | 473 to 930 | 0 |

## Did 0.5.0 regress when bound by tokens?

[A run on a saturated machine](benchmark-matrix.md#version-050-on-a-saturated-machine) suggested it. So b00b29d and 0.4.0 alternated three times on an idle VM, at a budget of 40,
for 8 s at each of the five published goodputs of 0.4.0.

| workload | p99 of 0.5.0, ms | p99 of 0.4.0, ms |
|---|---:|---:|
| Uniform | 383 to 473 | 440 to 627 |
| Zipf 1.1 | 367 to 578 | 537 to 733 |
| Zipf 1.1, batch 8 | 112 to 161 | 120 to 162 |
| Zipf 1.3, batch 1 | 46 to 195 | 126 to 330 |
| Zipf 1.1, updates | 303 to 393 | 264 to 451 |

No lookup took more than 0.8 s, so this check shows no regression at those loads.

## The scale model at 402856d

Each cell is the range of three runs, in which commit 402856d alternated with release 0.4.0. The data is on disk unless stated, and eight workers share a cache.
A cold case's completed rows/s leave out its first 2 s, but its latencies do not. Calls time out after 5 s. No row was wrong or stale.

| offered rows/s | version | completed, thousands | p50, ms | p99, ms | write p99, ms | failed calls |
|---|---|---:|---:|---:|---:|---:|
| 150,000 | 0.5.0 | 151 | 23 to 24 | 37 to 39 | 90 to 420 | 0 |
| | 0.4.0 | 150 | 6 | 41 to 123 | 223 to 360 | 0 |
| 290,000, 90% of the token roofline | 0.5.0 | 290 | 29 to 31 | 47 to 52 | 146 to 203 | 0 |
| | 0.4.0 | 65 to 217 | over 2,700 | over 4,600 | over 1,700 | 221 to 26,573 |
| 600,000 | 0.5.0 | 297 to 322 | 3,441 to 4,080 | timeout | 473 to 1,376 | 12,437 to 17,525 |
| | 0.4.0 | 249 to 296 | over 4,500 | timeout | 1,106 to 1,753 | 22,173 to 30,818 |
| 150,000 and 2,000 updates/s, on a tmpfs | 0.5.0 | 151 | 24 to 25 | 38 to 39 | 34 | 0 |
| | 0.4.0 | 83 to 168 | 754 to 2,900 | over 1,700 | over 1,600 | 0 to 1,582 |
| 800,000, empty caches of 24 MiB | 0.5.0 | 805 to 811 | 31 to 33 | 420 to 545 | 606 to 1,368 | 0 |
| | 0.4.0 | 602 to 797 | 1,171 to 2,572 | 2,540 to 4,030 | 1,294 to 1,368 | 0 to 2 |
| 1.1 M, warm caches of 24 MiB | 0.5.0 | 1,094 to 1,095 | 42 | 78 to 95 | 287 to 332 | 0 |
| | 0.4.0 | 869 to 895 | 1,163 to 1,507 | 2,966 to 3,326 | 1,057 to 1,450 | 0 |
| 1.2 M, warm caches of 64 MiB | 0.5.0 | 1,197 to 1,198 | 32 | 52 to 54 | 151 to 251 | 0 |
| | 0.4.0 | 1,076 to 1,112 | 332 to 664 | 1,106 to 1,720 | 1,073 to 1,147 | 0 |

- 0.5.0 evicted no server, and 0.4.0 evicted 56 to 100 per pass on disk.
- At light load 0.4.0 has the better median. That of 0.5.0 includes the wait for a gateway's tick and a server's [polling tick](../docs/formats/wire.md#datagrams).
- Empty caches miss the bound at 800,000, since their misses then need nearly all tokens.
- In two of the three runs at 1.2 M, the retained deltas were still growing, so those do not count as [sustained](../docs/bench.md#goodput). Servers retain more, up to a limit, while syncs are slow.
- A VM whose host withholds CPU time, or is slow to provide new memory, has collapsed at 290,000 and at 2,000 updates/s.

| CPU time of all processes | 0.5.0 | 0.4.0 |
|---|---:|---:|
| Per row at 150,000 rows/s, updates included, µs | 81 to 97 | 134 to 138 |
| The same on a tmpfs | 53 to 55 | 115 to 127 |
| Per update without lookups, at 200 per second, ms | 33 to 41 | 45 to 55 |
| Per further update from 200 to 2,000 per second, on a tmpfs, ms | 4.1 to 5.0 | overloaded |
| Per idle server, ms/s | 0.65 to 0.75 | 2.4 to 2.7 |

## Bound by tokens at 373ceac, version 0.4.0

| Goodput, rows/s | simplex15,simplex15 | replica3 | replica3+nocopies | replica14+nocopies |
| --- | ---: | ---: | ---: | ---: |
| Zipf 0 | 16,800 | 18,900 | 19,000 | 19,000 |
| Zipf 1.1 | 25,600 | 26,100 | 5,230 | 24,500 |
| Zipf 1.1, batch 8 | 20,400 | 20,600 | 1,380 | 6,450 |
| Zipf 1.3, batch 1 | 18,800 | 17,900 | 457 | 2,150 |
| Zipf 1.1, updates | 25,300 | 25,300 | 5,290 | 24,400 |

| Goodput / token roofline | simplex15,simplex15 | replica3 | replica3+nocopies | replica14+nocopies |
| --- | ---: | ---: | ---: | ---: |
| Zipf 0 | 0.876 | 0.985 | 0.992 | 0.99 |
| Zipf 1.1 | 0.972 | 0.992 | 0.199 | 0.93 |
| Zipf 1.1, batch 8 | 0.978 | 0.991 | 0.067 | 0.31 |
| Zipf 1.3, batch 1 | 0.98 | 0.932 | 0.024 | 0.112 |
| Zipf 1.1, updates | 0.962 | 0.962 | 0.201 | 0.928 |

## Large writes of 0.4.0

| system | put, rows/s | add, rows/s | CPU per row put, µs |
|---|---:|---:|---:|
| `simplex7,simplex7`, 16 holders | 33,800 (25,000 to 34,300) | 31,500 (25,100 to 35,400) | 214 |
| `replica3` | 97,900 (70,900 to 98,200) | 91,400 (71,000 to 93,200) | 69 |
| `valkey` 9.1, two replicas, `appendfsync always` and `WAITAOF`; on another such VM | 106,000 (103,000 to 122,000) | | 12 |

## Bound by CPU at 402856d

| ids | encrypted | million rows/s | Valkey | CPU µs per row | Valkey | rows per CPU-second, against Valkey |
|---:|---|---:|---:|---:|---:|---:|
| 64 | no | 0.63 to 0.65 | 0.61 to 0.65 | 43.9 to 44.1 | 47.7 to 51.1 | 1.09 to 1.16 |
| 64 | yes | 0.47 to 0.57 | 0.40 to 0.42 | 50.7 to 56.0 | 75.5 to 78.9 | 1.35 to 1.52 |
| 4,096 | no | 2.45 to 2.58 | 1.98 to 2.09 | 10.6 to 11.2 | 14.9 to 15.8 | 1.37 to 1.42 |
| 4,096 | yes | 1.82 to 1.88 | 1.18 to 1.21 | 14.7 to 15.2 | 26.2 to 26.7 | 1.72 to 1.80 |

## The caches against 402856d

Three alternating runs of `warm_small_caches` on one VM show no regression: a p99 of 999, 692 and 180 ms at 402856d, and 208, 113 and 705 ms at 010f040. Neither commit sustained the load there,
so the earlier 78 to 95 ms depended on the VM.

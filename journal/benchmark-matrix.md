# Measuring the matrix in 45 minutes

One layout with one cache setting took about 20 minutes per repeat, so the 18 passes of the `tokens` suite would take
6 hours on one machine. All runs below are on a 32-core VM at 40 symbols/s.

## Shorter searches

`bench` estimates the first rate from a closed loop of 0.5 s. With 64 workers on 1,920 servers that was under half of
the result, and the searches took 8 and 10 trials. From the stored rate, most searches without the cache take 4 trials,
at the same precision. The cost: repeats try the same offered rates, which may narrow their range. A search from a
stored rate that is too low still takes 8 to 15 trials, as several did with the cache on.

The earlier trials also filled the caches: 300 workers share 19,000 tokens/s, so 32 MiB take about 130 s. With fewer
trials, the first skewed workload of a set of workers therefore warms up for 80 s instead of 20. Workloads that start
their own workers (512 B rows, servers down) are still measured before the cache is full.

A smaller table was rejected, because it changes the share of repeated ids and the hit rate.

## Concurrent clusters

| attempt | busy cores | result |
|---|---|---|
| Six clusters on one disk, one run of 5 minutes | 23 to 28 | Unusable. Write p99 of 2 to 17 s, batch 1 at 5,675 rows/s instead of 6,120, and a table creation on 1,920 servers timed out. |
| Four clusters, one on the disk and three on a tmpfs | 17 to 26 | Without the cache, goodputs are within 1% of those of a cluster alone (batch 1, servers down, 1,920 servers). Kept. |

The expectation was that disk space would be the limit; it was not (51 of 78 GB). The probable cause of the first result is the
writeback of 42 GB of imports, which was not isolated. The concurrent clusters still disturb write latency: alone, the
default code had a write p99 of 16 ms at 17,800 rows/s, and 64 ms at 16,800 rows/s with tenfold hot updates (one run of 8 s each, 1026307).

Since concurrency needs this much care, `report.py` has no option for it. Each cluster ran its own selection with its own
results directory, and the merged records keep only the fields that the tables and checks use.

The first repeat ran on one VM and the other two on a second. The first ran out of time for four cells with the cache on:
the default code's tenfold updates, burst and lock step, and `replica3` with 65,536 ids at Zipf 1.1. Their repeat 0 is a
second run on a later repeat's workers, which for the last of them meant a warmer cache (122,000 rows/s against 106,000).
In the last repeat, `replica3` with the cache gave no result for 65,536 ids within 872 s of its selection's start, although
the repeat before had finished in 822 s. Whether earlier searches took longer or that run stalled was not recorded.
One run of those workloads alone, on a fresh cluster, completed normally with 22,500 and 105,000 rows/s.

## 1,920 servers with peer links opened in advance

The cluster starts in 27 s and has 524,000 TCP sockets once the links are open, 757,000 with 64 workers. It takes 16.5 GB
of process memory and 4 GB of kernel memory. The servers use 7.8 cores while they open the links, and 1.5 when idle
afterwards. No server was evicted.

## The remaining replica cells

The 40 cells from version 0.1.0 and the four empty ones ran at 6066b38, on four tmpfs clusters at once, in under an hour. Simulator
seeds and builds used the idle CPU time at the lowest priority. Without the cache, every goodput is within 3% of the earlier one.
With the cache and batches of 1, the three runs of a cell span a factor of 2.5, and the highest came last, on a quieter machine.

## Results of 0.3.0

These had no hot copies, and consecutive hot ids. Only the paragraph on 2,000 updates/s is from a later commit, c553890.

A tenth of the reference load on one idle 32-core AMD EPYC VM with one disk: 500 symbols/s per server, so a bound of
100 ms, Zipf 1.1, 200 updates/s on the same hot rows, and no cache. Median and range of three runs, none with a wrong or
stale row or a failed batch.

    batchstore cluster up --dir D --servers 480 --read-budget 500 --code CODE
    batchstore bench --cluster D/cluster.toml --rows 200000 --workers 300 --zipf 1.1 --update-rate 200 --cache-bytes 0 \
        --seconds 2 --warmup 2 --find-goodput --precision 0.04

| layout | goodput, rows/s | write p99 at the goodput, ms |
|---|---:|---:|
| `simplex15,simplex15` | 224,000 (223,000 to 227,000) | 109 (71 to 130) |
| `replica3` | 95,500 (94,900 to 95,700) | 15 (12 to 16) |
| `replica14`, version 0.2.0 | 292,000 (285,000 to 322,000) | 101 (52 to 109) |

At the model's load of 150,000 rows/s for 10 s, the default code has a batch p50 of 19 ms, a p99 of 27 ms (25 to 30) and a write
p99 of 84 ms (65 to 112). Each write waits for the slowest of 64 syncs, and all servers share the disk and the cores. The
syncs alone have a p99 of 13 to 16 ms (`sync_fan_out_benchmark DIRECTORY`), and the cluster on a tmpfs 22 to 25 ms. Writes are
slowest in the first two minutes, while the log files grow.

2,000 updates/s saturate both the disk and the CPUs of one machine. No call fails, but even on a tmpfs the batch p99 is 5 to 9 s
and the write p99 5 to 8 s (two runs with 50,000 rows; a third did not finish in 42 s). One run with `limits.hot_copy_bytes=0` gave 0.2 and 0.5 s.

These runs use a budget of 40 symbols/s, so that tokens are the limit and not the machine. A round is 25 ms and the bound
1.25 s. Multiply rows/s by 125 for a budget of 5,000: 12,000 rows/s here correspond to 1.5 million, and the 16 uniform
updates/s to 2,000. The cache has 32 MiB per worker. Each cell is the median and range of three runs, or two for
`replica3` with the cache on 65,536 ids. No run had a wrong or stale row.

    benchmarks/report.py --suite tokens --suite scaling --read-budget 40 --trial-seconds 10 --warmup-seconds 20 \
        --repeats 3 --rerun

Four clusters ran at a time on a 32-core AMD EPYC VM. One had the disk: the default code with 4 KiB rows, without the cache
or with servers down. The others kept their data on a tmpfs. Cells marked † are from commit
dbecb4a. The others are from 6066b38, and shared the cores with other jobs of the lowest priority. Both have the same read path.

| Goodput, rows/s | simplex15,simplex15 | replica3 | replica14 | simplex15,simplex15, cache | replica3, cache | replica14, cache |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Zipf 0 | 16,900 (16,800 to 16,900)† | 19,100 (19,100 to 19,100) | 19,100 (18,900 to 19,200) | 17,100 (17,100 to 17,200)† | 19,300 (19,200 to 19,300) | 19,300 (19,200 to 19,400) |
| Zipf 0.9 | 15,700 (15,600 to 15,800)† | 8,220 (8,140 to 8,250) | 20,300 (20,200 to 20,300) | 32,700 (32,400 to 33,700)† | 37,700 (37,600 to 37,800)† | 38,300 (37,000 to 38,400)† |
| Zipf 0.99 | 16,300 (16,200 to 16,400)† | 7,700 (7,670 to 7,710) | 22,000 (22,000 to 22,200) | 46,700 (46,200 to 46,900)† | 53,400 (53,400 to 55,300)† | 53,700 (53,500 to 54,500)† |
| Zipf 1.1 | 17,700 (17,600 to 17,900)† | 7,630 (7,620 to 7,660)† | 25,800 (25,700 to 25,800)† | 82,400 (81,500 to 85,700)† | 95,100 (94,800 to 97,400)† | 96,200 (95,100 to 96,800)† |
| Zipf 1.3 | 22,800 (22,700 to 22,800)† | 7,660 (7,640 to 7,670) | 35,600 (35,600 to 35,700) | 341,000 (319,000 to 346,000)† | 350,000 (317,000 to 367,000) | 357,000 (354,000 to 370,000) |
| Zipf 1.1, batch 8 | 10,700 (10,600 to 10,700)† | 1,420 (1,400 to 1,440) | 6,620 (6,610 to 6,740) | 93,300 (90,800 to 94,800)† | 99,200 (99,200 to 103,000) | 101,000 (99,900 to 105,000) |
| Zipf 1.3, batch 1 | 6,120 (6,110 to 6,180)† | 464 (459 to 469) | 2,170 (2,140 to 2,190) | 233,000 (225,000 to 327,000)† | 293,000 (159,000 to 381,000) | 159,000 (156,000 to 398,000) |
| Zipf 1.1, moving hot set | 18,700 (18,600 to 18,800)† | 19,400 (18,600 to 20,200) | 25,700 (25,700 to 25,800) | 21,300 (20,900 to 21,500)† | 25,500 (25,400 to 26,300) | 28,600 (28,300 to 29,000) |
| Zipf 1.1, 10x updates on hot rows | 17,900 (17,800 to 17,900)† | 7,630 (7,630 to 7,650) | 25,800 (25,800 to 25,800) | 25,300 (23,700 to 25,800)† | 7,780 (7,780 to 7,850) | 40,800 (39,800 to 40,800) |
| Zipf 1.1, 5% of servers down | 15,400 (15,300 to 15,600)† | 0 (0 to 0) | 23,200 (23,000 to 23,200) | 61,100 (60,700 to 61,700)† | 0 (0 to 0) | 85,600 (84,900 to 86,900) |
| Zipf 1.1, 512 B rows | 18,000 (17,900 to 18,000)† | 7,610 (7,600 to 7,680) | 25,600 (25,600 to 25,700) | 86,100 (77,300 to 87,600)† | 91,900 (91,600 to 96,900) | 97,200 (92,000 to 111,000) |

- **Without the cache**, the code has 1.9 to 3 times the goodput of `replica3` on steady skew, and 7 to 13 times on
  small batches. At equal storage, `replica14` is 1.1 to 1.6 times faster on batches of 64, and slower on small ones.
- **With the cache**, the code reaches 11 times the goodput of `replica3` without one at Zipf 1.1. But the cache helps
  every layout: on a stable hot set that is rarely written, `replica3` with a cache beats the code with one. When the hot
  rows are also the most written, the cache does nothing for `replica3`.
- **Small batches with the cache** are probably limited by CPU. With batches of 1, the runs vary too much to compare the
  layouts.
- **The moving hot set** moves every 20 rounds, too soon for a backlog to build on three replicas.
- **With 5% down**, all in one group, `replica3` has rows with no copy left and writes that wait, so no trial passes.
  This workload and the one with 512 B rows start new workers, whose caches are not yet full.
- **Folds may be deferred.** They use idle rounds until a server's deltas reach half their limit, so a trial of 400 rounds
  at peak load does not pay for all of them. [Updates](../docs/performance.md#updates) gives the sustained cost.

In a burst, all 300 workers read the same cold row at once. In lock step, they all start their batches together.

| Latency at a quarter of the token rate, ms | simplex15,simplex15 | replica3 | replica14 | simplex15,simplex15, cache | replica3, cache | replica14, cache |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Burst on a cold row | 418 (416 to 418)† | 2,800 (2,770 to 2,850) | 537 (532 to 565) | 406 (395 to 418)† | 2,700 (2,470 to 2,880) | 545 (541 to 565) |
| Lock step, slowest batch | 1,140 (1,140 to 1,150)† | 2,520 (2,520 to 2,520) | 761 (745 to 762) | 393 (368 to 393)† | 242 (242 to 244) | 217 (209 to 219) |

Large lookups take longer than the bound, so they run in a closed loop: 32 workers with 4,096 ids, or 4 with 65,536.
Repeated ids are read once, so rows/s can exceed the token rate. The default code's reads use 93 to 99% of its members'
18,000 tokens/s, and those of the replica layouts 97 to 100% of their 19,200.

| Rows/s under the read budget | simplex15,simplex15 | replica3 | replica14 | simplex15,simplex15, cache | replica3, cache | replica14, cache |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 4,096 ids, Zipf 0 | 17,100 (17,100 to 17,200)† | 19,300 (19,300 to 19,300)† | 19,300 (19,300 to 19,300)† | 17,700 (17,700 to 17,700)† | 19,800 (19,800 to 19,800)† | 19,800 (19,800 to 19,900)† |
| 4,096 ids, Zipf 1.1 | 42,800 (42,700 to 42,800)† | 48,900 (48,800 to 49,000)† | 49,000 (48,900 to 49,100)† | 81,600 (81,400 to 82,000)† | 93,300 (93,300 to 93,500)† | 93,300 (93,200 to 93,400)† |
| 65,536 ids, Zipf 0 | 19,200 (19,000 to 19,200)† | 22,000 (22,000 to 22,000)† | 22,000 (22,000 to 22,000)† | 19,900 (19,800 to 20,000)† | 22,500 (22,400 to 22,500)† | 22,600 (22,600 to 22,600)† |
| 65,536 ids, Zipf 1.1 | 77,200 (75,800 to 77,300)† | 87,600 (87,600 to 87,800)† | 87,900 (87,900 to 88,200)† | 91,400 (90,400 to 91,900)† | 114,000 (106,000 to 122,000)† | 105,000 (104,000 to 106,000)† |

Write latency in the runs above is measured at the goodput, where tokens are exhausted. These figures are for the default
code without the cache, with its 480 servers on one disk and three other clusters on the same cores. A trial has about 160
writes at the reference rate, so its p99 is that of the slowest two, and varies widely.

| workload | write p99, ms |
|---|---:|
| Zipf 0 | 50 (25 to 84) |
| Zipf 0.9 | 168 (141 to 172) |
| Zipf 0.99 | 86 (77 to 118) |
| Zipf 1.1 | 156 (117 to 1,080) |
| Zipf 1.3 | 25 (19 to 97) |
| Zipf 1.1, 10x updates on hot rows | 643 (291 to 1,000) |
| Zipf 1.1, 5% of servers down | 561 (291 to 614) |

Without other clusters, the customer's load of 12,000 rows/s at Zipf 1.1, with 16 updates/s on the hot rows, has a write p99 of
21 ms (14 to 25; three runs of 15 s). One run with tenfold updates, at 16,800 rows/s, gave 64 ms.

## Version 0.5.0 on a saturated machine

The `tokens` suite ran once at 1f80270, while simulator seeds at the lowest priority and, at first, three other clusters kept every core busy. So these figures are not in the manual.

| workload | default code: goodput, share of the roofline | `replica3` |
|---|---|---|
| Zipf 0 | 15,000, 78% | 19,100, 100% |
| Zipf 1.1 | 25,700, 98% | 25,900, 99% |
| Zipf 1.1, batch 8 | 18,900, 91% | 16,800, 81% |
| Zipf 1.3, batch 1 | 17,400, 91% | 17,200, 90% |
| Zipf 1.1, updates | 23,400, 89% | 25,700, 98% |
| p99 of a burst on a cold row, ms | 94 | 510 |

In the first minutes, at a load average of 1,900, five uniform trials had a p99 of over 30 s. Later trials passed at offered rates up to 35% above their goodput, which counts the time until the last
lookup ends. So a few lookups were seconds late. [On an idle machine](measurements-0.5.md#did-050-regress-when-bound-by-tokens), no lookup took more than 0.8 s at the goodputs of 0.4.0, so the delays are attributed to the saturated machine.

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

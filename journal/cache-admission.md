# A bulk lookup stores a row at its second miss

## Problem

The default cache slowed a large lookup that it could not help. Each miss probed three tables, claimed the row, hashed and copied it, and evicted another row that nobody had read.

## Options

| option | verdict |
|---|---|
| Bypass the cache while the hit rate is low, and sample some rows | A sample of the ids fits in the cache, so it reports hits that the whole table would not have. Not built |
| Store a row only if it has a ghost | Trainers of one host that read the same ids would always read them twice. Under uniform traffic on four times the cache, a quarter of the rows would still be stored |
| **... a young ghost, and every row while most are requested again** | Chosen. One shared word of credit decides between the two modes |

A miss now costs one prefetched bucket of the index. While the cache has unused memory, every row is stored as before, so the first 256 MiB still pay for their page faults. Small lookups are unchanged.

**Wrong guess:** that a new ghost may replace a random one. With rows of 256 B, a cyclic working set then had 28% hits after ten passes, because too few ghosts survived to earn credit. It replaces the oldest.

## Results

One client, 7 servers and lookups of 4,096 ids, on 4 cores of a loaded machine. Cells are µs of the client per row in three alternating runs. The cache has 16 MB, and under 3% hits.

| uniform ids | no cache | before | now |
|---|---|---|---|
| 512 B | 0.63, 0.53, 0.46 | 1.47, 1.12, 1.21 | 0.82, 0.52, 0.61 |
| 4 KiB | 1.32, 1.32, 1.49 | 2.31, 2.46, 2.41 | 1.37, 1.40, 1.45 |

The price is in tokens per row. A million rows of 512 B and a cache of 32 MB, one run each:

| ids | tokens before | now | µs before | now |
|---|---:|---:|---:|---:|
| Zipf 0.6 | 0.770 | 0.773 | 1.50 | 0.75 |
| Zipf 0.9 | 0.376 | 0.378 | 1.26 | 0.70 |
| ... four clients of one cache | 0.363 | 0.366 | 1.15 | 0.76 |
| ... a new hot set every 0.5 s | 0.475 | 0.494 | 1.03 | 0.75 |
| Zipf 1.1 | 0.126 | 0.131 | 0.62 | 0.58 |

## What is left

**At 512 B, a hit costs the client more than a read.** With 256 MiB and 20% hits, it took 0.82 to 1.01 µs per row, against 0.51 to 0.71 without a cache. The rate was 1 to 10% lower, for a fifth fewer tokens.
The time is in the first access to the bucket and the entry, although both are prefetched. Half of it is TLB misses: with 39% hits, a private cache on huge pages took 0.71 to 0.75 µs, the shared one 0.87 to 0.94,
and none 0.52 to 0.65. Linux gives shared memory no huge pages by default. `MADV_COLLAPSE` on a full cache is untried.

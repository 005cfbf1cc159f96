# The load generator's own cost per row

## Problem

On one machine, `bench` shares its cores with the cluster. In a profile of 4 workers with lookups of 4,096 ids of 2 KiB, checking row content took 13% of
the workers' CPU time, drawing ids about 4%, the verifier's tables about 4%, and page faults, mostly of row buffers, about 9%.

## Measurement

A scratch program ran the workload and the verifier alone: 10 million rows, 100,000 earlier updates, and 20 forked workers with 18 lookups each, so that
each pays for its own page faults. Rows were written with non-temporal stores, as the client does. Nanoseconds of CPU time per row, at -O2, in three alternating runs on a shared machine:

| version | Zipf | ids | minimum versions | check | total |
|---|---|---|---|---|---|
| before | 0 | 40 to 48 | 80 to 141 | 325 to 460 | 445 to 649 |
| after | 0 | 42 to 46 | 45 to 64 | 187 to 206 | 274 to 316 |
| before | 1.1 | 99 to 112 | 105 to 153 | 457 to 672 | 661 to 937 |
| after | 1.1 | 82 to 90 | 37 to 51 | 196 to 224 | 315 to 365 |
| after, without the key filter | 0 | | 246 to 323 | | |
| after, without the recorded hash | 1.1 | | | 277 to 346 | |

The check now reads 2 KiB from memory in about 190 ns, or 11 GB/s on one core. Every byte of every output row is still compared.

## Changes

- The content check uses the widest vectors, and prefetches 4 KiB ahead.
- A 512 KiB filter answers "never updated" without touching the table of newest versions.
- That table remembers a hash of the last recorded version and tag, so most reads skip the 200 MB table of all versions.
- Both tables fill from a small prefix. The filter alone did not help (147 ns against 111 at Zipf 0): the cost was each process's first touch of
  scattered pages, not cache misses.
- Ranks are drawn in one loop and permuted in a second.
- An open loop draws the next ids after it has started a call. Before, that added about 0.4 ms to each lookup's latency.
- Lookups keep their own buffers, which ask for huge pages, and the first is allocated before the clock starts. These two were not timed separately.

## What failed

The first prefix scheme probed linearly from one hash in every prefix. A full prefix is then one long cluster, and 11% of a million rows went
untracked. A new test found it. Each group of four probes now has its own hash.

Starting 400 workers against 7 servers took 8 ms of CPU time each: 52% in the kernel, 32% in the cryptographic libraries, and under 3% in
batchstore's code. It precedes the clock, and was left alone.

# What broke at full size

Four faults appeared only at 480 servers, and three only on separate machines. All figures are Zipf 1.1 with
batches of 64 and 300 workers. The commit that first worked from start to finish is tagged `baseline` (470d720).

## A hot server never caught up

On one machine at 150,000 rows/s, 200 updates/s raised the p99 from about 45 ms (at 190,000 rows/s without updates)
to 134-182 ms. The first guess was the shared disk, which wrote 300 MB/s.

The cause was in the round gate. The primary of a hot row is that row's busiest server. It read the old value with a
token and a *past* idle round, which keeps P3, but its calendar had no idle rounds left to earn the token back. So it
fell behind its grants by one round per write, and the scheduler could not see that. Any pause longer than the
bucket's 16 rounds had the same lasting effect.

Now a server reports its lag, the leader reserves that many rounds, and the server leaves them unused. The primary
also keeps its last 64 written rows. The two changes were not measured apart. With them and the CPU savings of
`lookup-cpu-cost.md`, three alternating runs gave a p99 of 36, 29 and 30 ms, against 143, 153 and 137 for `baseline`. The
write p99 did not clearly change: 87 to 89 ms against 85 to 157.

## Two wake-ups per read

A server wakes when a grant arrives, and again when its round starts. If a queued read is due within one round, it
now sleeps until then and reads its sockets afterwards; new grants are for later rounds anyway. On an idle 32-core
machine at 190,000 rows/s, three alternating runs:

| | CPU busy, % | context switches/s | p99, ms |
|---|---|---|---|
| before | 53, 50, 53 | 366k, 374k, 370k | 49, 44, 56 |
| after | 46, 46, 47 | 338k, 340k, 328k | 41, 35, 39 |

The first comparison ran beside compilers and showed nothing.

## Separate machines

240 two-core VMs held the servers, 150 the workers, and four eight-core VMs the coordinators and etcd. Their network is
a user-space tunnel. A rehearsal with plain sockets showed about 27,000 replies/s per VM whether it had two cores or
eight, which is why the VMs are small and many. TCP's congestion control (BBR, Reno, CUBIC) made no clear difference.

Each cell is one run of 6 s: rows/s completed, then p50 / p99 in ms. Rows/s includes the time to drain the backlog.

| offered | first run | + merged plan requests, 4x timeouts | + slow members avoided, default timeouts |
|---|---|---|---|
| 0.5 M | 0.49 M, 54 / 210 | 0.45 M, 303 / 782 | 0.49 M, 30 / 66 |
| 1.5 M | 1.20 M, 778 / 2,114 | 1.27 M, 725 / 1,352 | 1.43 M, 171 / 524 |
| 1.5 M, 2,000 updates/s | 1.03 M, 1,442 / 3,195 | 1.20 M, 1,319 / 1,958 | 1.25 M, 827 / 1,458 |
| 3 M, cache, 2,000 updates/s on hot rows | **0.08 M**, timeouts | 2.68 M, 350 / 897 | 2.29 M, 819 / 3,604 |

**The leader collapsed with the cache on.** Every plan request names its cache cursor, and every reply lists the
changes since. Once replies were late, each client had many requests in flight with the same old cursor, so replies
grew with the latency and made it worse. A client now holds new requests while one is late and sends them in one
packet, and the leader sends the list once for requests that arrive together.

**A wrong guess: heartbeats.** The leader's tunnel was at 85 to 90% of a core, and heartbeats were a quarter of its
packets, so the second run made all timeouts four times longer. Light load got five times slower. That pointed at
the real cause, because the longest hedge delay is half the eviction timeout.

**A few slow machines delayed every batch.** Round trips were 3 to 8 ms to most VMs, but 13 to 40 ms to two or three,
and more under load. A batch of 64 touches any given VM with probability 0.2. Hedging did not help, because its delay
adapts to the batch latency that those servers inflate. The leader already has each server's heartbeat round trip,
so it now plans around those above 1.5 times the median plus 25 rounds, up to f per group. At 0.5 M rows/s, hedges
fell from 16,830 to 81 and the p99 from 210 to 66 ms.

Changing the timeouts also showed that the leader computed its lease from its own `lease_duration`, which is unsafe
while cluster files differ. The servers now state their promise in each reply.

**What remains.** The tunnel of a leader's VM adds 5 to 15 ms already at a third of the load, and 1.5 M rows/s with
updates is past what this network carries. We did not isolate whether the leaders' or the servers' tunnels saturate
first. Under that overload, hedges add about 8% more reads, and with the cache on the hit rate fell from 41% to 30%
between the last two runs, which we have not explained. Writes wait for the slowest of 64 holders, so avoiding slow
members does not help them.

**Four versions looked stale.** The check across machines compares wall clocks, and was given a clock error of 50 ms.
In one run, four versions exceeded it, by at most 7 ms. We had not measured the clocks. One constant offset per
machine, of at most 57 ms, explains every observation of that run (the difference constraints have no negative
cycle), and the same machines lead the list in every run, with offsets that grow over time. The check within each
machine, which needs no clock, found nothing. A later run should record the offsets.

## Separate machines again, with datagrams

The same VMs' sizes, with UDP reads, parallel import and the new admission control, at commit 35ef491.

**The leaders' tunnels were not the limit.** A rehearsal at a tenth of the size read a 100-row table from the caches, so
that only plan requests crossed the network. At 0.5, 1.4 and 2.8 M rows/s the p99 was 21, 25 and 40 ms. So a leader carries
the load, but a single round trip here already exceeds the bound at the 99th percentile.

At full size, 1.5 M rows/s without updates improved from 171 / 524 ms to 71 / 338. With the cache and hot updates, 3 M
improved from 819 / 3,604 to 100 / 1,057, and a second run gave 103 / 1,163; the median machine's p99 was 332 and 369 ms.
At 1.5 M with updates, the write p99 fell from 1,286 to 363 ms, but reads still queued for over a second.

**Clocks.** Each machine now measured its offset after each run, from the fastest of 15 UDP exchanges. Offsets ran from -28
to +52 ms and grew by about 2 ms a minute on the worst VM, which fits the earlier inference. With them subtracted, none of
the 132,000 versions observed in ten runs with updates was stale.

### Late reads

In the first runs, the leaders answered BUSY 21,000 times and 37 servers 163,000 times, because 4,096 reads were queued.
Those servers were among the busiest, so their heartbeats had evidently not marked them as slow. Clients hedged only 44
reads, since the hedge delay follows the mean latency. We guessed that the leader just needed to know.

| 1.5 M rows/s, 2,000 updates/s | tokens per row | p50 / p99, ms | timeouts |
|---|---|---|---|
| heartbeats only | 0.96 | 1,090 / 1,589 | 0 |
| the mean lateness of reads counts as slowness (commit 8eba7f1) | 1.05 | 586 / 2,933 | 1,480 |
| ... and servers under `SCHED_FIFO`, after 24 were replaced | 1.02 | 194 / 1,655 | 16 |

Latency rose throughout both new runs. The queue only moved to one leader, which then answered BUSY 630,000 times in
three runs: about 20 servers per group counted as slow, and reading around them takes tokens that were not there. So the
change was reverted. Real-time priority removes the waits inside a VM but not those for the host's CPU, and it delays the
tunnel. Our explanation, not isolated by an experiment, is that a server loses its tokens whenever it is descheduled for
longer than the burst of 3.2 ms. A larger burst would test that, but P3 caps it at 16. Also untried: raising a late
server's price instead of excluding it. [server-stalls.md](server-stalls.md) later isolated the cause.

## Ports

On these VMs the ephemeral range is 16384 to 32767. `cluster up` assumed that it starts at 32768, and its own status
queries took the ports of servers that had not started yet.

## The token matrix did not fit the disks

A repeat of the matrix at commit 4aa9de2, on 8-core VMs with 24 GB free, gave the replica layouts their earlier goodput
without a cache, within 4% (7,640 and 7,660 for `replica3` at Zipf 1.1, and 25,800 for `replica14`). All five runs of the
default code filled the disk, and their servers stopped: a server's two logs had grown to 32 MB, beside 26 MB of symbols.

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

### The runs of commit 35ef491

480 servers on 240 two-core VMs, 300 workers on 150 more, and the coordinators on four eight-core VMs, with the commands
for [several machines](../docs/bench.md#several-machines). The budget is 5,000 symbols/s, the skew Zipf 1.1, and 2,000 updates/s
go to the same hot rows. The tables have 4 million rows, which fit in memory, and 36 million, which do not. Together they
are 2.4 TB of symbols, under half of the disks, and 150 machines imported the larger at 240,000 rows/s.

The VMs share their hosts' CPUs, and their network is a user-space tunnel. A bare UDP round trip takes 3 to 5 ms at the
lowest load below and 11 to 14 ms at 1.5 million rows/s (medians), and over 50 ms between some VMs. Each row is one run of 5 to 15 s
with a timeout of 5 s, at commit 35ef491. The runs marked * had [one change](#late-reads) that was not kept.

| offered rows/s | case | latency trend | p50, ms | p99, ms | write p99, ms | busy cores: servers, workers |
|---:|---|---|---:|---:|---:|---:|
| 0.3 M | | steady | 27 | 58 | 101 | 170, 80 |
| 1.0 M* | 36 million rows | steady | 64 | 161 | 184 | not measured, 148 |
| 1.25 M* | after spares replaced 24 servers | steady | 87 | 243 | 233 | 253, 166 |
| 1.5 M | no updates | steady | 71 | 338 | | 231, 182 |
| 1.5 M | | rises for 9 s | 1,090 | 1,589 | 363 | 272, 178 |
| 1.5 M* | 24 servers killed | rises | 877 | 2,687 | 1,556 | not measured, 184 |
| 3.0 M | cache on | steady on most workers | 100 | 1,057 | 459 | 257, 194 |

**None of these runs meets the latency bound** of 10 ms plus two round trips. The hosts withheld 14% of the servers' CPU time,
and a server that is not scheduled for 16 rounds, or 3.2 ms, loses tokens. A third of the busy cores run the tunnel.

That commit's leader did not yet [allow for servers that fall behind](../docs/scheduler.md#servers-that-fall-behind). A simulation of
these conditions reproduces the rising latency without that feature, and is steady with it, also with 24 servers killed.

When the 24 servers were killed, 241 of 281,774 lookups timed out; no other call in the table failed. No worker saw a wrong
or stale row, and the check of freshness between machines passed with clock offsets measured to within 6 ms.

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

## Separate machines with hot copies, hedging and encryption

The targets at 1.5 M rows/s were a p99 of at most 1.5 times the network's floor, and half that of 0.3.0 (336c6ad). **Both were
missed.** Latencies below are p50 / p99 in ms, one per run. No run had a wrong or stale row, and no call failed unless stated.

The floor (`network_floor`) uses UDP and asks one leader, so it is lower than a lookup can be: a lookup asks both leaders, over TCP.
The cluster has fewer and larger VMs than before: 120 with four servers and 100 with three workers. At a tenth of that size
the floor gave 9 / 22, 11 / 28 and 17 / 43 at the equivalents of 1.5, 2.4 and 4 M rows/s, so their tunnels suffice.

### Rehearsals missed the main fault

They ran 480 servers on 12 VMs and 30 workers, at 150,000 rows/s and 200 updates/s. Every VM had its full load **except the leaders'**.

| code | runs |
|---|---|
| 0d9c710, before hedging; both leaders on one VM | 27 / 65. At 240,000 rows/s 36 / 95, and at 15,000 without updates 12 / 36 (floor 7 / 34). All rows cached: 8 / 20 |
| ... 30 s with 12 servers killed, 12 pausing and a leader killed | 26 / 610. Reads stopped for 650 ms; the cause was not isolated |
| 0.3.0 on those VMs | 24 / 561, from its first 4 s. At 15,000 rows/s 10 / 49 |
| With hedging, on other VMs (floor 12 / 43) | 14 / 43, 16 / 51, 16 / 45, 22 / 58 |
| ... and four term probes per round trip | 20 / 51, 18 / 45, 26 / 67: no gain |
| ... and a leader killed in 6 s, twice with the servers' faults | 23 / 193, 22 / 260, 30 / 307. The slowest lookups took 284, 361 and 477 ms |

### The leaders' machines saturated

At full size, d5abd8d gave 258 / 741, and 322 / 1,745 with 17 timeouts. On the same VMs 0.3.0 gave 59 / 210 and the floor 25 / 91.
At 2.4 M it completed 1.35 M rows/s, a quarter of the lookups timed out, and a healthy leader was replaced.
Each leader's main thread was always runnable, its tunnel used 70 to 90% of a core, and the TCP round trip to its clients was 45 to 100 ms,
against 10 ms on a standby. Four changes followed (c5a4578):

1. After a late plan, a client keeps one packet of plan requests in flight.
2. The leader sends four term probes per round trip, instead of up to 2,000 a second.
3. A row whose versions last under 8 round trips gets copies only on its holders. The hottest row changed every 4 ms, so its other
   copies were outdated before they were loaded.
4. Copies are trimmed every 16 round trips. They had been trimmed every 13 ms, less than one round trip, so each gap between bursts discarded them.

They were measured apart only in `server_stalls --clients 300 --seconds 1 --warmup 1`, whose leader never saturates. There, change 1
raises the p99 from 35 to 38 ms. At 1.5 and 2.4 M rows/s, change 3 cuts the loads from 2,350 and 6,900 to 2,000 and 4,350, and
change 4 to 1,850 and 3,700. On VMs, all four cut them from 10,000 to 1,000 a second. On a second set of VMs, in runs of 6 to 15 s:

| code | 1.5 M rows/s | leaders' round trips | 2.4 M rows/s |
|---|---|---|---|
| floor | 25 / 92 | | |
| 0.3.0 | 57 / 143 | 18, 18 | |
| d5abd8d | 301 / 1,475 | 79, 94 | |
| c5a4578 | 131 / 256, 143 / 344 | 52 to 59 | 338 / 1,819, 51 timeouts |
| + no early plans when busy (0bf70a8) | 149 / 721 | 23, 25 | 1,352 / 5,014, 7,644 timeouts |
| + instead, confirmations leave with the next plan, and fewer pins (fcbcf0b) | 150 / 313; 133 / 240 while profiled | 30, 53 | 557 / 3,981, 2,351 timeouts |
| ... with hot copies off | 109 / 227 | 23, 32 | |
| ... with heartbeats every 85 ms | 123 / 250 | 28, 42 | |

Both further commits were reverted. Without early plans the round trip halves, but requests are planned in 160 bursts a second,
and BUSY replies rose from 5,000 to 23,000.

**Two wrong guesses.** The first was the leader's CPU. A profile of fcbcf0b shows its main thread 72% busy, with no function of ours above 7%.
The second was its packet count: 0.3.0 moves as many, about 25,000 a second each way. That is simply what a tunnel carries. Clients
merge requests as the round trip grows, so the round trip grows until the packets fit. That explains why half the load still takes 85 ms.

**What remains,** as an explanation that no experiment has isolated. Plans with copy grants are larger, hedges add 15 to 20% more plan
requests, and each early plan has a confirmation, so the round trip settles at about 40 ms instead of 20. A lookup also waits for it more
often: for the previous plan, for its own, and for the witnesses, whose probes share the congested link. That is about 2.5 round trips.
Untried: smaller copy grants, hedges that need no plan, and more groups for the same servers.

### The published runs

All on that second set of VMs, with c5a4578, in this order within each pass.

| offered rows/s | 0.3.0 | floor | c5a4578 |
|---|---|---|---|
| 1.5 M, pass 1 | 76 / 268 | 30 / 182 | 114 / 252 |
| 1.5 M, pass 2 | 79 / 246 | 24 / 120 | 101 / 252 |
| 1.5 M, pass 3 | 64 / 211 | 26 / 101 | 113 / 221 |

The single runs are all in [docs/performance.md](../docs/performance.md#on-separate-machines).

**Healthy nodes were removed.** In these passes c5a4578 evicted 2, 4 and 0 servers as "cut off from a peer", and 0.3.0 evicted 6, 0 and 1 for
any cause. The four were on two VMs and back in sync after 2 s. At 6 M rows/s a standby replaced a running leader, and opened its term in
44 ms. Imports evicted nobody, against 28 and 49 servers for 0.3.0.

**Five minutes of faults** failed no call, but the p99 of 569 ms is 2.3 times that without faults, against a target of 2. The killed and paused servers
barely show: the median machine's slowest lookup per 10 s stayed between 285 and 421 ms, except around the leader's death (1.4 s). Its successor
opened 75 ms after it began to lead, with 212 undecided rows. No lookup completed for about 0.7 s, and the backlog took 6 s to drain.

**2.4 M rows/s was not steady in every run.** The published one failed no call, but 51 lookups timed out in the trial above.

### An MTU of 1,500

48 servers of `simplex15` on 24 two-core VMs and 30 workers on 15, at 150,000 rows/s with 200 updates/s. This was not repeated with c5a4578.

| d5abd8d | 0.3.0 | floor |
|---|---|---|
| 17 / 41, 16 / 37, 14 / 40 | 13 / 33, 14 / 45, 13 / 45 | 9 / 21, 10 / 24, 9 / 26 |

71 to 76% of the reads used datagrams, against none in 0.3.0. With caches, 600,000 rows/s gave 16 / 54, and 3 s with the servers' memory reduced gave 14 / 32.
A rehearsal just after hedging was added gave 19 / 48 (floor 9 / 23), and 18 / 43 at 400,000 rows/s with caches. At 75,000 rows/s it gave 13 / 27,
`replica3` 10 / 21, 0.3.0 11 / 36 and the floor 8 / 32.

## Gateways on 232 and 500 VMs

The runs of 17fad2f are in [docs/performance.md](../docs/performance.md#on-separate-machines). Notes on them:

- The hosts withheld 7 to 13% of the median server VM's CPU time, and up to 60% of some. The slow worker VMs change between runs, so leaving out 12 did not remove them.
  The calibration that chose them ran the bare pattern on all 112 while 0.4.0 started, and took 65 / 4,265 ms.
- The first three bare runs also overlapped a cluster's start, and the fourth followed a run with updates. I do not know why the fourth was slow.
- At 2.6 and 9 M rows/s one worker VM missed the start time, so 99% of the load was offered.
- The clocks differed by up to 100 ms before they were set. That fits the versions that an earlier run saw 58 ms out of order.
- On 1,920 servers, the first run's p99 is from its first 1.5 s. In the later two, the median worker VM had a p99 of 107 and 101 ms, like that on 480 servers.

An earlier set of VMs, at bffcc56 with no VM left out, had 14 to 17% withheld. One run each, from a cold start:

| offered rows/s | p50 / p99, ms | median worker VM's p99 | failed calls |
|---|---|---:|---:|
| 1.5 M, the bare pattern | 83 / 1,388 | | 968 |
| 1.5 M | 70 / 4,653 | 151 | 1,777 |
| 1.5 M with faults | 62 / timeout | 420 | 16,509 |
| 2.6 M | 113 / timeout | 225 | 17,821 |
| 9 M with empty caches | 367 / timeout | 1,159 | 62,055 |

The leader's thread was 64%, 74% and 75% busy at 1.5, 2.6 and 9 M rows/s, so most of its cost is fixed. Each group wrote up to 12 views per second, for servers that lagged.

I first blamed the client's window for the failures, since it takes a pause of its own host for queueing. But the worst VMs got under 45% of their CPU time, and their tunnel's
thread needs about 45% of a core, so they were probably at their capacity. The bare pattern failed on one of them too. No experiment has separated the two causes.

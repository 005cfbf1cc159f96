# Where the time goes, at 2fe76ac7

The [same question](where-the-time-goes.md) after [runs, lanes and shared plans](runs.md) and witnesses. The manual has the [warm figures and their method](../docs/performance.md#against-the-token-roofline).
The first two sections are from one idle 32-core machine.

## Each change by itself

Three alternating runs of `benchmarks/lookup_targets.py` per pair of commits, with new clients. Rates are M rows/s, and latencies p50 / p99 in ms.

| change | case | before | after |
|---|---|---|---|
| Runs, lanes, one plan per lookup: 0c3975b to 19e598dc | `slice-closed` | 1.46 to 1.71 | 4.55 to 4.65 |
| | `large-100k` | 0.80 to 1.33 | 3.32 to 3.40 |
| | `large-5k` | 0.82 to 0.94 | 2.05 to 2.06 |
| | `slice-15M` | 0.28 to 0.37 | 1.53 to 1.77 |
| | the small lookups of `slice-mixed` | 18 to 25 / 38 to 53 | 7.5 to 8.1 / 15 to 20 |
| | the small lookups of `large-5k-mixed`, p50 | 47 to 84 | **174 to 209**, and 65 to 107 at ed89eb10 |
| Witnesses, among other commits: 19e598dc to ed89eb10 | `small-lone`, p50 | 5.6 to 5.7, asking a majority of the servers | 1.5 to 1.7 |
| `bench` fails a lookup that has less than a fifth of its timeout left: ed89eb10 to 869d5b83 | `slice-15M` | 2.25 to 2.54 | 3.37 to 3.55 |

The last row is a change of the load generator, not of the product. It used to start lookups that had waited in its own queue for nearly their whole timeout.
The figures of 0c3975b use the old generator, so part of the gain under overload belongs to it. Its clock also no longer includes drawing the ids and the page faults of its buffers.

## What is left

CPU time is in µs per row for servers + coordinators, gateways and witnesses + clients, with warm clients.

| case | measured | limit or target | CPU time, 0c3975b | CPU time now | what stands in the way |
|---|---|---|---|---|---|
| `slice-closed` | 4.90 to 4.94 M | 5.05 M tokens | 9.5 + 0.5 + 6.7 | 2.4 + 0.14 + 2.6 | Tokens |
| `slice-15M` | 4.46 to 4.48 M, which is 88 to 89% | 90% | 32 + 3.0 + 37 | 2.4 + 0.15 + 3.6 | 28 cores are busy, and 0.5% of the rows are hedged |
| `slice-3M`, new clients | p99 of 844 to 1,098 ms at 19e598dc; warm, 20 to 22 | 50 ms | | | 19,600 handshakes. On 7 cores, 400 new clients complete nearly nothing |
| `large-100k` | 3.66 to 3.80 M | 48 M tokens | 9.9 + 1.0 + 5.5 | 3.3 + 0.4 + 3.5 | CPU time: 27 cores |
| `large-5k` | 2.10 to 2.14 M, which is 85 to 87% | 90% of 2.47 M | 15 + 1.5 + 8.4 | 8.2 + 0.6 + 4.2 | Idle spares cap it at 94%, and 27 cores are busy |
| small lookups of `slice-5k-mixed` | p99 of 3.5 to 3.9 ms | 10 ms | | | Met. Here tokens are the only limit |
| small lookups of `slice-mixed` | p99 of 11.5 to 11.9 ms | 10 ms | | | 26 cores are busy. Lanes order tokens, not CPU time |
| small lookups of `large-5k-mixed` | **p50 of 61 to 96 ms; 39 to 43 at 0c3975b** | 10 ms | | | The large lookups now use all cores, and the small ones' client thread waits for CPU time |
| `small-lone` | 1.5 to 1.6 ms | 1.4 ms | 137 + 59 + 21 | 56 + 16 + 17 | About 50 `sendmsg` calls and the gateway's hop; 1.29 ms without gateways |
| `small-450k` | p99 of 24 to 34 ms | 10 ms | 33 + 6.6 + 22 | 32 + 6.4 + 21 | One datagram per row each way: 27 cores |
| `get_many` on 1,000 tables | 4.7 to 5.5 times one table | 2 times | | | 6 to 7.5 µs of client CPU time per table, not yet split between Python and C++ |

The CPU times are medians of three runs. Small lookups gained nothing in CPU time, because a server gets about one row of each.

## Questions for separate machines

One machine runs out of CPU time at a third of the reference load, so it cannot answer these:

1. Do 480 servers still serve 1.5 M rows/s and 2,000 updates/s with runs, lanes and witnesses, which have never run on separate machines? Which phase takes a lookup's time, beside the network's floor?
2. How many packets does a leader send, at the full load and at a tenth? The target at light load is under 9,000 per second.
3. What saturates first with more load, more updates, more clients, and lookups of 4,096 ids at a budget of 100,000?

The smallest cluster is that of [the earlier run](where-the-time-goes.md#questions-for-separate-machines): its server VMs were only a quarter idle, and their tunnels half full.

## The main job at full size, at 4f8fc4f2

The earlier run's layout and load, on other VMs: 700 cores for 10 minutes. No run returned a wrong or stale row, and the machines agreed on the versions of the 64 hottest rows.
The hosts withheld 7 to 9% of the median server VM's time, and over 60% of the worst one's, so no comparison with 0c3975b is controlled. Cells have three runs, in ms.
In the third, one worker VM missed the start.

| | p50 | p99 | limit |
|---|---|---|---|
| Lookup | 59, 103, 68 | 2,605, 2,654, 330; on the median worker VM 194, 422, 207 | About 10: three least round trips of 2 ms, and 2 rounds |
| - client's queue | 6, 11, 7 | **2,523, 2,556, 210** | 0 |
| - plan | 13, 20, 15 | 118, 134, 80 | 4 |
| - confirmation | 0 | 0, 40, 15 | 0 |
| - reads | **31, 55, 40** | 116, 182, 149 | 2 |
| - decoding | 0.1 at most | 0.5 at most | |
| A read inside a server | under 0.01 | under 8, 16, 16 | 0.2 |
| Write | 53, 71, 61 | 1,188, 1,947, 2,195 | About 10 |
| Failed calls of about 203,000 | | 893, 1,034, 0 | 0 |

| worker VMs that had finished their 8 s of load | half | 90% | the last |
|---|---|---|---|
| seconds | 8.0, 8.2, 8.0 | 8.2, 9.1, 8.1 | 11.4, 12.2, 8.8 |

| median VM, % of its time | batchstore | tunnel process | disk wait | withheld by the host | idle | packets sent per second |
|---|---|---|---|---|---|---|
| Server | 14 | 14 | 7 to 8 | 7 to 9 | 27 to 30 | 11,600 to 11,800 |
| Worker | 10 to 11 | 13 | 0 | 4 to 6 | 47 to 50 | 11,200 |
| Gateway | 12 to 13 | 15 to 16 | 0 | 20 to 21 | 32 to 36 | 6,800 to 8,200 |
| Leaders | 11 to 14; the thread 59 to 70 of a core | 7 to 9 | 0 to 1 | 1 to 40 | 32 to 66 | 9,500 to 16,400 |

The rest of each row is the kernel's work outside these processes.

**A lookup mostly waits for the slowest of its 50 replies,** which spends its time between the machines, not in a server. **The last ones were on starved machines:** every failed call was on one of
3 or 4 worker VMs whose hosts withheld 43 to 64% of their time. Their lookups waited in the client's own queue.

**The bare UDP pattern is no floor at the full load.** It cannot avoid a starved server, so it took 161 and 373 ms at the median, and 20 and 27% of its lookups timed out. At a tenth of the load it took
27 / 207 ms, and the product 25 / 143.

**A leader's link is no longer full,** but at a tenth of the load it sends 10,000 to 11,100 packets per second, and the target is 9,000. An idle one sends 6,100, for heartbeats. Probes add 3,000, and plans 1,900.

### Beyond it

One run each, or two where two figures stand. Latencies are p50 / p99 in ms. The budget of 100,000 had 8 million rows of 128 B, and Zipf 0.6.

| load | result | what saturated |
|---|---|---|
| 2,400 clients | 91 / 1,155; 331 failed, all on one starved VM | Nothing new |
| 2.5 M rows/s | 506 / timeout; 9% failed | The clients' windows: 344 ms of the median were in their queue, with the median VM 22 to 30% idle |
| 20,000 updates/s | **20% of the writes timed out** | Not isolated. The median write spent over 0.5 s inside its primary, and the leaders made 3,450 commits/s |
| Lock step, 4,096 ids | 305 / 545, where the tokens allow 256 for the last | Tokens, then the slowest server |
| Budget 100,000; 4,096 ids, two per client in flight | **11.9 and 13.5 M rows/s**; 161 to 185 / 410 to 422; no failure | The slowest server, at 83 to 104 ms. Leaders' threads were 75 to 83% busy |
| ... 10 M rows/s offered | 249 / 3,031; 128 failed | The clients' windows, although the closed loop served more |
| ... 32,768 ids, closed loop | **17.2 M rows/s**; 510 / 1,223 | **The leaders' threads,** 90 to 93% busy at 9 M rows/s each. A plan took 205 ms |
| ... 5 M rows/s offered by 4,100 new clients | 86 / 271; no failure | Nothing. One VM missed the start |

A window follows the slowest read of each plan. A lookup of 4,096 ids reads every server, so one starved VM at a time keeps all windows at one lookup: 4,096 rows per 140 ms and client are the 8.9 M rows/s that the leaders planned.
[That rule has changed since](flow-control.md#a-pause-is-not-a-queue).

The slow writes may come from `WritePacer`, which spaces a primary's writes by 64 times the delay of its commits above their minimum: 2 ms too many give 450 primaries the measured 3,450 commits/s.
That is unconfirmed. In `server_stalls`, with round trips of 12 and 20 ms and paused servers, the pacer changes the writes' p99 by under 5%, but that benchmark never pauses the leader.

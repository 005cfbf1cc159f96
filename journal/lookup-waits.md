# The waits and wake-ups of a small lookup

## Problem

[After runs and witnesses](where-the-time-goes-after-runs.md), four targets of small lookups were missed, and a lookup could meet nine timers.
The proposal was that only a round waits for a clock, and that every other stage sends at once unless it has something in flight.

Real processes ran on 4 cores of a 32-core VM whose load average was between 25 and 1,400, at -O2 without LTO. Identical runs differed by 25% in CPU time and
by a factor of 3 in the p99. **Nothing here was measured at full size.** Simulated runs are `simulated_goodput --read-budget 5000 --gateways 8 --count-cpu --workers 40`, one each, in rounds of 0.2 ms.

## Each wait by itself

| wait | without it | decision |
|---|---|---|
| The leader's wait for the next round | Half a round less for a lone client. On real processes that was below the noise | Kept, unless one connection sends all requests |
| Polling ticks | 10 to 30% more CPU time, and under half the median while cores are idle | Only on a busy host |
| The gateway's tick, probe interval, watermark delay and hold | See the next table | Kept |
| The client's reply deferral | 15.3, 17.6 and 15.8 µs per row against 12.0, 15.3 and 13.3; 49 servers, no budget, 120 workers | Kept |
| Polling the deferrable queues | 14.2, 16.0 and 14.6 against 12.0, 15.1 and 14.6, and 379 to 2,476 hedges against 0 to 58 | Kept |

Cells are p50 / p99, the leader's messages + probes per round, and its core. A load of 15% is 450,000 rows/s.

| variant | 15% | 50% | 5%, round trip of 2 ms |
|---|---|---|---|
| All waits | 8.5 / 13.6; 3.0 + 0.7; 39% | 9.5 / 13.4; 4.2 + 0.6; 55% | 41 / 53; 1.11 + 0.36; 22% |
| No tick, one batch in flight | 5.3 / 7.2; 3.8 + 2.1; 56% | 6.6 / 8.6; 7.6 + 2.3; 90% | 44 / 53; 1.09 + 0.36; 21% |
| ... two | 4.6 / 6.2; 4.0 + 2.1; 57% | 6.4 / 9.5; 9.5 + 2.1; 97% | 39 / 48; 1.24 + 0.36; 22% |
| No probe interval | 6.3 / 9.6; 3.2 + 1.9; 51% | 7.2 / 10.2; 4.7 + 2.2; 73% | 41 / 55; 1.12 + 0.36; 22% |
| Watermarks at once | 8.0 / 11.8; 3.2 + 0.7; 39% | 8.8 / 12.2; 4.6 + 0.6; 57% | 39 / 46; 1.27 + 0.36; 22% |
| The gateway holds no plans | 8.5 / 13.5; the gateway's core 9% for 7% | 9.2 / 13.3; 19% for 15% | 41 / 54 |

The variants without a tick sent to all groups whenever each had fewer than one or two unanswered batches. They have no probe interval or watermark delay either, since both follow from the tick.

**The proposal failed.** On a short path the reply comes so soon that little merges, until the leader is the queue: self-clocking holds it near 100% at half of the reference load.
It would take 1.3 ms off the p99 at 450,000 rows/s, for 60% more packets. A leader's packets at light load are a target too, and a lone client meets none of these waits.

For that target, probes are now at least half a round trip apart while one is open. At a load of 5%, without `--count-cpu`:

| round trip | probes per round | p50 |
|---|---|---|
| 0.2 ms | 0.67 to 0.66 | 6.0 to 6.2 |
| 2 ms | 0.66 to 0.36 | 40.0 to 41.6 |
| 6 ms | 0.59 to 0.13 | 114 to 120 |

I had expected the reads to hide that wait completely. `burst1` takes 1.0 rounds, and 6.4 through gateways; at a budget of 5,000, 5.3 and 12.9.

## Where the CPU time goes

With 105 servers, 38 workers and 100,000 rows/s, `network_floor` takes 12 to 15 µs per row, and the product took 30 to 35. So the gap at equal scale is 17 to 20 µs.
The 59 µs of 480 servers had been compared with a prototype at a tenth of that size, where the product took 30.

In one profile of that load, the servers had 60% of the time and the clients 30%. Sending was 26%, receiving 8%, the servers' `epoll_wait` 10% and their heartbeats 5%.
The rest is flat: no function of ours has 2%, and the first access to each structure is its cost. A cluster of 480 servers that gets 10 lookups/s takes 1.3 cores, which is 3 µs per row at 450,000 rows/s.

**The ticks saved almost nothing at the target load.** A server gets 690 datagrams/s there, and ticks of 8 rounds are 625 wake-ups/s. That rate was also the threshold for ticks.
49 servers at that rate per server, with lookups of 16 ids, and ticks forced on or off; one run each:

| ticks | server wake-ups per row | servers + clients' I/O threads, µs per row | p50, ms |
|---|---:|---|---:|
| None | 0.94 | 25.8 + 17.4 | 0.9 |
| 8 rounds | 0.72 | 22.3 + 13.0 | 1.9 |
| 16 rounds | 0.39 | 18.2 + 12.4 | 3.0 |

The period is now 12 rounds, which leaves a quarter of the bucket for a late poll. Ticks begin as soon as 24 clients have sent, instead of after a window with 32.
Alternating runs, with the leader's change but no other:

| load | µs per row before | after | p99 before, ms | after |
|---|---|---|---|---|
| 49 servers, 46,000 rows/s of 16 ids | 51.9, 51.5 | 41.4, 43.8 | 19, 13 | 14, 15 |
| 49 servers, 100,000 rows/s of 64 ids | 24.5, 24.3 | 17.7, 19.7 | 51, 21 | 10, 14 |
| Lookups of 4,096 ids; both clusters at once on the same cores | 3.0, 2.8 | 2.9, 2.9 | | |
| 105 servers, 100,000 rows/s; with others' commits, and 38 clients, which is near the threshold | 32.5, 30.8, 30.1 | 30.0, 28.4, 24.7 | 99, 59, 26 | 27, 23, 33 |

**Which signal means a busy host.** A thread's own wait for a core is cheap to read, but aligned ticks cause that wait, so they would never end. `/proc/uptime` was not enough:
a cluster on 4 saturated cores of a half-idle machine did not poll. `/proc/stat` has each core, and takes 20 µs. It does not show a cgroup's CPU quota.

**Not built:** fewer datagrams. A row has one plain location, so only copies could put a lookup on fewer servers. At Zipf 1.1, about two thirds of a lookup's distinct rows are among the
1,000 hottest (an estimate). If 64 servers had copies of them all, a lookup would need under 20 datagrams instead of 47. Each update of such a row would then reload 64 copies.

## Small lookups beside large ones

480 servers on 4 cores, with 4 large clients and one small one at 12,500 rows/s, reproduce the regression: a p50 of 100 ms, of which 91 are in the client's queue.
The small client's I/O thread ran for 0.67 ms per lookup and waited 4.7 ms for a core, and a lookup arrives every 5.1 ms. It is always runnable, and its fair share beside the servers that
it wakes is less than it needs. Its queue grows until lookups share datagrams, which takes more lookups on 480 servers than on 49. Tokens and plans are not the cause: plan and reads took 8 ms.

| tried | result |
|---|---|
| Servers under `SCHED_BATCH` | 1 or 2 context switches per lookup instead of 11 to 15, and the same wait. **Wrong guess:** that each `sendmsg` loses the core. The reads then wait behind the large clients: 4.4 ms for 2.1, on 225 servers |
| Servers at nice 5 | p50 of 38 ms against 22 |
| Time slices of 0.3 ms for all nodes | At equal CPU use, a p99 of 14.0 ms against 12.9, and 12% fewer large lookups |
| Ticks | On 49 servers, 372 µs per small lookup instead of 431, since it wakes nobody. On 225 servers and 4 cores the ticks themselves overload the cores |

With the lower threshold, the 36 clients of `large-5k-mixed` should now get ticks. I could not show that this cures it.

## Many tables

`get_many` of 1,000 ids on 49 servers; one run, in ms.

| | call | calling thread | I/O thread |
|---|---:|---:|---:|
| 1 table | 1.6 to 1.9 | 0.1 | 1.0 |
| 1,000 tables, the same ids each time; before | 6.8 | 3.4 | 2.0 |
| ... without a named tuple and repeated type tests per table | 5.4 | 2.6 | 1.8 |
| ... new ids, before and after | 11.2, 10.4 | 3.2, 2.5 | 2.0, 1.9 |

With new ids, the benchmark reads among a million rows instead of a thousand, so the servers miss their caches. That is 5 ms on 4 cores.
Twice one table allows 1.6 µs per table. The I/O thread takes 0.8, and the leader and servers about 0.5. NumPy's two arrays per table would exceed the rest, so I built no second path in C++.
The target needs an interface with one array of ids and one of rows.

Each heartbeat made the scrubber visit every table twice, which was 14% of all samples with 1,000 tables. Once per second, it is 1%. `CatchUp::begin_scan` still does so, for 2%.

## The demonstration took two rounds

Its 40 workers ask for one row early in a round. At 96442837 they shared one round, in two runs; at 5d6dfd4a they take two, in three runs, and three replicas take 12.
The cause was planning at once: the first request gets the present round, and the other 39 wait for the next. The demonstration's test only compares the two layouts, so it passed.

Now only a connection that has sent the last four batches is planned at once, and `RoundBatching.*` tests both cases.

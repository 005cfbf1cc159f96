# One flow controller

## Problem

Admission counted only tokens. When CPU time or packets were the limit, nothing bounded the work in progress. Three alternating runs of the
scale model from new clients, on an idle 32-core machine, completed 4,000, 80,000 and 160,000 of 210,000 offered rows/s with 0.4.0.
Four mechanisms limited lookups (`LookupQueue`, `ReadWindow`, `ReadAdmission`, `is_plan_late`), and none counted a row until it arrived.

## Which signal

Only the last option was built. The others were rejected by these arguments.

| option | objection |
|---|---|
| A fixed number of lookups | Four prevented the collapse, but fill no 100 ms path. |
| BBR: twice the delivery rate times the lowest round trip | On VMs the median lookup takes over ten times the lowest round trip without any overload, so the window would be below one lookup. |
| Vegas: a fixed number of queued lookups per client | The total queue grows with the client count. The 9 to 16 that those VMs need are 1 s of queue for 300 clients on one machine. |
| Probing for throughput | Each of 300 clients gains from a larger window, until all lose. |
| **A target queueing delay,** as in Swift and FAST | Independent of the client count. The target is a constant, 100 ms, because no ratio to the lowest latency separates jitter from overload. |

The price is that a light client sees about 100 ms of queue while others overload the CPUs. The leader's horizon still holds token overload to 50 rounds.

Growth uses target / delay, and decrease (base + target) / (base + delay). The first alone would oscillate on a long path, since its gain is the
ratio of the round trip to the target. The second alone would take ten round trips to open a 100 ms path.

## What the simulator found

Hosts now have a `Processor`, with a cost per packet, frame and byte. `resource_overload_test.cpp` draws the bottleneck (each server's core, one
shared core, the leader, or the clients' link), the load and the trigger. The first controller failed 9 of 96 such tests, some by collapse.

| fault | symptom | fix | failures afterwards |
|---|---|---|---|
| A window that had never been full shrank from its nominal size, and admitted more work meanwhile. The loss timeout was fixed when a read was sent. | Queues of 1 s; thousands of queued reads counted as lost; 15 to 65% of capacity. | A decrease starts from the most rows that the window has held. The loss timeout follows the current latency. | 2 of 192 |
| Each row was a sample. | Without a read budget, one server's queue grew for seconds, since 14 of 15 samples asked for growth; 45% of capacity. | One sample per plan: its slowest read. | 0 of 400 |

The first row also changed the recovery test, which had allowed less time than the backlog needs to drain.
An earlier rule, that a window grows only while half full, grew by a third per round trip instead of doubling, because rows complete in bursts.

**Wrong guess:** that a lost datagram means congestion, as in TCP. It halved the window, and its wait counted as a latency sample. On a path that loses
30 to 100% of its datagrams, the window fell to its minimum and the loss timeout grew to a quarter of the call's, so one seed in 1,000 timed out. Only answered
reads are samples now. Queues show as delay before they overflow.

## Hedges without a plan

A hedge now stays in its batch, so a row is in one batch at a time, and the code that reconciled attempts across batches is gone.
`server_stalls --warmup 1 --seconds 1.5`, seed 1, in ms:

| case | 0.4.0: p50, p99, hedges | now |
|---|---|---|
| Round trip 0.2 ms, servers paused 5% of the time | 2.7, 22.5, 48,000 | 2.4, 9.0, 46,000 |
| Round trip 12 ms, paused 14% | 58.6, 98.3, 53,000 | 58.4, 108.5, 6,500 |

The second p99 is 10% worse, for an eighth of the hedges: the delay now grows with the queueing, which keeps hedges out of an overload.

**Wrong guess:** that all retries could stay on datagrams. Two of 400 seeds timed out, because restarted servers ignored the datagrams of old
connections. The first retry is a datagram, and later ones use the stream. A hedge also went to a member that the leader knew to be slow, so
plans now leave those out of their readable positions.

## Serving before the round

At first, only a server with a full bucket answered its next read at once. At 98% of the roofline in `simulated_goodput` that changed nothing,
since a bucket is rarely full there. Now the top quarter of the bucket may be spent early. No (term, round) repeats, and the limit of w + 16 symbols stays.
105 encrypted servers at a budget of 500, two alternating runs on a shared machine:

| rows/s | early tokens | wake-ups per row | nodes' CPU time per row, µs | p50, ms |
|---|---|---|---|---|
| 33,000 | 1 | 1.03, 1.05 | 56.7, 56.6 | 5.2, 5.4 |
| | 4 | 0.88, 0.90 | 46.3, 49.5 | 4.7, 3.7 |
| 55,000 | 1 | 1.02 | 48.1, 44.5 | 7.4 |
| | 4 | 0.80 | 41.1, 38.4 | 3.9, 5.2 |

Eight gained little more, and would leave less for the jitter of reads that are due.

## Result

That change, with the relative failure detection and the datagram heartbeats, but before datagram sessions and gateways (0e15929). Three alternating runs
of the scale model from new clients on an idle machine, in thousand rows/s completed and p99 in ms. The host disturbed the first run of 0.4.0.

| offered | 0.4.0 | 0e15929 |
|---|---|---|
| 150,000 | 20, 149, 149; 7,537, 98, 46 | 149 each; 30, 19, 25 |
| 210,000 | 4, 80, 160; timeouts | 209 each; 184, 406, 553 |
| 290,000 | 39, 118, 191; timeouts | 236, 274, 272; 4,424, 1,794, 2,327 |

At 290,000 it sent 48,000 to 126,000 hedges. Since then, a read is not hedged before its plan's last round, which the lookup awaits anyway.

## Later runs

`scale_model.py` at fd8a14c on a shared machine, one run of 8 s per case, was far worse than at 2f1d68b on a dedicated one. It completed 90,000 of 150,000
rows/s, 153,000 of 210,000, 204,000 of 290,000 and 251,000 of 600,000, all with timeouts, and 777,000 of 800,000 with caches. Nobody was evicted.
The idle cluster already took 3.5 cores instead of 1, and lookups beside updates alone had a p50 of 62 ms, so the host is the suspect, but its steal time was not
recorded. Minutes later, 150,000 rows/s had a p99 of 35 ms, against 30 ms at 5b75047.
A third run, with 5 s of steal time in all, had a p99 of 36, 101 and 635 ms at 150,000, 210,000 and 290,000 rows/s, no failed call, and completed 293,000 of 600,000.
It took 152 µs of CPU time per row at 150,000. None of this has been repeated alternately on a dedicated machine.

A first run on 232 VMs gave no latencies: the workers' reports were too large to collect. In the second, the bare UDP pattern started late and is void,
and the coordinators that lost power were the standbys.

## Client starts, overload and a lone client

These ran on a 32-core VM without other work, just before or at fc7857b, without LTO.

`benchmarks/client_start.py` starts 300 encrypted clients on 480 servers. In three runs, the last first lookup ended after 501, 571 and 785 ms, within the target of 1 s.
The running client's slowest lookup took 252, 391 and 507 ms, which misses 100 ms. It shares the cores with the new clients, which is the likely cause; separate machines were not tried.
With 100 clients and 225 servers on 8 cores it took 934 ms, and no server was evicted.

15 servers on one core completed 97% of their capacity at twice that load. At 70% load, they had drained the backlog of a 2 s spike 6 s after its end.
A backup raised the lookups' p99 from 4.1 to 4.4 ms. One run each, at the same time on separate cores.

A lone client with one lookup in flight, 49 servers without a read budget and rows of 512 B, in three alternating runs of 1 s. Only 0.4.0 had LTO, so the comparison favors it.

| ids | 0.4.0, thousand rows/s | fc7857b |
|---|---|---|
| 64 | 59, 52, 54 | 43, 46, 52 |
| 4,096 | 835, 634, 771 | 750, 647, 674 |
| 65,536 | 1,075, 1,350, 1,112 | 852, 842, 1,196 |

The medians are 13 to 23% lower. The cause has not been found.

## Jitter on a long path

With one-way delays of 25 to 75 ms, the jitter of a plan and its slowest read exceeded the target of 100 ms, so the windows shrank without any queue. The target now includes
a multiple of the base latency. `server_stalls --round-trip-ms 100 --rate 150000 --read-budget 500 --update-rate 200 --warmup 2 --seconds 2`, seed 1:

| multiple | rows/s | p50, ms | p99, ms |
|---|---|---|---|
| 0 | 119,000 | 729 | 2,769 |
| 1 | 147,000 | 264 | 1,884 |
| **2** | 152,000 | 248 | 315 |
| 100 | 152,000 | 248 | 315 |

## Neutralizing the client's rules

Each rule was turned off by itself, with seed 1. The cases are `server_stalls --warmup 0.5 --seconds 0.8` with (a) a round trip of 0.2 ms and servers paused 5% of the
time, (b) 12 ms and 14%, and (c) 2 ms with 12 killed, 4 distant and 3 limited servers; and `simulated_goodput` with (d) paused clients and servers at 80% load, and (e) 150% load.

| without | p99 of a, b, c in ms | p99 of d, rounds | e: rows and BUSY per round | kept |
|---|---|---|---|---|
| Nothing | 7.2, 112, 16.8 | 99 | 647, 2.2 | |
| Suspects | **33.8**, 112, 15.4 | **123** | 647, 2.2 | yes |
| Hedges inside the plan | **32.8**, 110, 15.5 | 106 | 647, 2.2 | yes |
| The backlog target | 7.2, 112, 16.8 | 99 | **628, 24** | yes |
| ... or with 50 rounds instead of 40 | 7.2, 112, 16.8 | 99 | 647, **8.5** | 40 |
| Half the base latency in the hedge delay | 7.2, 110, 16.8 | 99 | 647, 2.2 | no |
| The hedge delay's 4 rounds | 4.9, 112, 17.7 | 99 | 645, 2.3 | no |
| ... or with 8 rounds | 9.8, 112, 16.4 | 103 | 647, 2.3 | no |
| The hedge delay's 1 ms | 4.3, 112, 14.6 | 98 | 648, 2.2 | for clusters without a budget |
| The test for a general delay | 7.5, 112, 16.8 | 99 | 647, 2.2 | yes |
| The retry budget | 7.3, 112, 16.8 | 96 | 647, 2.2 | yes |
| The test for a paused client | 7.2, 112, 16.8 | 101 | 647, 2.2 | yes |
| The doubled timeout of a retry | 7.3, 112, 16.8 | 99 | 647, 2.2 | yes |
| Quantile steps that follow the plan's size | 7.4, 107, 15.7 | 107 | 647, 2.2 | yes |
| The bulk backlog target | 7.2, 112, 16.8 | 99 | 647, 2.2 | yes |

The last six stay because these cases have no shortage of CPU time, no path that slows down, and only lookups of 64 ids, so they cannot show their effect.

The simulator has no polling ticks, and so prefers no minimum at all. Real servers start to poll half a second into a load, while the quantile still reflects immediate replies.
That was the untraced cause of the scale model's hedges. The minimum is now the longer of 1 ms and the polling period. Cases a to c give 6.8, 110 and 16.2 ms. In three alternating runs
of 12 s from new clients on an idle machine:

| rows/s | before: hedges | p99, ms | after: hedges | p99, ms |
|---|---|---|---|---|
| 150,000 | 1,967, 2,652, 3,188 | 32, 32, 31 | 79, 56, 52 | 31, 31, 32 |
| 290,000 | 800, 1,268, 1,085 | 51, 54, 39 | 791, 330, 809 | 47, 42, 55 |

## Bursts and a lone client, with LTO

At 60,000 rows/s on the scale model's cluster, 300 workers read the same cold rows every 0.4 s. One run of 5 s each, p50 and p99 in ms: one row takes 16 and 30, against 18 and 35 in 0.4.0,
and 16 rows take 35 and 48, against 60 and 100. So the ticks did not lengthen the bursts.

The lone client's loss was mostly LTO. With it on both sides, in three alternating runs of 0.7 s, in thousand rows/s:

| ids | 0.4.0 | d08fc95 |
|---|---|---|
| 1 | 2.9, 3.0, 2.9 | 2.2, 2.6, 2.1 |
| 64 | 55, 55, 57 | 52, 50, 55 |
| 4,096 | 1,020, 915, 828 | 880, 917, 1,009 |
| 65,536 | 1,194, 833, 1,277 | 1,187, 1,159, 981 |

A single row takes about 0.1 ms longer. A trace of the system calls showed the same hops, and no cause.

## The scale model at 17fad2f

A tenth of the reference load on one 32-core AMD EPYC VM: 500 symbols/s per server, so a bound of 100 ms, 150,000 rows/s at Zipf 1.1,
200 updates/s on the same hot rows, and no cache. Every case starts with new clients.

    benchmarks/scale_model.py updates reference caches overload --seconds 7

Each cell is the range of three runs on disk, in which commit 17fad2f alternated with release 0.4.0. Completed rows/s leave out the first 2 s, except at
290,000, which is a whole trace of 12 s. Calls time out after 5 s. No row was wrong or stale.

| offered rows/s | version | completed, thousands | p50, ms | p99, ms | write p99, ms | failed lookups |
|---|---|---:|---:|---:|---:|---:|
| 150,000 | 0.5.0 | 151 | 20 to 21 | 33 to 34 | 115 to 151 | 0 |
| | 0.4.0 | 151 | 6 to 8 | 42 to 78 | 199 to 469 | 0 |
| 290,000, 90% of the token roofline | 0.5.0 | 288 | 24 to 26 | 40 to 72 | 197 to 1,229 | 0 |
| | 0.4.0 | 43 to 45 | timeout | timeout | over 4,500 | about 43,000 |
| 600,000 | 0.5.0 | 282 to 318 | 3,129 to 3,752 | timeout | 614 to 1,778 | 9,357 to 13,111 |
| | 0.4.0 | 151 to 218 | over 4,800 | timeout | 1,573 to 2,474 | 28,989 to 46,446 |
| 800,000, a cache per 8 workers | 0.5.0 | 785 to 848 | 34 to 643 | 840 to 2,376 | 1,188 to 2,540 | 0 |
| | 0.4.0 | 639 to 728 | 1,729 to 2,146 | 3,015 to 3,555 | 1,278 to 1,532 | 0 to 4 |

The first two loads meet the bound, but 290,000 has collapsed on a VM whose host withheld CPU time. The median includes the wait for a gateway's tick and a
server's [polling tick](../docs/formats/wire.md#datagrams). The caches start empty.

| CPU time of all processes | 0.5.0 | 0.4.0 |
|---|---:|---:|
| Per row at 150,000 rows/s, updates included, µs | 89 to 108 | 134 to 143 |
| Per update without lookups, ms | 28 to 31 | 42 to 47 |
| Per idle server, ms/s | 2.2 to 2.3 | 2.6 to 3.0 |

## Withheld rounds cost throughput when a whole group is CPU-bound

15 servers share one core at a budget of 20,000, and get twice the rate that a closed loop completes. At 93510dc they completed 63, 69, 64 and 91% of that rate, and at b00b29d 79 and 53%.
The target is 90%, and the one run at fc7857b [above](#client-starts-overload-and-a-lone-client) had 97%. The closed loop itself varied from 63,000 to 99,000 rows/s, while the overloaded rate stayed at 53,000 to 69,000.
After a spike at 70% load, one of three runs at 93510dc stayed at 80% of the offered rate; it had been at 70% before the spike. The other two recovered.

The servers' core was fully used, and the leader answered thousands of plans with BUSY. An experiment in which the leader [withholds](server-stalls.md) no rounds, six runs each, on separate cores at the same time:

| | thousand rows/s at twice the capacity | share of the closed loop | BUSY replies |
|---|---|---|---|
| Withheld rounds | 41 to 46 | 58 to 74% | 1,009 to 1,613 |
| None | 56 to 62 | 69 to 103%, median 94% | 0 |

So the leader and the clients' windows both control the same queues. [The cause and the fix](bug-withheld-rounds-cost-throughput.md) have their own entry.

## A pause is not a queue

[On separate machines](where-the-time-goes-after-runs.md#beyond-it), lookups waited for seconds in the clients while the machines were half idle. The window followed each plan's slowest read,
and a plan that reads hundreds of servers nearly always meets a paused one. The simulator reproduces it at 35% of the tokens:

    simulated_goodput WORKLOAD --read-budget 5000 --rounds 20000 --servers 240 --gateways 2 --load 0.35 --round-trip-ms 20 --server-pauses 0.1 --max-pause-ms 150

Case (a) is `zipf0.6-batch4096 --workers 12`. Case (b) adds `--client-pauses 0.2 --planner-pauses 0.1`, and (c) is (b) with `zipf1.1 --workers 60`. Cells are the p99 in ms, for seed 1.
A peer's **standing** latency is its lowest over two round trips. The last column counts the failures of `ResourceOverload` in 192 tests.

| the window follows | a | b | c | failures |
|---|---|---|---|---|
| The slowest read | 1,376 | 2,572 | 4,620 | 0 |
| The standing latencies of the leader and the slowest server | 369 | 573 | 346 | 4 of the first 24 |
| The slowest read, but without a decrease unless those show a queue | 451 | 844 | 881 | 5 |
| ... unless they show half the target | 1,204 | 2,408 | 2,802 | 1 |
| **The plan's latency, and the higher of the reads' mean and the slowest standing latency** | 389 | 557 | 365 | 0 |

Standing latencies alone react one round trip late. That was too late where all reads share the queue, as on the client's link, and the mean shows such a queue at once.
The change has not run on separate machines, where some servers were probably slow for longer than a round trip.

In 300 tests of `ResourceOverload` on later code, seed 43 fails under both the first and the last rule: 16% of its failed lookups time out instead of getting BUSY.

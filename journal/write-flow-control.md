# Flow control for writes

## Problem

A client sent up to 12 MiB of writes whatever the load. A primary worked on writes whose calls had timed out, and it kept a list of the refused
ones, to notify their clients.

## Design

Writes use the lookups' `CongestionWindow`. A request carries its remaining time, and BUSY names a retry time. Rows that wait for a failed server leave the
window, or they would block the others until their timeout.

## What went wrong first

The `WriteOverload` scenario offers three times the capacity of 15 servers that share one simulated core.

| first design | symptom | change |
|---|---|---|
| The lookups' target delay of 100 ms, down to 4 KiB | Beside another program's import, a bulk add ran at 7,850 rows/s, against 74,000 and 32,000 in other runs. A slow sync shrank the window, which shortened no sync, and small batches cost several times as much per row. | The target is 250 ms, and no call is split below 2 MiB. |
| One window that starts at 2 MiB | By calculation, single rows need thousands of completions per client before it limits anything, and wait behind a large call's batch. | Small calls have their own, which starts at 32 KiB. |
| Datagram PREPAREs repeated after a fixed 100 ms | 199 of 319 single-row calls/s. 40% of the PREPAREs were duplicates. | They wait for twice the recent reply time: 308 of 319. |
| Calls take turns | 0 of 24 calls/s of 16 rows, although 313 rows/s committed. A call that got part of a window went behind all others. | The oldest call goes first: 21 of 24. It starts only if it fits whole: 23 of 24. |

No server was evicted in any of these runs. Refused writes are no longer admitted strictly in order.

## Pacing

The clients' windows cannot protect lookups from single-row writes. 300 clients with two rows in flight per group already queue 1,200 writes, and
the lookups' windows yield first. So each primary spaces its batches. Runs of 5 to 6 s in the scale model on tmpfs, at 150,000 rows/s and 6,000 updates/s, in the order given:

| signal; interval per ms of delay | rows/s | lookup p99, ms | updates/s |
|---|---:|---:|---:|
| None | 89,000 | 4,620 | 4,150 |
| Lateness of the primary's own timers above 8 ms; 16 ms | 88,000 | 5,046 | 3,500 |
| The same above 4 ms; 32 ms | 78,000 | 5,046 | 3,400 |
| Commit delay above 5 ms, the lower of two samples; 32 ms | 57,000 | 5,014 | 3,510 |
| Its moving average above 2 ms; 64 ms | 150,000 | 96 | 3,700 |
| The lower of commit delay above 2 ms and PREPARE delay above 16 ms; 64 ms, halving per commit | 97,000 | 2,146 | 4,020 |
| The same, falling by a quarter per commit | 152,000 | 268 | 4,590 |
| The same above 5 ms (**kept**) | 151,000 | 130 | 5,110 |

The first row ran after the next two. Each cluster's first overload also paid for [new memory](update-cpu-cost.md#the-collapse-at-2000-updatess), as in rows 2, 4 and 6, so the table does not rank them fairly.

- Timers were the wrong signal. The kernel runs a thread that mostly sleeps promptly, and starves the leader.
- The moving average protects lookups best. But by calculation one pause of 100 ms slows a primary for seconds, and a leader that is busy with plans would slow writes on idle servers.
- A client asked the leader for its view every 25 ms while a write was late. It now waits for half its recent peak latency. That was not measured by itself.

## Faults with pacing

`benchmarks/fault_latency.py` at be170e8, on disk, three runs on an idle 32-core VM, with 4 s instead of 20 before each load. No write failed, and no row was wrong or stale.
The figures are in ms. The slowest write leaves out the first second, and the recovery ends with the last 100 ms whose lookup p99 exceeds 100.

| case | lookup p99 | recovery | write p50 | write p99 | slowest write |
|---|---|---|---|---|---|
| No failure | 31; 31; 32 | 0 | 28; 25; 32 | 108; 72; 117 | 97; 71; 117 |
| 24 killed | 90; 34; 114 | 300; 100; 1,100 | 30; 27; 43 | 190; 84; 518 | 423; 87; 785 |
| 24 paused | 130; 166; 105 | 300; 300; 200 | 30; 30; 30 | 102; 104; 115 | 332; 305; 308 |
| 24 paused, 150 ms apart | 97; 93; 93 | 3,600; 2,300; 1,300 | 56; 33; 33 | 147; 90; 100 | 645; 105; 377 |
| Leader killed | 578; 424; 397 | 600; 500; 500 | 38; 33; 33 | 354; 313; 322 | 648; 492; 517 |
| Leader paused | 1,237; 926; 971 | 1,500; 1,200; 1,200 | 129; 146; 102 | 2,310; 1,409; 1,188 | 1,532; 1,588; 1,854 |
| Leader killed while 24 pause in turn | 229; 231; 676 | 3,000; 3,600; 3,600 | 32; 34; 29 | 114; 226; 207 | 228; 492; 402 |
| Three times the tokens; no eviction | 2,056; 2,023; 2,081 | | 295; 144; 191 | 905; 709; 815 | 943; 698; 913 |

In the last case about 30,000 lookups failed at a timeout of 2 s. Pacing may add to the write latency whenever lookups saturate the CPUs, as in the last case and after
a takeover; no run without it was made.

## Lookups beside large calls

The pacer spaces only single-row calls. The runs below had 225 servers on 4 cores of a busy VM, lookups of 5,000 rows/s from 2 clients, and uniform puts of 4 KiB rows offered at 900 to 1,200 per second.
The lookups alone had a p99 of 11 to 17 ms. The experiment gave each primary one row per interval, at its own phase, and was not kept.

| puts | lookup p99, ms |
|---|---|
| Not paced | 5,400; 5,800; 7,900 |
| At most 450 rows/s, about half the capacity | 2,800; 10,700 |
| At most 225 rows/s | 114 |

Pacing alone costs three quarters of the write rate and still misses the bound. Most of the seconds were in `client_queue`, which has two causes.

**The client's window collapses.** A trace showed it fall from 512 to 16 rows within 3 s, and stay there with one lookup in progress. Its reads queued for 200 to 400 ms, against a target of 100.
The writes caused that delay, and their window never falls below 2 MiB, so the lookups always yielded.

**The client's thread lacks CPU time** if it shares the cores with 225 runnable servers. With the delay ignored, the window stayed above the rows in progress, but the thread ran only every 0.3 to 1 s, and the p99 was still 2.6 to 4.9 s.
No flow control helps that. The next runs therefore gave the lookup client its own core, and the servers and the writer three. Puts were offered at 1,200 rows/s for 5 s, on one cluster.

| window | lookup p99, ms | of that, `client_queue` |
|---|---|---|
| Follows the delay | 18,088 (the first puts, which open the links); 322; 3,850 | 17,695; 64; 3,752 |
| Ignores the delay | 367; 1,630; 469 | 55; 47; 18 |

| Option | Verdict |
|---|---|
| A larger minimum window | Rejected by reasoning: it multiplies the queue when hundreds of clients overload the servers with lookups. |
| The client infers the cause | At its minimum window, other clients' lookups and writes look the same. |
| **Each reply says whether its server logs over four deltas per read** | The target is then a quarter of the timeout. The flag clears once the reads are a fifth of the work, so lookups cannot overload a server through it. Timeouts, BUSY and the backlog still shrink the window. |

With the flag, a trace of 225 real servers showed the window grow to 8,900 rows, at queueing delays of up to 1.6 s. In the simulator, 199 of 400 lookups were complete at the end of the load without it, and over two thirds are with it.
No run with the flag had a core for the client alone. Compilers shared all four, and the p99 was 0.8 to 3.1 s in six runs, and 10 and 13 s in the first run of each cluster.
The reads themselves still wait for the servers' cores, so the latency bound is missed.

Those two clusters also evicted 16 and 23 servers, mostly for a stalled sync or fetch. In one first run all puts exceeded their timeout of 30 s. The cause was not isolated.
A later pair of clusters on the same starved cores, with three such loads each, is the only comparison. 3154416e evicted 2 servers and completed no put, and two of its runs failed over 250 lookups.
The present code evicted 37, and only its first run failed calls: all puts, and 8 lookups.

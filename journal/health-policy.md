# One health policy

## The problem

The detectors measured heartbeats and probes, and in each gray failure the probe passed while the work failed. A primary with a rate-limited link or a long disk queue kept its rows,
and clients kept a gateway that ran for 20 ms in every 100. The detectors also acted too much: on noisy machines, leaders wrote 1 to 4 views per second and avoided 24 members each.

## Do the views and the avoidance help?

Simulator, default code, 30 s with 50 adds and 50 lookups of 8 rows per second, one run each. Every server pauses at random, for a log-uniform time from 1 ms. Views cost no CPU time there, which favors them.

| mean gap, longest pause | variant | views/s | avoided | write mean, p99, max (ms) | lookup p99 |
|---|---|---:|---:|---|---:|
| 20 s, 600 ms | before | 2.70 | 9.8 | 1.4, 2, 76 | 3 |
| | no lag flags | 0 | 10.1 | 1.5, 2, 141 | 3 |
| | no avoidance | 2.70 | 0 | 1.4, 2, 75 | 3 |
| | **policy** | 0.27 | 0.5 | 1.5, 2, 141 | 3 |
| 3 s, 300 ms | before | 0.90 | 11.1 | 2.7, 50, 231 | 3 |
| | no lag flags | 0 | 10.9 | 2.7, 50, 231 | 3 |
| | no avoidance | 0.83 | 0 | 2.7, 50, 231 | 3 |
| | **policy** | 0.20 | 2.4 | 2.7, 50, 231 | 3 |

Neither helps against noise: a pause is over when the action begins, and hedges cover the reads. But the flag is needed for one server of 15 that is paused most of the time: the writes' p99 is 2 ms with it, and 316 without.
So the evidence must last. `HealthPolicy` counts the intervals in which a peer is an outlier, where the old rule averaged round trips, which one long pause dominated.
A hold time for the avoidance was dropped: it raised the avoided members from 0.5 to 1.1 and from 2.4 to 5.9, at the same latencies.

A failed primary cannot wait for that count. Its demotion keeps the lag timeout, which doubles whenever a demoted member answers again. The cost: after such noise, a silent primary keeps its rows for up to 1 s.

**Wrong guess:** that this ended the views. With 60 real servers and 64 bulk writers on about one core, the leader still wrote 8 views per second. The healthy members' delays were seconds, and the lag timeout's margin ends at 2 s.
Demotions now use the reference without that limit.

## Who is at fault

A stalled PREPARE has two ends. An [earlier attempt](bug-rate-limited-primary.md) blamed the holder, and evicted three healthy servers. Now a wait counts against the primary that reports it, since a demotion is cheap and needs no second opinion.
It counts against the holder once a second primary waits for the same few holders. With one hot row, the demotion itself produces that second primary, so the first one's report is kept meanwhile.

Clients report nothing about servers. A primary measures its own disk reads and PREPAREs, and each client judges the gateways only for itself, so there is no report with which a client could move others.
The cost: a slow link between the clients and one server is still left to each client's hedges and relays.

A late plan may be the leader's fault, so it only starts probes, which wait in the gateway's queues but not for a leader. They are sent at random times: a client's next request follows the last reply, and so tends to miss the pauses.

A demoted primary has no requests that could show its recovery. Each trial delays writes by about 0.8 s, so the trials become rarer, down to one in 32 s.

## Real processes

Four cores of a shared machine, elapsed times in ms, from 2 s after the fault began.

| fault | before | policy |
|---|---|---|
| One of two gateways is stopped for 80 ms of every 100. Lookup p99 of 8 clients, three alternating runs | 84, 84, 85 | 12, 9, 12 |
| One of 15 servers (`simplex15`) loses its packets above 600 bytes beyond 150 kB/s. Puts of 32 rows of 4 KiB in 28 s, and their median, two runs | 57 and 49; 667 and 672 | 1,354 and 1,402; 13 and 11 |
| The same with 7 servers and `replica3` | 108 and 110; 652 and 645 | 1,705 and 1,613; 6 and 8 |

The slowest put took 0.8 s with the policy, at a trial. Each such run had nine views and no eviction.

## A starved holder that commits cannot skip

One server of `simplex7` is paused for up to 600 ms, with gaps of 10 ms. Simulator, 30 s, three seeds:

| option | evictions | write mean (ms) | p99 |
|---|---:|---:|---:|
| Evict it, and let it return at once (before) | 28 to 35 | 44 to 47 | 290 to 301 |
| Keep it, by a lag timeout of 800 ms | 0 | 77 to 85 | 459 to 516 |
| **Evict it, and double the delay of each return** | 6 | 6 to 9 | 173 to 214 |

Keeping it would make writes ten times slower, and its first long pause looks like a failure anyway. So `KnownIssue.AServerThatLacksCpuTimeIsNotEvicted` stays, and so does `AServerWithALongRoundTripRejoins`, for the same reason.

A load that starts suddenly on all servers has no reference yet either. When each of 60 `replica3` servers began to pause for up to 600 ms about every 300 ms, six seeds had 0 to 2 evictions in 30 s, as before.

## Servers that keep restarting

Two timeouts were reset for good. With w = 0, a holder that logged no delta and restarted every 200 ms stopped the writes of its rows; the primaries' reports now evict it, because they do not depend on its session.
And each brief return reset the replacement delay, so no spare took such a server's position. The time out of the group now accumulates, and only time in sync reduces it.

## Bulk writes on starved cores

The cluster and its clients shared three cores with busy loops, on a machine that ran other work too. The kernel gave each loop as much CPU time as all nodes together. One run each.

| load | loops | before | policy |
|---|---:|---|---|
| Eight adds of 60,000 rows on `simplex7`, with a timeout of 180 s | 3; 4 | | 32 s; 61 s, without a view |
| | 12 | Timed out after 111,636 rows | Timed out after 117,098 rows |
| 64 bulk writers on 60 `replica3` servers, and a restart of both coordinators. Views that demoted a member | 5 | 39 | 1 and 3 |
| The time until a get and a put had ended, and the undecided rows | 5 | 6.9 s; 113,625 | 21.5 and 15.0 s; 212,545 and 203,415 |

With 12 loops each server ran 2% of the time, and the adds advanced until their timeout. The restart then missed its timeout of 60 s too, with 254 of 256 rows read; that run preceded the unbounded reference.

The recovery was repeated with both builds alternating, at load averages of about 200. CPU time is that of all servers and coordinators, and every run succeeded.

| build | loops | undecided rows | recovery, s | CPU time per row, µs |
|---|---:|---|---|---|
| 3154416e | 0 | 193,069; 187,014 | 3.2; 2.8 | 44; 42 |
| policy | 0 | 171,994; 83,344 | 2.8; 1.5 | 43; 55 |
| 3154416e | 5 | 87,990; 25,781; 50,248; 47,627 | 9.4; 39.9; 8.0; 6.1 | the last two: 134; 114 |
| policy | 5 | 142,461; 152,678; 307,645 | 62.3; 57.2; 40.3 | the last two: 227; 111 |

So a starved recovery takes longer than before, close to the calls' timeout of 60 s, while an undisturbed one costs the same per row. It starts with about three times the rows.
The old leader had written 60 to 100 views by then, which probably throttled the writers. By reading, each tick of a recovering leader also visits every undecided row, so a slow recovery costs more. Neither cause was isolated, and nothing was changed.

## What stays separate

`FailureDetector` keeps the timeouts of a single overdue heartbeat or sync, which must expire after 100 ms and not after a count of intervals. `PartitionDetector` still chooses the side of a partition.

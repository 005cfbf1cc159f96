# Failure detection that load cannot fool

## The problem

Under overload, 0.4.0 evicted running servers and replaced a running leader. An eviction starts a rebuild and a takeover a backlog, so
each made the overload worse. The detector had three separate guards: a margin from the median member's peak delay, capped at 2 s; a count
of lagging members above which nobody was evicted; and a backoff after recent takeovers. The partition detector and the standby's first
takeover had none.

## The invariant

A delay is evidence only if it is four times that of a node that must be healthy. The decisions differ only in that node:

| decision | reference | why it must be healthy |
|---|---|---|
| A member lags | The median member, [later](#lag-flags-under-cpu-overload) the same as for an eviction | Otherwise the leader has no majority, and writes no view. |
| A member is evicted | The slowest after the first max(f, n / 8) | No more fail at once. |
| The leader is replaced | Its own pauses, which it survived | Each heartbeat announces the margin. |

A delay that has **ended** proves that its node was alive, so it counts without limit. One that is **outstanding** proves nothing, so it
defers an eviction only to `eviction_timeout`. Otherwise a rack with hung disks would excuse itself for ever.

## Steps

Real runs: 105 servers and both coordinators on two cores, encrypted, for 8 s with 20 updates/s, on a machine with load averages of 100 to
200. *Load* offers 200,000 rows/s, about 2.5 times what completed. *Hog* offers 30,000 beside 24 busy loops on the same two cores. Cells are
the members that became out or unreachable. The later builds also have the client's flow controller and prioritized heartbeats, so only the
last two rows isolate the detector.

| build | load | hog |
|---|---|---|
| 0.4.0 | 23 | 55 |
| The reference replaces the count; every margin is capped at 2 s | 2, 0 | 72, 27 |
| **Ended delays are not capped; partitions are judged by progress** | 0, 0, 0, 0 | 0, 0, 0, 0 |

Members still lag in the last row, 53 to 142 times per run, and those flags cost views. No run replaced the leader.

**The cap was a wrong guess.** We kept it to bound the detection time. Under the hog, delays grew steadily to 6 s, and members were evicted
one after another as they passed the cap of 4.25 s. No cap is needed: the reference decays with a time constant of 3.2 s while the failed
member's delay grows, so even a reference of 60 s is overtaken after about 10 s.

**The count had no memory.** With 40 late members nobody was evicted, but when 15 had answered, the other 25 were at once.

## Partitions

The two evictions under load were "cut off from a peer". Both ends of a stalled PREPARE open a TLS connection to every member, and had
250 ms for that. A server with a fiftieth of two cores needs seconds.

| option | result |
|---|---|
| The PREPARE must stay stalled during the probes | Necessary, but a new view also ends a stall, by aborting the write. The partition of 5 hosts from 2 then took 1.23 s, since its members lag one after another. A stall that ends in another epoch now cancels nothing. |
| A server lists no peer while replies keep arriving | The two evictions above had this rule, probably because load leaves gaps of 100 ms between replies. |
| **The leader restarts its timeout whenever a list shrinks** | Kept. |
| **It waits another second if both ends miss the same member** | Kept. In a partition, each member is on one end's side. Without it, a delay of 200 ms between all servers evicted one. |

The probes also start only after the relative timeout, since they add to the load.

## The leader

A majority of silent servers was enough for a takeover. But a saturated link delays each connection at another time, so a majority can be
silent while the leader keeps sending. A stopped leader reaches nobody. So the standby now looks at the newest message that any server has
received, ordered by the leader's clock so that a server with a delay of its own cannot vouch for a dead leader.

The cost: a leader that reaches only a minority must first notice that itself. It is replaced within 650 ms in the simulator, where the
timeouts gave about 250. A paused leader is still replaced within 300 ms, and a killed one within 100.

The margin could have come from the members' round trips. We chose the leader's own pauses, since a long round trip with steady heartbeats
causes no silence, and would only have slowed every takeover under load.

A standby also probed all servers, 40 times a second, whenever one sampled server was late. It now does so only when all samples are.

The saturated link was reproduced only in the simulator, by connections that stall in turn.

## Lag flags under CPU overload

The scale model's 480 servers and 300 workers were confined to 8 cores, on a tmpfs. Without updates they completed about 170,000 of 300,000 rows/s. With 200 updates/s,
a load of 80,000 held for 3 s and then fell to 22,000 to 50,000. The leaders' logs showed about five views per second, nearly all for lag flags.

The kernel had over 100 runnable threads on one core and 4 on another, so a few servers waited 0.6 s for each time slice while the median waited 0.1 s.
Four times the median therefore always flagged somebody. Each flag costs two views, which every member logs and every writer fetches, and moves primaries that have no links yet.

The lag timeout now follows the same member as an eviction, from its ended delays. A stall that has not ended still counts only at the median; without that,
more than f hung disks excused themselves, which a unit test caught. Thousand rows/s of 200,000 offered, in seconds 2 to 10, three alternating runs on an idle VM.
The experiment's rule also counted outstanding delays:

| client | lag against the median | against the eviction's reference |
|---|---|---|
| Unchanged (**kept**) | 71, 130, 116 | 177, 172, 166 |
| Newest lookup first while one is overdue | 106, 132, 169 | 149, 159, 192 |
| A late write fetches no view | 115, 171, 169 | 152, 159, 168 |
| No hedges, a longer loss timeout, and no closing of silent links | 130, 136, 110 | 134, 179, 183 |
| Lag flags in those four loads | 309, 363, 391 | 34, 20, 26 |
| Evictions in them | 9, 0, 1 | 7, 4, 11 |

One traced eviction was of a server that had been silent for 2 s. So an eviction that no write waits for now gets four times the margin.

**Wrong guess:** that the delta fetcher, which asks another holder every 50 ms, multiplied the load. Counters of every message type showed under 150 fetches per second.

**Not solved:** on 5 cores, of which the host withheld a fifth, the same load fell to 0 rows/s with every variant that ran. Heartbeats and the updates' 64 holders then take about all the CPU time,
and lookups that start time out. Without updates, 4 cores completed 75,000 rows/s.

## Earlier failures, repeated in the simulator

One run each, with the detector unchanged. Writes start every 10 to 100 ms.

| case | evictions | result |
|---|---|---|
| All of 7, 15 or 49 servers paused 90% of the time for 30 s, for up to 0.2, 0.6 or 2 s at once | 0 in all nine | No takeover. With 7 servers and pauses of 2 s, writes timed out. |
| 225 servers, 18 of them delayed by 25 or 90 ms, and two crashes 100 ms apart | 2 | The slowest write took 191 and 2 ms. |
| All 225 disks stall for up to 0.5, 1.5 or 3 s | 0 | The slowest write took 0.4, 1.4 and 2.7 s. |
| The leader is paused, and resumes 1.5 s later | | The slowest write took 241 ms, and 1 ms in each later half second. |

On real processes, [1,200 new clients on two cores](bug-handshake-storm.md) still evicted a running server. A server that alone gets no CPU time for the eviction timeout sends what a stopped one sends,
so no detector can keep the first and evict the second.

## Why a long round trip prevents a rejoin

We let a server rejoin with any round trip below the eviction timeout. With `simplex7` and 400 ms, it was evicted 293 more times in 30 s, in 586 views, and ended out as before.
With w = 0, keeping it would make every write of its rows wait longer than the blocking timeout. With w > 0 it would lag for ever, get no reads, and keep a spare from its position.

## Why the takeover backoff stays

During its silence, a leader that will resume looks like one that will not. Any fixed timeout therefore replaces every leader that load stalls for longer, and each successor inherits the load.
Without the backoff, `RepeatedTakeover.StopsWhileEveryLeaderStallsBriefly` fails. A timeout between its stalls of 0.9 s and the known issue's bound of 1 s would fit only those two tests.

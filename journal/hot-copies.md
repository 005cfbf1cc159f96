# Hot copies

## The problem

A coded read costs two to four tokens. Under steady skew the default code therefore used 31 to 72% of the token roofline
(live servers / distinct rows per requested row), and lost to `replica14` at the same storage. The remedy is to keep plain
copies of hot rows in the memory of more servers, so that a hot read costs one token.

## Measuring first

The old benchmarks flattered the code twice. Hot ids were consecutive, which spreads them evenly over the groups, and trials
of 1.5 s ended before their folds were due. `bench` now permutes the ranks, and fails a trial whose retained deltas grow.

A real 480-server cluster needs a whole idle machine, so policies were compared with `simulated_goodput`: the production
leaders, servers and clients in simulated time, with `bench`'s own load generator and verifier. Before any change it agreed
with an independent token-level model within a few percent (367 against 378 rows per round at Zipf 1.1; 18.9 and 38.0 rounds
against 19 and 38 for the two bursts). With consecutive ids, the same code had been reported at 427.

## The protocol

### How does a reader know that a copy is fresh?

A stale copy passes the row's hash, so freshness must come from the row's leader.

| option | why not |
|---|---|
| Copies are holders: writes wait for them | Write latency and availability would depend on a cache. |
| The leader invalidates copies before it acknowledges a commit | The same, and it needs leases to survive a silent server. |
| The plan names the row's exact version | The leader forgets versions once they are stable, and never knew those of earlier terms. It would learn one from the first load, and could not plan ahead of that load. |
| The plan names the commit index of the row's last change, and a copy has that of its load | Works, but a holder that applies a delta knows its version and not yet its index. |
| **The plan names a random copy id and a minimum version** | Chosen. |

The leader draws the id when it starts to track a row, and from then on records the version of each commit of that row. Every
load under that id is planned later, so it returns at least the value that the row had when tracking began. So a copy with
that id and at least the recorded version (0 if there was no commit) is fresh. A new leader, an evicted sketch entry and a
catalog change all just use new ids. Nothing is ever invalidated by a message, so no lost message can cause a stale read.

### Who grants the rounds of another group's servers?

Groups are unequally loaded, since the few hottest rows hash to one or another.

| option | why not |
|---|---|
| The client picks a group for each hot row, and asks that group's leader | Clients need a directory of copies that is always late, and the row's own leader must still name the version. |
| The row's leader forwards requests to the other leader | A leader-to-leader round trip in every lookup. |
| Whole spares move between groups | They are 6% of a group. The imbalance at Zipf 1.3 with single rows is about 30%. |
| **Leaders lend future rounds to each other** | Chosen. Clients still ask only the row's leader. |

A lent round is taken in the lender's calendar before the message leaves, and the server checks it like any other grant. So
a lost or late loan wastes tokens and nothing else.

## What each step gained

Rows per round on 480 servers with the default code, a budget of 500, 2 billion rows and seed 1. The first four rows are searches
with a precision of 2%, and the last is a single passed trial. One seed only: without loans, results depend on the groups that the
hottest rows hash to.

| copies on | Zipf 1.1 (roofline 596) | Zipf 1.3, batches of 8 (602) |
|---|---:|---:|
| nowhere | 367 | |
| holders | 527 | 490 |
| any member | 527 | 506 |
| and spares | 562 | 540 |
| and other groups | 590 | 601 |

| workload | before | after | `replica14` before | `replica3` before | `replica3` with copies |
|---|---:|---:|---:|---:|---:|
| uniform | 432 | 434 | | | |
| Zipf 0.99 | 364 | 503 | 493 | | |
| Zipf 1.1 | 367 | 590 | 563 | 188 | 590 |
| Zipf 1.3 | 435 | 921 | 824 | | |
| Zipf 1.1, batches of 8 | 252 | 503 | 189 | | |
| Zipf 1.3, single rows | 148 | 466 | 55 | | |
| 24 down | 347 | 551 | | | |
| lock step | no load passed | 572 | | | |
| moving hot set | 414 | 553 | | | |
| 0.4 updates per round | 238 | 563 | | | 564 |

In a steady state at Zipf 1.1, the leaders load 0.5 copies and lend 14 tokens per round. With a moving hot set, loans added only 1%
(558 against 552), since the imbalance changes as fast as they follow it; 12 loads per round are its main cost. With round
trips of 12 ms at a budget of 5,000, the p99 was 45 ms at half the roofline, with or without copies, and 46 ms at 95% with them.

The thresholds are first guesses from a token-level model, and were not tuned further once the targets were met.

## Folds were invisible to the leader

With 4 updates per round, the first version was sustained only up to 368 rows per round (62%), with 49 tokens per round unused
and a p99 of 7 rounds. Folds took only idle rounds until memory ran short, so a server with many folds showed no backlog and
kept getting hot reads. The figure of 238 above has the same cause. It is strict, since the retained deltas would have stopped
growing after minutes, at half of their limit.

Folds that have been due for a quarter of `delta_retention` now get reserved rounds. The first attempt capped their number at a third of a
heartbeat interval, and changed almost nothing: the gate subtracts the rounds that it already holds, so it got a sixth.

With the cap doubled, a table of 200,000 rows is sustained at 73% of the roofline, where it had not been. With 2 billion rows at a budget
of 500, 67% is still not sustained within a trial of 6 s. The retention of 1 s is only 500 rounds there, so fewer deltas merge, and
folds need up to 146 of the 480 tokens. At a budget of 5,000 they need 107. One trial at that budget, from before this change, was
sustained at 73%, but with a p99 of 66 rounds. A longer retention while memory allows is the next thing to try.

## Still weak

- **`replica3` with 4 updates per round** passes at 60% of the roofline and fails at 75%. Its copies are not on holders, and the
  hottest row has a new version every 2.3 rounds, so every version is loaded again. Preferring a copy that is up to 3 rounds later than
  its source, and letting loads go as far ahead as lookups, did not make 85% pass; we did not isolate their effect below that. Sending
  deltas to such copies would cost as many tokens, but no waiting.
- **A cold start near the roofline** leaves a backlog that takes hundreds of rounds to drain. A takeover is such a start. The new leader
  could adopt its predecessor's counts, though not its copy ids.
- **Without a read budget** there are no copies. The limit is then CPU time, and choosing copies so that a lookup reads fewer
  servers was not tried.

## On a real cluster

480 servers at a budget of 500 and 300 workers on one idle 32-core machine, with 50,000 rows of 4 KiB at Zipf 1.1. Three alternating runs of
the commits before (4c19499) and after (0d9c710). No row was wrong or stale.

| | before | after |
|---|---|---|
| Rows/s, with 97% of the roofline of 334,000 offered for 4 s; includes the time to drain | 216,000 in each run | 269,000, 284,000, 283,000 |
| Tokens per row; the least possible is 0.719 | 0.889 | 0.728 to 0.732 |
| p99 of that load, and lookups that timed out | 2 s, about 2,100 | 0.8 to 1.2 s, 0 to 2 |
| p99 of bursts on 1 cold row, rounds | 17 to 20 | 11 |
| p99 of bursts on 16 cold rows, rounds | 39 to 40 | 29 to 31 |

So the token cost is that of the simulation, but 97% was not within the latency bound. The servers spent 99% of their tokens, so a backlog
from the start could not drain; the warm-up was 0.5 s. Lower loads were not tried. Bursts take 4 to 9 rounds longer than in
simulation, presumably because 300 clients and their servers need the same 32 cores at the same instant.

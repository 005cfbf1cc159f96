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

## Cold starts and takeovers

We expected copies to arrive too late. `simulated_goodput --cold` showed otherwise: at 90% of the roofline, with 200,000 rows and 300 workers,
the slowest lookup took 17 rounds, and coded reads had ended after 40. The real cold start failed on the CPU time of the loads and their
connections. So the aim became fewer loads.

A takeover (`--takeover-round`) showed the same, more strongly. The waiting lookups tell the new leader its hot rows, and it planned 2,000 loads
in its first 10 rounds, with only 97 coded reads. But it counted a backlog of 125 rounds, and every retry, as that round's request rate. At a budget
of 5,000 it made about 13,000 loads, where a cold start needs 1,700 for both groups.

| option | assessment |
|---|---|
| Servers prove their copies fresh | Members could, if heartbeats carried every invalidation. Spares and other groups could not. It adds a safety argument to save one group's loads, about 4 rounds of its tokens, after an outage of 125 to 1,250 rounds. Not built. |
| Servers report their copies, and the leader reloads them | It learns nothing that the waiting lookups do not tell it. Not built. |
| Count only first attempts | The backlog itself would still count as a rate. Not measured. |
| **Halve the counts also after as many requests as the members serve in a half-life** | A count then is the row's share of what the group can serve. |

Loads per round, with p50 / p99 in rounds; one deterministic run each. The first column is 300 rounds from a cold start at 90% of the roofline,
and the second the 600 rounds from a leader's pause at 80%.

| change | cold start | takeover | burst on 16 rows, rounds |
|---|---|---|---|
| Before | 8.9; 5.5 / 15.0 | 13.3; 70 / 237 | 20.9 |
| Counts bounded by the capacity | 8.9; 5.5 / 15.0 | 8.3; 48 / 226 | 20.9 |
| ... and one source per 16 counts instead of 8 | 4.4; 7.4 / 17.3 | 3.8; 44 / 221 | 24.9 |
| ... or per 24 | 2.9; 10.7 / 18.4 | 2.4; 42 / 221 | 29.9 |
| ... or only where a copy is 3 rounds earlier | 4.7; 5.4 / 14.5 | 7.0; 43 / 216 | 20.9 |
| **Kept: 12 counts, 2 rounds on members, and the deletions below** | 4.8; 6.0 / 17.5 | 3.1; 42 / 213 | 19.1 |

Requiring the gain of all servers left lent rounds unused: the p50 at Zipf 1.3 in batches of 8 rose from 13 to 25. Over the whole 3,000 rounds of
the scale model with updates, loads fell from 3.8 to 1.6 per round, and the p99 is 12 rounds.

On 52 real servers with 32 new clients, at 85 and 87% of the roofline, the p99 of the whole 6 s was 31 and 34 ms, and no round was withheld.
480 servers on a machine without spare CPU time withheld 20 to 30% of their rounds in the first seconds.

Uniform load cannot use the spares. A spare can serve only what it has loaded for a token, and no row is read twice.

## Loan reports

Each leader sent each other one a report every 16 rounds: 9,700 per second at 32 groups. The period is now at least 4 rounds per peer, which
bounds them at 1,250. Gossip, or a fixed set of neighbors, would keep the short period, but a very hot row needs every lender.

With 17 groups and one hot row, the longer period alone took 766 rounds for 640 rounds of load. All lenders reported in the same round, so the
borrower used up a period's loans early and refused lookups for the rest. With a phase per leader it takes under 690.

## Constants without effect

Each was set to a neutral value. The workloads were Zipf 1.1 at 98% of the roofline, Zipf 1.3 in batches of 8 at 97%, the moving hot set at 90%,
both bursts and the cold start. Cells are p50 / p99 in rounds at Zipf 1.3, the only sensitive workload, where two seeds differ by up to 12 rounds.
The base was 13 / 28.

| constant | neutral | verdict |
|---|---|---|
| Rebalancing copies, and its retry delay | 10 / 22 | Deleted |
| A separate threshold for tracking a row | 10 / 20 | Deleted |
| A longer delay for coded reads | 16 / 29 | Deleted |
| Best of four servers, by backlog and copy count | 10 / 19 with two. After the deletions above, 3 / 9 with one | Deleted. Each late read draws anyway, and the score kept copies off lent servers, we suppose. |
| The idle price's limit on the backlog | 12 / 25; the burst on 16 rows falls from 20.9 to 16.9 | Deleted |
| A slower decay for commits | `replica3` with 4 updates per round at 60%: 6 / 12 against 10 / 21 | Deleted |
| Separate times for failed loads, unconfirmed loads, trims and expired reports | Not exercised | Derived from the half-life, the calendar and the period |
| Smoothing of the loan demand | 13 / 27 | Deleted, then **restored**: lock step went from 32 / 48 to 42 / 64 |
| The backlog's part in the demand | 24 / 31 | Kept |
| The idle price | The burst on one row takes 16.9 instead of 6.9 | Kept |
| The burst price | No effect here; lock step without copies goes from 38 / 54 to 44 / 67 | Kept |
| The bias towards a written row's copies; its reads per load | That `replica3` load: 700 / 1,114; 246 / 676 | Kept |
| The least share lent per member; the utilization at which loans begin; the price refresh interval; the repeat tolerance | 17 / 30; 12 / 26; identical; 14 / 28 | Kept: they save messages or CPU time, which these runs leave out |

`server_stalls` on 49 servers, p50 / p99 in ms, with the capacity under pauses in thousand rows/s:

| neutral | pauses | 4 limited | 4 distant, and pauses | capacity | verdict |
|---|---|---|---|---|---|
| nothing | 57 / 96 | 38 / 58 | 62 / 101 | 519 | |
| The withheld share | 61 / 118 | 58 / 77 | 67 / 134 | 517 | Kept |
| Its condition of spare tokens | 57 / 98 | 38 / 58 | 62 / 102 | 475 | Kept |
| Its cap on the lag | 56 / 94 | 38 / 61 | 61 / 98 | 516 | Kept for stalls of seconds, which these runs lack |
| The transit margin | 57 / 99 | 37 / 55 | 62 / 105 | 520 | Kept for real clients' jitter at short round trips; not measured |
| The slow penalty | 57 / 97 | 38 / 58 | 65 / 104 | 518 | Kept |

The named constants of the scheduler, copies, loans and membership fell from 94 to 85, not to half. Most of the rest are bounds, or have an effect
in one of these workloads.

## All workloads of `simulated_goodput` in release 0.5.0

The default code on 480 servers with a budget of 500, 2 billion rows, no cache and seed 1; one passed trial each.

| workload | name | roofline | rows per round | of the roofline |
|---|---|---:|---:|---:|
| Uniform | `uniform` | 480 | 433 | 90% |
| Zipf 0.99 | `zipf0.99` | 507 | 502 | 99% |
| Zipf 1.1 | `zipf1.1` | 596 | 590 | 99% |
| Zipf 1.3 | `zipf1.3` | 925 | 920 | 99% |
| Batches of 8 | `zipf1.1-batch8` | 506 | 505 | 99% |
| Zipf 1.3, batches of 8 | `zipf1.3-batch8` | 602 | 597 | 99% |
| Single rows, Zipf 1.3 | `zipf1.3-batch1` | 480 | 465 | 97% |
| 24 servers down | `down` | 566 | 549 | 97% |
| Lock step | `lock-step` | 596 | 569 | 95% |
| The hot set moves every 200 rounds | `moving` | 596 | 555 | 93% |
| 0.4 updates per round (2,000/s at a budget of 5,000) | `updates` | 596 | 557 | 94% |
| 4 updates per round | `updates10x` | 596 | 371 | 62% |
| 4 updates per round, 200,000 rows | `updates10x` | 648 | 475 | 73% |
| 1,920 servers, budget 5,000 | `zipf1.1` | 2,383 | 2,334 | 98% |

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

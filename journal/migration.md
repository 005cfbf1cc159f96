# Migration

## Problem

A table kept its layout and its groups for life. After growing from 3 to 9 servers it still read from 3, and a trained table could reach the code only by an export and an import, with its writers stopped.

## Who copies

| option | result |
|---|---|
| Leased workers inside the cluster | Rejected on paper. A coordinator's thread plans lookups, and a server would need a second flow control. |
| The caller, as in an import | Built. The cluster only ends leases and takes the last two steps. The price: one host's network bounds the speed, and a dead caller loses the copy. Parts, as in a parallel import, are not built. |

## How changed rows reach the destination

| option | result |
|---|---|
| Publish a hidden table after the first pass, and put the changed rows | Rejected on paper. A put chooses a new version, so a compare-and-set would fail across the switch without a competing write. A put with a given version breaks the rule that a version names the epoch of its PREPARE, on which cuts rely. |
| Forward each write from the source's primaries | Rejected on paper: a second replication protocol across pools. |
| Import the changed stripes again | Built. The store already replaced a present symbol, and the write path needs two lines. |

The price is amplification: a changed row costs k lookups and n symbols, where a put costs its holders. Only the hot set matters, because each round copies a stripe once. And the destination is not repaired until its seal, so the
servers that fail during the whole copy must be at most f.

A symbol's slot versions are linear like the rest of it, so the unchanged encoder carries them if each plain symbol has only its own. That is why rows keep their versions, and why the history checker needed no change.
The destination's epochs must then exceed them. A view's epoch may now jump, and only one assertion had assumed otherwise.

Snapshots only record changes. The rows are read from the live table, since whatever changes after a round's snapshot is listed again by the next.

## The pause

A flag on the table would have needed its own rule for roll-forwards, which ignore pauses. A snapshot's final cut already has one. So the pause is a snapshot that keeps its table paused, and its lease bounds it.

Three consequences were not obvious:

- The snapshot must outlive the switch. Without its cut, a takeover at the source can roll an aborted delta forward and acknowledge its retry, although the copy lacks it (`KEEP_CUT` in `migration.pml`).
- A server that has synced for the last time counts as complete. If the rounds went on after that, and it were left out, it would serve an old stripe. So the client decides about the pause before that sync, and a pause that expires later costs the whole copy.
- The source cannot refuse a write at its arrival. A retry must first miss the history, so the moved table stays writable in every respect but the last check.

## Handles

A destination cannot take the source's creation id, because servers treat a changed one as a diverged catalog. So a table has an origin id, and a call that gets "not found" reads the catalog and looks for it. Writes resend the rows whose version is
still 0, which needs nothing from the write path but its contract.

A change of the source's entry during the copy could have been refused, deferred or mirrored. One rule covers resizes, renames and optimizer states: the destination is dropped, and the call begins again. No trainer's call fails for a migration.

## What the tests found

- The entry of a moved table outlived a drop of its successor, and took a snapshot through an old handle. Seed 88 of the first 300 found that.
- The lease of a pause was 30 s instead of 3, because a snapshot's creator renews it as that of any operation.
- A refactoring of the planner lost the one condition that makes a moved table refuse lookups. Only the scenario of a drop failed, so a scenario now reads a later write through the earlier entry.

## Speed

`docs/migration.md` has the benchmark's table, from four cores at a load average of 300 to 400. At 200,000 rows a migration reached 0.71 and 1.15 of an import's rate, and in an earlier run at 150,000 rows 0.69 and 0.66. At a tenth of
those sizes it reached 0.32 to 0.50, because the catalog changes of its rounds take about a second. No profile was taken.

In the earlier run one write waited 1,254 ms. The guess was that the last sync had to write all symbols that the page cache still held, so rounds that do not pause now end with a sync. The slowest of the next run was 415 ms, but that is one run each.

One closed-loop writer of uniformly random rows of 256 bytes, the worst case for a copy by stripes, at a load average of 200 to 600:

| move | rows | writes, rows/s | rounds | result | slowest write |
|---|---|---|---|---|---|
| `replica3` to `simplex15` | 200,000 | 10,000 | 4 | 2.6 s | 0.44 s |
| back | | 35,000 | 6 | 7.0 s | 0.52 s |
| again | | 40,000 | 14 | 19 s, only because the pauses slowed the writer | 0.69 s |
| `replica3` to `simplex15,simplex15` | 50,000 | 5,200 | 14 | 17 s | 1.26 s |
| back | | 1,800 | 8 | 91 s | 9.3 s |
| again | | 27,000 | 11 | Gave up: every stripe changed in every round | 0.95 s |

The 225 servers shared the four cores, and a call of 2,048 rows on them took about a second without any migration. The next section has the likely cause of the 9.3 s.

## What an independent test found

| finding | cause | change |
|---|---|---|
| Simulator seed 740174 read wrong bytes | A late part of an import returned the moved source entry. The checker derives rows from the name, which that entry lacks. A real handle would have read frozen rows. | An import returns the current entry of its origin id. |
| The seal of a late part was refused until its timeout | An idempotent command read no catalog, so it never followed the move. | A refusal is always followed by a read. |
| Idle handles failed for good once the source's pool was down | Only the source could tell them of the move. | One list of the catalog per outage. A timer per call would miss calls with short timeouts, and a list per slow call would add load to an overload. |
| Writes got `kDiskFull` for 30 s after a table had left full disks | The checks for space preceded the answer "moved". Skipping only those turned the error into timeouts, because the leader throttles such a group. | A moved table skips both. |
| The parts of an export never met across a switch | They met by table id. | A waiting part tries each entry of the origin id that has an export's snapshot. |
| The import of a backup failed when its staging table moved | Its handles are bound to the name, and so follow nothing. | It opens them again. |
| Writes waited 3.06 to 3.26 s for a dead caller | The lease had to cover the slowest whole pause. | A lease of 0.3 s that the caller renews, and none once the destination is sealed. A fixed lease of 0.8 s was rejected on paper: each slow sync would cost the whole copy. |

Three more ways to a wait above a second came from reading: the snapshot and the list each had 0.7 s, and one timeout doubled both; a server that stalled in the last sync got 1 s; and one pause could follow another at once.

With a simulated round trip of 60 ms from the caller, no copy fitted into the 150 ms that a pause left it, and 140 written rows/s ended the migration. With 250 ms it succeeds, and the slowest write takes 0.75 s. At 100 ms it still gives up,
with or without the time between pauses, because a pause takes about ten round trips of the caller.

The 9.3 s was probably no pause. On a new cluster of 225 servers on four cores, a client's first call of 2,048 rows took 10.3 s while no migration was running, and the next seven took 0.7 to 1.5 s.
During the migration that followed, the calls took 0.6 to 2.0 s. The guess is that the first call pays for the handshakes among the servers; no profile was taken.

A table of 1,000 rows migrates in 0.60 to 0.82 s. The two snapshots take 130 to 280 ms each, the first catalog change 60 to 120 ms, and the seal with the switch 70 to 140 ms. The lists and copies take about 100 ms together.
The simulator needs 0.42 s without any CPU time, because its eleven catalog changes follow one another, and the cuts wait for heartbeats of 50 ms. Proposing a view at once after each change gained nothing clear (means of ten: 0.60 and 0.58 s), and was not kept.

`KEEP_CUT` has only a test of the stored view. A scripted takeover with an aborted delta passes without the rule too: the new leader is told of no such delta, probably because the holders have erased it before the cut is final.

## A read that needed etcd

Seeds 1210009446 and 1210018902 at efe5e899 failed a read with "timed out accessing the table catalog" while etcd was down. The first guess was that following a migration always needs etcd. It does not: a list then takes the
cached catalog of one leader per pool. Both seeds had retired the last group of a pool, and a retired group refused to answer from its cache, since it may miss its pool's changes. So no leader of that pool answered.
A group now answers if all groups of its pool are retired. Having the client skip such a pool was rejected on paper: the other pools' leaders need not know of the retirement.

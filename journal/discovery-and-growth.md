# Who knows the topology, and how a cluster and a table grow

## Problem

The server list, the layout and a table's row count were constants that every process took from its own file. A client with another
code read zeros, a new spare made views malformed for old clients, and nothing could grow.

## Where the topology lives

| option | finding |
|---|---|
| In etcd, in the catalog | `cluster up` moves ports by rewriting the file, and operators edit it, so there would be two authorities |
| Every node reloads its file on request | A leader could promote a spare before a server's file had it, and that server would refuse the view |
| The coordinators' file, pushed to servers and clients (built) | It is the first frame of a connection, so it precedes every view that needs it |

The first two were rejected on paper. The third was first written with a reload and a broadcast. That was deleted: coordinators
have no state and hand over on SIGTERM, so restarting them is the reload. A server refuses a coordinator with another layout, so
a leader's layout is always the disks', and a new client adopts only a leader's.

A new group stores rows only after a catalog change activates it. Otherwise a table created between the coordinators' restart and
the group's start would wait for it. The first test of a new group failed: its servers took the older imported tables for
incomplete, and waited for each other to rebuild them. A table without a shard in the group is now complete there.

## Cold restores

Terms, commit indexes and table ids all repeat after a restore, and nothing in a copy shows that it is one. Detecting it by a lower
term misses a client that was idle until the term had caught up. So nothing relies on detection: plans and writes carry the
table's random creation id, and caches the random id of the change log. Versions can still repeat, which matters only to a
compare-and-set with a version from before the restore.

## Growing a table

The row count is an input of the base mapping, whose most significant digit is the slot.

| option | cost |
|---|---|
| Reserve capacity | A table at 1/16 of its capacity has one row per stripe: 64x storage instead of 14x |
| One extent per resize, with the base mapping | 10,000 resizes by one row give 10,000 extents |
| A hidden table per extent | A lookup needs one plan per extent, and loses the batch guarantee across them |
| Open-ended extents, with the depth as the most significant digit (built) | Rows of one stripe are only G P ids apart |

An extent keeps the table's bucket size, since the store and the digests address buckets by stripe / B. A table that was
created with fewer than about 256 G P k rows has small buckets, and so more index memory per added symbol.

Measured on 7 servers with 100,000 written rows of 256 B, in bytes of symbol files and checkpoints:

| created with | symbols | MB |
|---|---:|---:|
| 100,000 rows | 233,532 | 112 |
| 1,000 rows, then 10 resizes | 233,354 | 109 |
| 10 rows, then 11 resizes | 233,355 | 116 |

## Following a name

A follower sends a hash of the creation id and the name in place of the creation id. A rename then fails its plans exactly as a
drop does, with no new field, and the client reads the catalog and repeats the lookup.

## Under load

`benchmarks/online_changes.sh` runs each change under load. One run of it, reduced to 7 and then 14 servers at a budget of 500, with
4 workers and batches of 4, on a machine that other jobs loaded:

| case | rows/s | p99, ms |
|---|---:|---:|
| Uniform goodput, one group | 3,239 | 94 |
| Uniform goodput on a new table, two groups | 6,573 | 93 |
| Zipf 1.1, no change | 1,534 | 21 |
| During resizes and replacements of other tables | 1,495 | 18 |
| During the expansion | 1,536 | 18 |
| During a budget change | 1,484 | 17 |

No lookup failed and no row was wrong.

At the [scale model's size](../docs/performance.md#online-changes), every change meets its bounds on tmpfs. On one shared disk, the budget change and the expansion miss the p99 of 100 ms,
and a snapshot delays a write by more than 250 ms. The first guess was that every server syncs each new view, on the same device. A first
run on the disk, with 9% of the CPU time stolen, had a p99 of 216 ms for the table changes, 157 ms for the snapshot, which took 1.03 s, and 520 ms for the budget change.

### The causes on a disk

Sampling the machine every 100 ms refuted that guess for lookups: a view adds a few hundred writes to the 35,000 per second of the updates. The
logs showed the cause. A handover took 13 ms, but left 2 to 5 undecided rows. They were the hot ones, which nearly every lookup has, and each waited
for a roll-forward's syncs. A stopping leader now admits no writes, and its successor had no undecided row. In return, writes wait for
the handover, about 220 ms.

A snapshot's pause included up to two waits for a leader's tick of 50 ms. A catalog change that pauses or resumes writes now gets its view at once.

Each change affects only its own rows of this table. Alternating runs on one shared disk, in ms:

| | before | after |
|---|---|---|
| Budget change, lookup p99 | 164, 54, 264 | 40, 32, 50, 129 †, 71 ‡ |
| Budget change, longest write | 212, 203, 281 | 241, 229, 307, 725 †, 504 ‡ |
| Expansion, lookup p99 | 113, 82, 307 | 36, 33, 41 |
| Expansion, longest write | 161, 128, 415 | 253, 212, 253 |
| Snapshot, longest write | 208, 182, 141 | 101, 120, 117, 203 †, 352 ‡ |

† Another job ran by mistake. ‡ 5 to 14% of the CPU time was stolen. With no change, the longest write took 98 ms, and 146 ‡.
The pause still spans the etcd writes of the seal and of a view, on the disk that 450 servers sync; their share was not measured.

At a budget of 100, where tokens are the limit, the uniform goodput was 21,187 rows/s on 240 servers, and 42,652 on a new table after the
expansion to 480: 2.01 times, in one search each.

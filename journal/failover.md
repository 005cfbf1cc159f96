# Catalog changes, takeovers, partitions and rebuilds

The [promise check](promise-check.md) and the [simulator](simulator.md#not-fixed) left these misses. Real runs shared a
32-core VM with other jobs, at load averages of 70 to 430.

## An import and an eviction could together exceed the limit

The client checked the servers that it had left out, and the leader those that it evicted. Nobody checked the union until
the first fence after the publication. Reading found two more windows: a new leader counted a silent member as a copy, and a
server reported a rebuilt table before the record of that was synced.

| option | assessment |
|---|---|
| Send the left-out set to each leader before publishing | A takeover forgets it. |
| Store it in the catalog or the view | A new etcd format, and the two keys have no common transaction. |
| Publish, and delay only the acknowledgement | Another client could write to the table meanwhile. |
| **Seal, confirm, publish** | One more enum value and view change. The servers' own records carry the state across takeovers. |

The cost: a new leader with more silent members than the eviction limit evicts none of them, if an imported table exists.

The same poll of all leaders makes a creation and a drop wait for every group. It would be enough for reads if each leader
had merely read the catalog, except that a standby may have read it earlier and take over next. Only a view write excludes that.

## A takeover while etcd flaps

| option | assessment |
|---|---|
| Recover for reads without writing the eviction | Not built. Writes to the dead member's rows are pending, so a new leader would hold back exactly the hot rows. |
| Evict in the claiming view | Not built. It leaves old disks, and failures after the claim. |
| **Keep the serving leader until the standby's own access has been reliable for 3 s** | If etcd is back for all, the leader succeeds first. It only delays takeovers, so it cannot affect safety. |

## Two hosts cut off from each other

Only PREPAREs reveal broken links, and a stalled roll-forward stops all further ones, so a cover of the *known* links is
far from a cover of all. Probing every pair takes 50,000 connections, and host names say nothing of racks or switches. But
a partition is a complete bipartite graph, so the two ends of one link name both sides, with 450 connections.

The slowest write in the simulator, with `simplex7,simplex15` and 7 servers per host:

| partition | one at a time | a side at once |
|---|---|---|
| 1 host from 1, 100 writes/s | 5.0 s | 0.56 s |
| 1 host from 1, 1 write/s | 2.1 s | 0.58 s |
| 5 hosts from 2, 100 writes/s | timeout at 20 s | 0.57 s |

## Takeover time

480 servers, 300 workers, 60,000 rows/s and 200 updates/s; one run per figure.

| build | fault | leaders recovered | lookups resumed | worst lookup |
|---|---|---|---|---|
| before | pause | 0.51 s | 1.0 s | 1.35 s |
| before | SIGTERM | 0.47 s | 0.9 s | 1.09 s |
| standbys probe twice as often while suspicious | pause | 0.46 s | 0.8 s | 0.88 s |
| the same, with the lease release | SIGTERM | 0.29 s | no gap | 0.07 s |
| also no roll-forward for replicated deltas | pause | 0.48 s | 0.55 s | 0.73 s |
| the same | kill | 0.46 s | 0.5 s | 0.66 s |

At 150,000 rows/s the machine had no CPU to spare, and two runs, before and after the first change, never recovered from the
backlog. With the final build, lookups resumed 0.55 s after a kill and the worst took 1.09 s; p99 was 142 ms before it.

The gap between recovery and service was first blamed on the clients' search for the leader. The simulator, run without
writes, had no gap, and the real leader's counters showed thousands of plans but no completed lookup. Writes during the
outage leave a pending delta on each hot row, nearly every lookup has such a row, and it waited for 64 more syncs and then for its
own backoff. The primary knows when all holders already have the delta. With that report, 30 to 36 pending deltas became 0 or 1.

A closed connection cannot end a lease, since a reset does not prove that the leader has stopped. So 0.4 s is the floor.

**With etcd's leader.** 15 servers and three etcd members on loopback addresses; the group's leader and etcd's were paused
together. The worst lookup took 1.07, 1.16, 1.26 and 1.71 s. With hedged reads and an election timeout of 250 ms instead of
1 s, it took 0.46, 0.47, 0.49, 0.51, 0.73, 0.76, 0.77 and 0.83 s. The two changes were not measured separately.

## The gap after a term opens

In 0.5.0 a takeover cost lookups far more than the leader's log showed. The timeline of one paused leader, at f1f1fd6 with 100,000 rows/s, on a VM
whose host withheld a quarter of the CPU time:

| time, s | event |
|---|---|
| 0.27 | The standby leads: 150 ms of silence, 25 of stagger, 50 of confirmation, its polling and etcd. |
| 0.29 | The term opens, with 18 undecided rows. |
| 0.3 to 0.4 | 1,154 TCP connections open, 64 per row. Single-row writes use datagrams, but their roll-forwards use streams. |
| 0.6 to 1.5 | About 10,000 more open, and no lookup completes. |
| 1.5 to 2.0 | The backlog drains. |

Nearly every lookup has an undecided row, since the hot rows are the written ones. The plan omitted it, and the client retried with a backoff, from the second
retry on over TLS. Those handshakes competed with the roll-forwards that they waited for.

| option | assessment |
|---|---|
| **The leader holds the lookup, during the term's first blocking timeout** | Kept. The queue stays in order, since a gateway's window would hold the later requests anyway. |
| Commit a delta that enough holders report, without preparing it again | Not built. I4 rests on the new prepare epoch, so it needs the model. |
| A shorter takeover timeout | Not built. The detection is a seventh of that timeline, and it protects a loaded leader. |

A timeline with servers that pause in turn showed three more waits:

- A new leader's first view cleared all lag flags, so paused servers were primaries again for 0.54 s. It now inherits them.
- It chose that view before any report, when every member counts as lacking the imported tables. So failed members became unreachable instead of out, which
  stopped their rows' roll-forwards for 0.2 s.
- Of two coordinators, the second delayed its campaign by 25 ms although it had no competitor.

`fault_latency.py --rows 50000 --start-delay 2 --cases pause_leader`, in three alternating runs on an idle 32-core VM, in ms. The changes were not measured separately,
but only the held lookups and the stagger matter in this case.

| build | worst interval's p99 | recovery | slowest write |
|---|---|---|---|
| ab9bf50 | 803; 3,719; 1,155 | 800; 3,700; 1,100 | 682; 2,472; 928 |
| The leader's changes | 651; 586; 537 | 700; 900; 700 | 445; 419; 413 |
| Also roll-forwards by datagram, and streams only after lost reads | 436; 614; 436 | 500; 600; 500 | 364; 535; 359 |

## A crash of all nodes

The [promise check](promise-check.md) found lookups of 44 to 49 s after one. We suspected the servers' start-up, and then the fallback to TLS after unanswered
hellos. Both guesses were wrong: of about 105,000 requests on streams in a traced run, 99% were there for their retry count. One run at f1f1fd6 with a call timeout of 60 s:

| time, s | event | cause |
|---|---|---|
| 0 to 4 | 480 servers start, and both terms open. | |
| 4 to 12 | Almost no lookup completes, and about 97,000 TLS connections open. | Each of the 144,000 old sessions fails one read, and any two retries moved a row to TCP. |
| 12 to 15 | Most of the backlog drains. | |
| 15 to 30 | The machine is mostly idle, and a few lookups wait. | Their servers had dropped the reads. The hedge delay had reached 5 to 24 s, and a batch kept the peak of its loss timeout, a quarter of the call's. |

The test's timeout is 120 s, so that last wait explains 30 of its seconds.

| `--cases restart`, as above, with a timeout of 30 s | worst interval's p99, s |
|---|---|
| ab9bf50 | 19.9; 21.0; 19.9 |
| Streams only after two unanswered reads, and a loss timeout that falls again | 12.2; 11.7; 10.8 |
| Also new sessions to all of a group's servers, at a new term after 1 s without plans; discarded | 12.6; 12.6; 9.3 |

## Thresholds and connection classes

The table in `docs/protocol.md` had 6 rows, and omitted about half of the numbers in the code. It now has those that the coordinators use to judge a node: 30, against a target of 25. Of these, 5 are
settings, 6 define a slow member, 3 the takeover backoff and 2 an idle group. The first rejoin delay and a standby's retry delay became the settle and takeover timeouts.

Six more scheduler constants were set to neutral values in `simulated_goodput`, with one seed each:

| constant | with the neutral value | verdict |
|---|---|---|
| Retries at 1.25 times the token rate | At 150% load, 648 rows per round instead of 649, and 10.4 refusals instead of 10.2 | Deleted |
| Least gain of a new copy | 2.4 times the loads with tenfold updates, and 1.3 times in a cold start | Kept |
| Transit margin of the lag | None in four workloads | Kept, since it equals the 8 rounds for which a polling server leaves reads unread |
| Largest withheld share; backlog of a group with spare tokens; round trips per version | None, in one workload each on 105 servers | Kept, since that workload may not reach them |

`ServerLinks` and `PeerProber` do not use `PeerLink`. By reading, it would replace about 15 lines of each, and need as many for what it lacks: priority and a first
frame on each new connection, and a fixed reconnection interval. Most of `ServerLinks` measures the age of unanswered requests.

## Rebuild rate

Beyond its 3% share, a repair of 64 symbols had to fit within 8 rounds. A direct read waits up to 8 rounds rather than use a
pair, so under load some server of each repair was always further behind, while a fifth of all tokens went unused.

Simulator: one default group at 500 symbols/s, 75,000 rows/s at Zipf 1.1, no updates, 24 empty servers.

| horizon | at random: symbols/s each | tokens used | p99 | hot row's holders: symbols/s each | p99 |
|---|---|---|---|---|---|
| 8 | 124 | 80% | 30 ms | 50 | 36 ms |
| **16** | 416 | 98% | 42 ms | 94 | 49 ms |
| 24 | 424 | 100% | 57 ms | 94 | 62 ms |
| 32 | 427 | 100% | 73 ms | 95 | 82 ms |
| 32 while the mean backlog is at most 10 | 372 | 100% | 58 ms | 96 | 79 ms |
| 16, in 16 batches of 16 | 469, with four times the BUSY replies | 100% | 48 ms | 94 | 55 ms |

From 8 to 16, Zipf 0 went from 157 to 295, Zipf 1.3 from 211 to 704, and 90,000 rows/s from 64 to 77. The readers' median rises from 20 to
33 ms. No setting helps the holders further, probably because every recovery set of a holder contains another
holder, so the 40 that remain are the bottleneck.

On 225 real servers with that load and 100 updates/s, the rate rose from 269 symbols/s (one run) to 489 and 555 (two runs). The
median p99 per 100 ms rose from 28 ms to 61 and 41, and the worst from 41 ms to 130 and 62.

## Scrubber

It was not short of spare rounds. It timed each symbol from the previous one's start, so every timer's lateness added up:
101 symbols/s instead of 103, and 857 instead of 1,000. Counting from due times gives 103 and 1,001 (7 real servers, 10 s,
one run each). A first script showed 97 and 98 for both builds, because it counted its own start-up time.

## Short server queues

Seed 206 timed out a burst of lookups with `queued_reads = 4`. The leader granted 42 rounds ahead, and the servers refused
7,053 reads and served 1,654. With one job at a time beyond the queue, they refused 70 and served 528.

## etcd backups

A periodic backup is of little use, since the next view change outdates it. The useful moment is after the loss of the
quorum, hence the member-local read. Servers log their view and catalog, so etcd could in principle be rebuilt from them; that
needs an argument about views that only lost disks have seen, and was not built.

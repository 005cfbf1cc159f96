# The simulator, and the bugs that it found

## Problem

The protocol's dangerous states need three or four faults in the right order, within milliseconds. Tests on real
processes reach them by luck and cannot repeat them. The servers, coordinators and client core are state machines
behind `Runtime`, `Network`, `FileSystem` and `MetadataStore`, so the same code can run under a seed.
[docs/simulation.md](../docs/simulation.md) describes the result.

## Choices

**Checking linearizability.** A general checker searches over orders, and writes with unknown outcomes make that
exponential. Every result here carries a version, which fixes the order. The hard part that remains is `add`: which
unknown adds does a value contain? With opaque values that is subset sum. So the rows describe themselves: one element
names the last put, and each add increments its own base-4 counter. A read then shows each add 0, 1, 2 or 3 times,
and the check is one pass. The cost is ten adds per element of a row, after which the workload turns to puts.

**Staying within the fault limits.** "At most f servers with lost state until they are rebuilt" needs a notion of
rebuilt, and bit rot can stay hidden for long. Tracking that per server would have copied the protocol into its own
test. Instead a run has phases. Each fixes its f victims, and ends by reading and verifying every symbol.

**A process per seed.** A failed invariant aborts, and probe counters are global. A fork isolates both, and inherits
the layout's tables.

**Aimed faults.** Half the faults follow a chosen message within 2 ms, and many choose among one hot row's holders.
The gain of each was not measured separately.

## Bugs

Seeds are those of the build that found the bug. Any change to the code or the simulator gives a seed another run, so
the bugs that a script can force have a scenario.

| # | seed | symptom | cause | fix |
|---|---|---|---|---|
| 1 | 30 | A read of a table with `UnwrittenRows::kError` failed although it asked for zeros. | The client core cached a table's options by id. A primary relies on the same override, so after a repair it could have built a delta on a random initial value. | The cache compares that option too. |
| 2 | 8 | **Stale read.** | A commit became stable while one holder was unreachable, and the leader forgot it. That holder returned as the only one in sync and reported the delta as pending. The leader took a pending delta of its own term as certainly not committed. | The leader keeps such commits until no holder is unreachable. |
| 3 | 68 | 5 queued reads with a limit of 4; 22 in another seed. | Reserved maintenance rounds share the queue and were counted as reads. | Count reads only. |
| 4 | 2808 | A replica stayed in catch-up forever. | It had become a spare and got another position, with repairs pending for symbols that the new position does not store. | Drop those repairs. |
| 5 | 255 | etcd held a view that was never fenced, forever. | A failed swap was applied after the leader had reread the old view, and the reason for the change had passed. No harm to data was found. | A failed write forces another view change. |
| 6 | 1290 | No write for 5 s with survivable faults. | A server in a crash loop is never silent for an eviction timeout. See also 10. | Three reconnects in quick succession evict it, with backoff. |
| 7 | 1318 | **Acknowledged write lost.** | After a takeover the write was pending on one reachable holder, and could not be rolled forward because another was unreachable. Other holders caught up without it and were promoted. That made the two that had it evictable. | The roll-forward reaches the active holders even if it cannot commit, and promotion waits for it. |
| 8 | review of 7 | **Stale read.** | If all in-sync holders are unreachable, a new leader hears of no pending delta, and promoted a caught-up holder that had discarded its own. | Promotion also requires that in-sync members can decode the position's symbols. |
| 9 | review | **A rejected add took effect.** | `kUnwrittenRow` settled all attempts, but a delayed attempt can arrive after the row's first write. | With an attempt in doubt, the outcome is unknown. |
| 10 | 9 of `parity4,parity8,simplex15` | A new leader did not recover for 2.7 s, with survivable faults. | Recovery needs every active member's fence reply, and a restarted server waits out a lease first. Among 12 servers that restart in turn, one is always waiting. | Once a majority is fenced no older lease exists, so the fence says so and the wait is skipped. |
| 11 | 17041 | **A row was undecodable forever**, after one corrupt disk. | A member that is catching up discards its pending deltas at each view change, and repairs those that turn out committed. It was promoted before that repair, which let an intact holder be evicted; the third copy then rotted. | A member reports itself caught up only with no repair left, and after a sync. |
| 12 | 14512, 19400 | **An imported table could not be rebuilt**, after one lost disk. | An import left out a server that stayed in sync. Before it had rebuilt the table, the leader counted it as a copy and evicted another. | Servers report a missing table, and count as out for the eviction limit. |
| 13 | 499 | Rows were undecodable after one lost disk. | The remaining copy had been corrupt in the previous phase and was repaired. The repair was not synced, and a power loss followed. This cause is inferred from the fault sequence. | Repairs outside a catch-up are synced at once. |
| 14 | 13915 | **Stale read.** | After a power loss, only a member that was catching up knew of a commit, and the leader ignored its report. It then repaired the symbol back to the older version, and still took the delta as contained in it. | Such a member's report can confirm a commit. |
| 15 | 16727 | A read of a dropped table timed out instead of failing with `kNotFound`. | The servers had the new catalog, but the leader planned from the last resolved view, and etcd was down. | The leader also consults the newest catalog that it has read. |

Bugs 2, 7, 8 and 14 need an unreachable member, which takes more than f failures at once. Bugs 11 to 14 each appeared
in one or two seeds of 10,000, and each new run of 10,000 found another, so longer runs are likely to find more.

For 7, committing the delta without the unreachable holder was simpler, but a reader could then see a value that has
fewer than f + 1 copies. Refusing the promotion until the holder returns was simpler still, but one dead server would
have blocked the row forever.

## Not fixed

All three were [fixed later](failover.md), and the exemption for new tables is gone.

**A new table needs etcd once more.** Creation returns when the catalog is written, but each group serves the table
only after a view change, up to about 250 ms later. If etcd fails in between, the table is unreadable until it returns
(seeds 16300 and 18714). Making creation wait for every group would fix that, and make it fail whenever one group has
no leader. The survivable mode exempts tables that were added during a phase with etcd faults.

**A takeover while etcd flaps can stop reads.** In seed 16300 a standby replaced a leader whose view change had been
blocked, and then could not write the eviction that its own recovery needed. The old leader had been serving reads.

**The fix for 12 has a window.** A leader learns of a missing table from the first fence after its publication, and a
new leader only from members that answer. An eviction before that can still leave one copy fewer than f + 1 in sync. The
evicted server keeps its data, but nothing decodes from it.

## Changes to the checks

These checks asked for more than the system promises.

- The exemption for new tables, above.
- The survivable mode first let the leader fail every few hundred milliseconds, which is less than a takeover. No
  system makes progress then, so that mode now fails a coordinator at most once in 2 s. The other modes have no such
  limit.
- The write after the faults had to succeed. In seeds 10736 and 16974 it had an unknown outcome. In the first, its
  first attempt was lost on a connection that a power loss had left half open, and the primary had rejoined too
  recently to know. That outcome is now allowed once, only if the client retried and the primary gave that answer, and a second write must succeed.
- With `unstable_commits = 2` a group commits a few writes a second, so writes timed out from overload (seed 19872, and
  61 of `simplex31`). With that setting the survivable mode no longer requires writes to finish in 5 s.
- Convergence under load required every group to accept writes at the same instant. With a 4 KiB limit on retained deltas,
  three groups rarely did (seed 14640). Writes are now required to be open only once the load has stopped.

## Planted bugs

Removing the leader's epoch check of a `CommitRequest` was not detected in 600 seeds, and appears to be harmless: a
server's requests of the old epoch reach the leader before its fence reply, so recovery inherits them. That mutation was
replaced by one that accepts old fences. No seed of 400 detected that either, so it has a scenario.

## Wrong guesses

- The first fix for 6 counted reconnects per position. A position that alternated between a server and a spare looked
  like a crash loop, and 62 of 1,423 seeds never converged. The count now restarts when the position is out.
- 6 was taken to be the whole cause of slow takeovers. With f = 1 to 3 it is; a code with f = 12 showed 10.
- Reading every symbol was taken to leave a clean disk for the next phase. A symbol in the server's memory hides its
  corrupt copy on disk, so seed 379 had two damaged disks with f = 1. Corrupted servers now restart before that check.
  This may also have been the real cause in seed 499 (bug 13).
- Two scenarios at first passed their reads without entering the state that they name: a symbol file that was
  never written was "removed", and a write ran before the eviction that it was meant to follow. Assertions on probes
  and on the expected error exposed them.

## Runs of release 0.3.0

Release build on a busy 32-core machine. A small seed takes about 0.23 CPU-seconds, and one of the default code 10.

| run | commit | result |
|---|---|---|
| `simulate --seed 5000001 --count 10000 --require-probes` | 2ecdb28 | None failed, in 41 simulated hours and 83 million successful row operations. All 86 probes were reached. |
| `--seed 5100001 --count 300 --layout simplex15,simplex15 --mode survivable` | 2ecdb28 | None failed. |
| `--seed 4000001 --count 20000 --require-probes` | 6066b38 | None failed. |
| `--seed 4100001 --count 2000 --mode outage` | 6066b38 | None failed. |
| `--seed 4300001 --count 200 --layout simplex15,simplex15` | 6066b38 | None failed. |
| `--seed 4200001 --count 600 --layout simplex15,simplex15 --mode survivable` | 6066b38 | None failed. |
| `check_mutations.py --seeds 400` | 8129f2a | All 46 planted bugs were found: 24 by a seed, and 22 only by a scripted test. |

## 100,000 seeds of the quorum protocol

Seeds 1,005,000 to 1,104,999 ran at ab12592 on 20 machines; two machines were stopped shortly before their last seeds. At least 32 failed,
after 10,000 earlier seeds had passed.

| seed | symptom | cause and fix |
|---|---|---|
| 1070482, and about 15 more | Wrong bytes in an imported table | A copy of a disk had the checkpoint from before an import and the log from after it. Imports are not logged, so the table was complete but empty. The log now names the checkpoint that it needs. |
| 1009330, 1014142 | A snapshot of two groups was not of one instant | A new leader rolled writes forward during the pause, before the other group had its cut. A cut is now final only after the seal, so a takeover abandons the snapshot. |
| 1092096 | A row returned to a version that a restore had voided | An old disk saw the second of two restores before it rejoined, and kept the deltas that the first had voided. |
| 1040057, after the first fix | A row stayed unreadable | The leader announced a voided commit to a returning holder. |
| 1033220 | A row stayed closed, and two servers never caught up | A lost delta is abandoned by the next view, and nothing caused one. |
| 1040953 | A lookup hung | Rows that another process read for it did not reopen its window. |
| 1103520 | A round was granted twice | A drained member became a spare while it had grants. |
| 1026048 and others, 1098417 | A write failed after the faults had ended | Errors of the simulator: it matched an outdated message, and did not wait for the next measurement of free space. |

Seeds 2,000,000 to 2,099,999 then ran at 373ceac. None gave a wrong answer. Five failed:

| seed | symptom | cause and fix |
|---|---|---|
| 2089889, 2059882 | Servers never finish their catch-up | Repairs of an unpublished snapshot were discarded; see [snapshot durability](snapshot-durability.md). The first guess, unreported losses on in-sync servers, was a second bug. |
| 2092546 | Rows stay unreadable after the faults end | The view of epoch 110 evicted two servers. The next one still used the failures from before it, and made both unreachable, so they counted as copies and two more were evicted. Only an active member can now fail, and the leader asserts that only a catch-up ends an eviction. |
| 2062599 | A lookup times out with survivable faults | Its client sends nothing for the last 1.8 s. |
| 2067725 | A write times out with survivable faults | Its primary answers BUSY, with `queued_write_bytes = 1`, below the minimum of 64 KiB. It took one write at a time while a holder restarted repeatedly. Such seeds still run, but may time out; a scripted test covers the minimum. |

## 60,000 seeds with gateways, sessions and cluster-owned operations

Two failed at 631496a.

- **3028528 applied an add twice.** The code dates from 0.4.0. The first primary prepared the add, and lagged. The second began a coded read of the row
  in epoch 4, and missed the next term's FENCE. The new leader rolled the first attempt forward and planned that read, so the second primary got the
  add's result, but not its request id. It prepared the add again on top, and a later takeover rolled that forward too. The check of the version's
  epoch missed it, because a delta keeps its version when it is rolled forward. A primary now discards a record that it read under a later epoch.
- **3023754** left a client without a route for 5 s, while its gateways crashed in turn; see [gateways](gateways.md).

An earlier seed, 602173, failed a call on a table whose group the client had not yet heard of. Such a call now waits for the topology.

## 100,000 seeds at fd8a14c

Seeds 4000000 to 4099999. In 4088014 a server stopped on a full disk; see [full disks](full-disks.md#an-exhausted-reserve).

## Probes that few seeds reached

`simulate.small` failed after about 3 of 10 harmless changes, because its 500 seeds missed a required probe.

| Probe | Change | Seeds of 1,000, before and after |
|---|---|---|
| `recovery.lost_delta_abandoned` | A staged fault resets a primary's PREPAREs, restarts the leader, and crashes the primary after its report | 6, 127 |
| `server.import_lacks_symbols` | Only part 0 of an import reaches one server | 4, 160 |
| `copy.loaded_in_other_group` | Seeds with several groups have a reader of hot rows more often | 14, 22 |

Five optional probes that at least 20 seeds reached became required. At that rate, 500 seeds miss a probe once in 24,000 runs.

## Loss timeouts that outlasted their calls

Four of seeds 9100000 to 9199999 failed at 1f80270, each with a call that timed out under survivable faults. None returned a wrong answer.

| seeds | cause | fix |
|---|---|---|
| 9125756, 9138794, 9179144 | A single-row write waited 1 s and 2 s for two lost datagrams, and after a refusal 2 s for their answers. Its timeout was 5 s. The third seed was not traced, and passes with the fix. | Each wait is at most a quarter of the remaining time. An eighth repeated too many writes under overload: 83% of the capacity. |
| 9178014 | A client's first plan spanned a takeover, so its base latency was 0.5 s. The target delay had just been made to follow that, and the loss timeout followed the target: 3.3 s. | The loss timeout ignores the base latency again. The hedge delay in it already covers the path. |

Two more failed among the first 40,000 or fewer from 9200000, at 053ea79. Both failed at 1f80270 too.

| seed | cause | fix |
|---|---|---|
| 9223288 | A client's first plan spanned a takeover, and was the first estimate of its reads' latency. So each lost hedge cost 1.25 s. | That estimate is at most the target queueing delay. |
| 9218530 | With `eviction_timeout_ms` below `lag_timeout_ms`, a leader that had lost its input judged all members before it noticed that. With one more server down and one restarted, its successor could not cover three sets of holders. | A leader changes the view only if it has heard a majority within the shorter of both timeouts. |

Seed 9309322 was a fault of the check. After space is freed, it repeats a write that a full disk refused, since servers measure their space once per second. It did not when an earlier attempt
of that write had met a failed connection, which makes the refusal an unknown outcome. The repetition must succeed, as before.

## A write queue below its minimum in the phase without faults

Seed 420050207 fails at bfa85be: a write of 6 ids of one row times out after 5 s without faults. It has `queued_write_bytes = 1`, which a cluster file rejects, and `unstable_commits = 2`.
So its primary took one write at a time, for about 300 ms each, and answered BUSY to the others. The seed passes with 64 KiB, and also with the default of `unstable_commits`.
The phase with survivable faults excuses such timeouts, as for seed 2067725, but the phase without faults does not. No fix was tried, and the seed still fails.

Seed 1310006751 at e31e2d54 showed where most of those 300 ms went. With `unstable_commits = 2`, hundreds of prepared units waited at the leader, which committed two per 345 ms, so a later write timed out after 60 s.
Without new PREPAREs, members synced the commits only after a quarter of `delta_retention`. They now sync at once at that limit. Any such change gives these seeds another course, so a scripted test covers it:
`BulkWrite.IsNotLimitedToTheUnstableCommitsPerDelayedSync`.

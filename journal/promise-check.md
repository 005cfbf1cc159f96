# Checking the promises on real processes

## Problem

The simulator runs the state machines, but not the sockets, threads, files, etcd or the machine's scheduler. The promises
had to be checked from outside, by what clients send and get back. [docs/promises.md](../docs/promises.md) has the result
and the current figures.

## Design of the check

**What to record.** `bench` already verifies content and freshness, but it only puts, and it cannot tell a rejected write
that took effect. So a recorder on the public client logs every call, and `bench` supplies the load and the timeline.
All recorded clients live in one process, so they share one clock, also on separate machines.

**The checker** is the simulator's (`tests/history`). A review found no way for a wrong history to pass, except where nothing
reads the evidence: a put hides an earlier add that was lost or doubled, and an unread last write can vanish. So adds are
three fifths of the writes, and the check refuses a history in which a row has no read after its last write. Eight
alterations of a real history must each fail with the right message.

**A plain read-back proves too little.** On a healthy cluster it reads only plain copies, and the client hides a wrong parity
symbol by trying another set. The final read therefore asks for each row t times without deduplication, which on an idle
cluster touches all its holders, and requires zero decode failures.

**Unknown outcomes need provoking.** With long timeouts nearly every write completes. Timeouts of up to 20 ms on a tenth of
the writes gave 30 to 190 unknown outcomes per full-size run, and 1,500 per run on separate machines.

**P4** cannot be seen in a client's results. The test compares the servers' symbol counters around one lookup on an idle
cluster. That shows disjoint sets; the scheduler's own tests show the single round.

## Findings

No run had a wrong row, a stale row, a lost write or a budget violation, with the release, ASan and TSan builds and
all code families. These were found:

| # | symptom | cause | outcome |
|---|---|---|---|
| 1 | With 24 servers paused, a few lookups took 3.5 to 3.7 s. | A row may have three attempts. Until the leader suspects the paused servers, all three can include one, and then nothing happened until a silent connection was closed. | Fixed: a hedge older than the eviction timeout gives way to a new one. The first attempt is kept, so a general delay cannot starve the row. The worst lookup fell to 0.39 s. |
| 2 | Takeover took 1.39 and 1.45 s when the leader's host was cut off, and under 0.6 s when only its server links were. | The standby first asked the etcd member on that host, for 1 s. | Fixed: the first attempt of a read gets 200 ms. Then 0.59, 0.72, 1.05 and 1.48 s. The slow ones probably lost etcd's own leader, whose election takes 1 s or more; that was not confirmed. Shortening every attempt but the last was rejected: a dead endpoint can stay last forever. |
| 3 | With 8 of 15 servers down, the error blamed only the coordinators. | A leader without a majority answers nothing. | The message names both causes. |
| 4 | Writes ended with an unknown outcome before their timeout: 169 after a crash of all 480 servers with 24 lost disks, and 19 after a power loss. | A server that rejoins does not receive its peers' request ids, and is the primary again before the client's retry. | Partly fixed: the primary asks other holders. It [still occurs](#the-check-after-the-last-fixes) at full size. |
| 5 | Writes took up to 3.4 s while two hosts could not reach each other. | The leader evicts one server of a broken link at a time, about every 0.8 s, and it returns after 0.5 s. The 7 servers of a host are never out together. | Left. Evicting a whole cover of the broken links at once should fix it. |
| 6 | At 3x overload with a 2 s timeout, completed lookups carried 21,000 to 28,000 rows/s, although 150,000 are sustainable. | The groups admit different lookups. | See [below](#why-goodput-falls-under-overload). [Fixed later](overload.md). |
| 7 | One kill of 24 servers stalled writes for 2.4 s. | 15 healthy servers were evicted 1.2 s later, which reached the limit of 39. The test was deleting 24 stores on the disk that all servers share, which probably stalled their syncs. | Left. |
| 8 | After paused leaders were replaced, throughput fell again for 2 s. | Not established; the CPUs were 95% busy, half with other jobs. | Left. |
| 9 | With 24 servers paused and no idle CPU, the coordinators deposed each other four times in 4 s; lookups took up to 7.5 s. | Probably the leader got too little CPU to renew its lease, and each successor inherited the backlog. The test's raised share of the CPU adds to that. With idle cores the same scenario had no takeover. | Standbys now [back off](write-protocol.md#takeover-backoff). The overloaded run was not repeated. |
| 10 | The scrubber reads about 90 symbols/s at most, on 7 servers at the default budget. | Probably the few spare rounds per heartbeat that it draws on. | Left. A pass over 62 million symbols would take 8 days, not 7. |

**On 4.** The tests first required that no call with a long timeout fails, and this failed them. The answer is safe and
the protocol documents it, so for a while they accepted and counted exactly that error. The primary now
[asks the row's other holders](write-protocol.md#request-ids-after-a-rejoin), and the tests accept no such failure again.

## Wrong guesses

- The first full-size runs had a p99 of 0.3 to 1.4 s *before* any fault, at a load average of 80 to 110 from other jobs.
  Linux's autogroups give each session an equal share. Each node is its own session while all 300 workers share one, so
  contention starves the workers first. The published runs raised the test session's share (`/proc/self/autogroup`, -15).
  The machine was also quieter and the build newer, so the effect of that alone is unknown.
- The corruption test first scrubbed every 5 s at full size too. 450 scrubbers saturated the one disk, and there were 441
  evictions in two minutes. The damage was repaired and the history was linearizable, but the run was stopped before the
  cluster was healthy. The test now has a smaller table and a period that grows with the server count.
- The hedge budget looked like the cause of 1, but a worker had spent 14 of its initial 64 hedges.
- The first rebuild rate, 117 symbols/s per server, included seconds after the load had ended. It is now sampled within the load.
- Audit logs are not synced, so a power loss erases them. They must be checked before it.
- SIGKILL keeps the page cache, so only the power losses on separate machines, and the simulator, test the syncs.

## Second review of the changed checks

A check that was changed after it failed was reviewed from the history, independently of its author. The question was
whether it still requires all that is promised.

| change | verdict |
|---|---|
| Simulator: new tables may be unreadable in a phase with etcd faults | Sufficient, given the documented limit. It covers the whole phase of 1 to 3 s, not only 250 ms, but the rows read are still checked, and all tables must be readable afterwards. |
| Simulator: at most one coordinator fault in 2 s in the survivable mode | Sufficient. Only progress is exempt; the other modes check safety at any fault rate. Now stated as a limit. |
| Simulator: the final write may have an unknown outcome once | **Too weak; repaired.** A write that retried until its timeout has the same code, and passed if a second write succeeded. The repair passed only the forgotten-request error; since the fix of finding 4, none passes. |
| Simulator: no 5 s limit on writes with `unstable_commits = 2` | Sufficient. No write rate is promised. It affects about one seed in nine, and their final write must succeed. |
| Simulator: writes must be open only once the load has stopped | Sufficient. The survivable mode still requires writes to finish under load. |
| Simulator: six optional probes in the 500-seed test | Sufficient. Two have scenarios and one a storage test that assert the probe. Unit tests cover the logic of the other three, except for the server's reply to a missing delta. Only a long run requires all six. |
| Fault tests: the forgotten-request error is accepted | **Too weak; repaired.** It was accepted in every scenario, and `bench`'s first error stood for all its failed writes. The repair required a rejoin during the run, and no write at its timeout; since the fix of finding 4, the error always fails. |
| Fault tests: a smaller table and a longer scrub period for corruption | As strict. The quick scale is unchanged, and the full one damages the same 24 servers. Before and after, the required repair count is only a lower bound on the damaged symbols. |
| Cluster tests: decoding replaces the symbol count after a rebuild | Stricter, since it compares content. See below. |
| Cluster tests: process group and ignored SIGHUP replace the session | Right for servers. **Too weak for coordinators and etcd; repaired**, since they still need their own sessions. |
| Client test of the read window answers the small plan | As strict. Every assertion remains, and a new test covers the requests that wait for an unanswered plan. |

**The missing symbol is all zeros.** With `simplex7`, 600 rows leave 9 of the 609 slots of 203 stripes empty. Each of
the 7 servers was erased and rebuilt in turn. Five went from 203 to 202 symbols and two to 201, and their files had held
exactly 1 and 2 all-zero symbols. With 609 rows no symbol was all zeros, and every count stayed at 203.

## Why goodput falls under overload

Each leader admits its part of a lookup independently. If it can admit a fraction p of the parts, about p² of the lookups
complete in two groups, and the other tokens go to lookups that time out. One group shows no such loss.

`simplex15` at 500 symbols/s, 8 workers per group, Zipf 1.1, no cache, 22,500 rows/s offered per group for 6 s, and a 2 s
timeout. Rows/s are those of completed lookups; a range is three runs. The machine was busy.

| groups | client | rows/s per group, 64 ids | 16 ids | BUSY replies per group, 64 ids |
|---|---|---|---|---|
| 1 | current | 10,600 | 8,100 | 26,000 |
| 2 | current | 6,400 to 6,500 | 4,100 | 49,000 to 52,000 |
| 2 | a part skips the backoff after BUSY if it has no row yet and another part has | 9,100 to 9,400 | 6,400 | 82,000 to 91,000 |
| 2 | the same, for one batch per client and group at a time | 6,900 to 7,100 | 4,100 | 54,000 to 59,000 |
| 2 | current, closed loop with 8 lookups per worker | 10,200 | | 7,600 |

With the current client and 64 ids, the servers spent about 99% of their tokens with either group count. At full size, p
is about 0.25, which predicts about 42,000 rows/s against the 21,000 to 28,000 measured. The rest is probably `bench`'s own
queue: a worker holds 27 lookups there and starts the oldest waiting one next, with most of its timeout spent. That was not measured.

Neither change was kept. The first gains 43%, but if only one group is overloaded, every lookup skips the backoff
against that leader, and an overloaded leader loses its lease (finding 9). The second is safe and gains under 10%. A
better fix is a priority in the plan request, such as the lookup's start time, so that all leaders admit the same lookups.
That changes the wire format and the scheduler. In the closed loop, 43 lookups still timed out, as BUSY retries have no
order.

## The check after the last fixes

Commit 58377e4, on a machine that also ran the test suite. Load averages were 120 to 370, and in several runs
lookups took over 10 s before the fault. Six runs reached their final checks, with 176,724 row operations.

| fault | failed `bench` calls | worst lookup |
|---|---|---|
| 24 killed at random (2 runs) | **35 writes**; none | 15.8 s; 13.3 s |
| 24 holders killed | none | 0.50 s |
| Both leaders killed; paused | none | 12.8 s; 6.6 s |
| All nodes killed and restarted (2 runs) | **8 writes; 55 writes** | 16.2 s; 8.5 s |
| The same with 24 lost disks | **61 writes** | 9.2 s |
| 24 disks erased and rebuilt | none | 24.6 s |
| 3x overload, 2 s timeout (2 periods) | most; 27,000 and 8,000 rows/s completed | 3.0 s |

The bold entries failed their test; the cause was [fixed later](write-protocol.md#repeated-commits-erased-the-write-history).
No safety check failed. `simulate --count 10000 --require-probes` passed with no optional probe; the rarest
probes were reached by 1, 3 and 10 seeds, so another build may miss one.

**Finding 4 is not fixed at full size.** The kill test and the crash test both failed on "no longer remembers the request".
A failed call ends a test before its history check, so both were run again with that assertion printed instead of
raised, to reach the safety checks. That change was not committed. The kill test then had no failed call, and both
crashes had some: 55 writes with no lost disk, and 61 with 24. Those two began with a median p99 below 30 ms, so starvation
is not needed.

The stated limit does not explain it. In the first two runs, at most 62 of a group's 225 servers rejoined, and a row has 64
holders, of which the primary asks only those that did not. The likely cause, from reading and not confirmed:

1. One lagging member reports a delta as unstable, which the others have already folded.
2. The next view change inherits that commit and announces it to all holders.
3. Those that folded it take it for a commit without a PREPARE, and `DeltaLedger::mark_committed` makes them forget
   their history through the start of the epoch. So all peers refuse together.

The simulator accepts an unknown outcome during faults, so it cannot see this. A scenario for these steps comes first.

**Overload causes evictions.** With no idle CPU, each group had up to 80 rejoins and 150 epochs in a minute, which began
before any fault. A restart of all nodes also evicted over 10 healthy servers per group.

**One run was lost to a moved port.** While all nodes were down, another program took ports of the cluster, and `cluster up` moved
them. The running clients kept the old addresses, so their writes to those primaries waited. The run was stopped, and
the crash with lost disks was run alone.

The rebuild ran with one set of 24 disks instead of three. Paused servers, old copies, corruption and the etcd outage
were not repeated at full size.

## The check of version 0.2.0

A checker that wrote none of the code ran all 34 fault tests at full size at commit 4aa9de2, on an idle machine, and all passed.
The server kills and both leader faults then passed twice more at 5d8f083. That release's `docs/promises.md`
has the figures. Nine in ten of `bench`'s reads used UDP. At 5d8f083, 3 of the simulator's seeds 700001 to 730000 failed.
Every probe was reached, but `delta.pending_replaced` by only 4 seeds, and by none of the first 10,000.

| # | symptom | cause | outcome |
|---|---|---|---|
| 11 | With both leaders paused, about one worker's share of the lookups waited up to 3.6 s, until the old leader resumed. The test passed. | A call ended with a plan request unanswered, so the leader checks stopped. New lookups waited for that plan and restarted no check. | Fixed in bff5aca, whose unit test fails without the fix. The worst lookup then took 0.92 and 0.95 s. |
| 12 | **A stale read** in seed 716500 (`replica3`). | All nodes lost power 0.12 s after the cluster's first leader started, before any disk held a stable index. The required index was therefore 0, and a wiped disk passed as current. The row's other two holders were down, so nobody reported the acknowledged delta. | Fixed in e123590, at the [second attempt](#the-repeat-after-finding-12). Rejecting every disk without an index would have stopped a group that crashes before its first one. |
| 13 | BUSY until the timeout under survivable faults: a write in seed 711452, and a read in seed 717727. | Not established. The seeds have `queued_write_bytes = 1`, and `queued_reads = 4` with `token_burst = 1`. | [Fixed later](backpressure-and-outages.md). |
| 14 | Up to 4 healthy servers were evicted in the leader tests. | It happened as the 300 workers exited, 5 s after the takeover; probably a lack of CPU time. | [Confirmed and fixed later](backpressure-and-outages.md#evictions-when-300-workers-exit). |

**Not checked on real processes under faults:** imports, parallel or not, catalog changes, and lost datagrams. The simulator
covers them. The rolling restart records a history across two handovers, but they come after `bench` has ended, so only a
scenario bounds their latency. Likewise, only scenarios assert goodput under overload. No test asserts P5. The leader test
resumes the old leader within seconds, which is why finding 11 did not fail it.

| changed test | verdict |
|---|---|
| The crash test's model uses a corrupt symbol's tag | As strict. The tag replaces a wildcard, and the prefix must still include every synced change. |
| `RollForwardDoesNotRepeatAPreparedDelta` holds PREPARE replies | As strict. The assertions are the same, and a new test keeps the old timing. |
| The BUSY test expects exactly 10 retries | As strict, for the new contract in which the leader sets the delay. |
| Reservations may reach 16 rounds further | As strict. It is still an equality, and follows the documented aging. |
| The overload harness gives competitors a deadline of 50 rounds | **Too weak; repaired in 3fc478b.** The latency test passed with a horizon of 60, and now fails with it. The starvation tests keep the deadline, so competitors that abandon lookups with long timeouts are no longer covered. |
| `detector.partition_side_evicted` is optional in 500 seeds | Sufficient. It is a new probe, 73 of 10,000 seeds reach it, and three scenarios count its evictions. |
| The simulator's final write may be forgotten once | Weaker, within the documented limit: only that error, only with a shortened history, and the second write must succeed. |
| The simulator no longer excuses reads of new tables, and rejects reads of dropped ones; the cache gap test has no reset flag | Stricter. |

Reading found no safety hole in these three changes:

- **A commit without a roll-forward.** The delta is durable on every active holder and none is unreachable, so every later
  recovery selects it. No planted bug removes the condition on unreachable holders.
- **`LeaseRelease`.** The leader discards its promises before it handles another request, and a server accepts the release
  only on the connection of its current leader.
- **A PREPARE logged without its delta.** The pending delta is earlier in the same log or in the checkpoint.

## The repeat after finding 12

At 886c598, all 34 tests passed at full size, with 652,430 recorded row operations and no wrong or stale row, lost write or
budget violation. Other jobs shared the machine. Seeds 1 to 10000 passed and reached every probe, and seed 716500 passed.

**The first fix was incomplete.** In 886c598, a leader admitted writes once every *active* member had synced a stable index.
Reading found two gaps, and scenarios reproduced both with `simplex7`, three servers down from the first epoch, and one erased disk:

- After a power loss, only those three and the erased server start. All report stable index 0, so the erased disk passes. The
  acknowledged write was still missing 10 s after all servers had returned.
- The unreachable one of the three returns, takes a write at once and loses its disk. Its required index is still 0.

e123590 records a required index of 1 in the view instead. Both scenarios (`degraded_start_test.cpp`) and seed 716500 pass with
it, as do seeds 1 to 10000. The full-size tests were not repeated on it. That index rejects an empty disk only: by reading, an old copy in the first
scenario would still pass, since no member that answers has a newer stable index.

**That gap was real, and the first two fixes had missed the cause.** With an old copy in place of the erased disk, the scenario
lost an acknowledged write. A new leader took the stable index from any majority, but members that were out or unreachable
when it advanced count towards a majority and know nothing. No degraded start is needed for that.

| option | verdict |
|---|---|
| Record each member's real index in the view | The view changes rarely, so any later copy passes. |
| Require a majority plus f replies | Safe, but a `simplex15` group could not change leaders with 5 to 7 servers down. |
| Require f + 1 replies from members that have been active since the highest reported index | Safe, but if all members were unreachable in turn, one dead server would block the takeover for ever. |
| **Either of the last two** | Kept. Until it holds, the leader also removes nobody, which would discard such members. |

## A review of the disk check

A checker that wrote none of the code read the coordinator and the server at 2bfd3eb against these invariants:

1. An acknowledged write is durable on at least f + 1 holders that are in sync or unreachable.
2. A disk that lacks it fails the disk check, or a current holder reports its delta. **Broken: findings 15 to 17.**
3. A member is promoted only with every committed and pending delta of its rows.
4. Leases do not overlap, and a row has one primary per epoch.
5. A holder that lacks a committed request id has a forgotten index at or after that commit.

Scenarios reproduced each finding with one lost disk. `old_copy_test.cpp` keeps those of the fixed ones.

| # | symptom | cause | outcome |
|---|---|---|---|
| 15 | **An old copy served a stale row indefinitely, with a current holder in sync.** | The stable index reached only the row's holders, which were down at the takeover. They no longer reported the delta, and the new leader required the previous index. "Would have received" is not "has synced". | Fixed in three parts, and a scenario fails without each. Folds wait until all active members have synced the index. A holder reports a stable delta again if the view requires less of another holder, and if it was unreachable itself. |
| 16 | **A lost write**, 5 s after it was acknowledged. | "A majority plus f" counted two spares, which knew nothing of what their positions had received. | Fixed: they count as silent. |
| 17 | **A lost write**, from a copy that was 10 minutes old. | The leader and all three holders crashed 0.1 s after the write. The copy returned first and passed, since an idle group's indexes do not move. An evicted holder caught up from it, and the last current holder was then evicted. | Fixed, [at a cost in availability](#restarted-servers-wait-for-their-peers). Nothing tells this from a current disk whose last peer is lost for good. |
| 18 | No takeover with two of three `replica3` servers up, one of them just demoted. | Only one member had been active since the stable index. | Fixed: replies from all members in sync or unreachable suffice. If a member in sync is silent and the third has just returned, the wait is needed; that is now a known limit. |

For finding 15, a second stable index, logged and then confirmed, would need no report of stable deltas. It was not built: it
changes the log format, and doubles the time for which commits are pinned.

Since e123590, `ErasedDiskIsDetectedRightAfterTheFirstWrite` passed even when the leader admitted writes early, because the fixture
did the waiting. It now starts without that wait, and fails with that planted bug.

### Restarted servers wait for their peers

| option for finding 17 | verdict |
|---|---|
| State it as a limit | It loses an acknowledged write with one bad disk, and a damaged log tail has the same effect as a restored copy. |
| Never evict an unreachable member | Keeps the write, but the row is stale meanwhile, and no spare could replace such a member. |
| A restarted server checks its view for rows with too few holders in sync | Needs no message, but also blocks a restart under a leader that remembers every commit. |
| **The leader tracks whose deltas it has recovered, and says who may start to serve** | Kept. Only a server that restarts under a new leader, past the eviction limit, waits. |

A report alone is not enough: the reporting holder can fail before its roll-forward, and the next epoch forgets the delta. So a
member counts once the roll-forwards are replicated. The simulator had given old copies only to phases with fewer faulty servers
than the distance; now all unlimited phases get them. 2,000 such seeds did not find the bug, so two scenarios cover it.

## A review of the verification of restarted servers

A second checker that wrote none of the code read the protocol changes from 7272e46 to e647807. The fix of finding 17 had three
gaps. Each **lost an acknowledged write** with one old copy, while the last current holder had the write as a pending delta.
`verification_test.cpp` has a scenario for each, and each fix has a planted bug that its scenario detects.

| # | cause | fix |
|---|---|---|
| 19 | The current holder reported alone and failed, and the old copy reported in a later epoch. That made f + 1 reports, but the delta had been "replicated" only to its source, and the leader had forgotten it. | A report outlasts its epoch only once its pending deltas from earlier terms have committed. |
| 20 | A member had caught up before the write and was not yet promoted. It dropped the pending delta at the takeover, and was promoted because the unverified old copy was in sync. The two then verified each other. | Only members that serve count for the recovery set that a promotion needs. |
| 21 | The old copy had an earlier pending delta on the same base version. Its roll-forward raised the prepare epoch, so it won against the acknowledged delta when the current holder returned. | While a holder is unreachable, a roll-forward waits for enough reports or a holder that serves. |

The simulator's seeds had found none of these, so `holder_faults_test.cpp` confines random faults to one row's holders and the
leader. Its prototype failed 553 of 12,000 seeds with the three bugs planted, and none without. The committed test runs 200
seeds, of which 6 fail with finding 19 planted. 2,000 simulator seeds pass.

| also checked | verdict |
|---|---|
| Starting a lost holder with an empty disk | Ends the wait; a scenario covers it. The return of an evicted holder does not, which the known limit now says. |
| An unverified primary, failed compare-and-sets, the write history | Sound by reading: a row with an unreachable holder takes no request, and otherwise all its holders have reported. |
| A server that kept serving | Sound by reading: it has every acknowledged delta, and reports it in each epoch in which plans use it. |
| Lease promises | Sound by reading: the reply carries the remaining time, which the leader counts from before it was measured. |
| Withheld rounds | Sound by reading: each is taken from the calendar once, and erased when it is handed out. |
| Write invitations | Sound by reading: they only end a backoff, with the same request id, and never while an attempt is awaited. |
| Merged datagram reads | Sound by reading: the term and the snapshot must match, rounds are absolute, and pins are renumbered. |
| Log growth and checkpoints | Sound by reading: a batch header names only a file size that is already synced. Checkpoints changed only in timing. |
| `OldCopyReturnsAfterACurrentDiskAndAnotherTakeover` expects `kUnavailable` first | Justified: one restarted holder cannot be told from an old copy. It still fails without the fold wait, and each other part of the fix of finding 15 still has a failing scenario. |
| The other changed tests | As strict as before. |

## The check of version 0.3.0

Two checkers that wrote none of the code ran it. At 8129f2a, the first found finding 22 in seeds 2200001 to 2230000. The other
29,999 passed and reached all 84 probes, 3,000 outage seeds and 40 of the default code passed, and all 46 planted bugs were found.

At 37ed792, the second ran the 42 full-size fault tests, four of them twice, and the quick set under ASan and TSan. All passed, as
did 20,000 new seeds and 2,000 outage seeds. Of 200 seeds of the default code, 2 failed. No run had a wrong or stale row, a lost write or a
budget violation. That release's `docs/promises.md` and `docs/simulation.md`
have the figures and commands.

| # | symptom | cause | outcome |
|---|---|---|---|
| 22 | A lookup timed out in seed 2212202. | A deposed leader answered a waiting import part with `kOk`, which kept that client from looking for the successor. | Fixed in f65add4. The seed and the new scenario fail without the coordinator's half of the fix. Both pass without the client's half, which concerns catalog and error replies, and is sound by reading. |
| 23 | A write timed out after 5 s under survivable faults, in seeds 2700013 and 2800119 of the default code. Reads continued. | Writes reopen only when every active member, even one that is catching up, has answered the fence and the roll-forwards have committed. Each eviction or rejoin starts that again. | Fixed by [evicting stragglers early](staggered-failures.md), with the simulator's check unchanged. |

**On 23.** Seed 2700013 delays 21 servers, and has 21 view changes in 4.75 s. Nine only readmit servers, some of them still
delayed: `propose_if_needed` allows that four heartbeat intervals after the last view, whether or not writes have reopened. In a
scratch copy, such additions waited for the roll-forwards. The seed then passed, with other faults, but no write committed for
3.2 s, so that is not a whole fix. Seed 2800119 has a crash, pause or full disk about every 60 ms, and an eviction timeout of 400 ms.
Small codes have too low an f for such fault rates, which is probably why their seeds pass.

**The lease bugs.** `check_mutations.py` credits `skip_lease_wait` and `skip_lease_wait_after_restart` to an unrelated scenario that
fails first. `RestartedServer.KeepsTheLeasePromiseThatItHasForgotten` fails with each too.

**No reconnection storm.** No test asserts this, so the machine's TCP counters were sampled every 100 ms. Killing both leaders
caused 1,900 and 2,800 connection attempts in 2 s, and under 10 in the next second. Pausing them caused under 30.
After all nodes were killed, 5,000 to 6,000 attempts/s were refused, and up to 18,000 in the first second. Once they restarted,
up to 73,000 connections/s were accepted. `ListenOverflows` never grew.

## The check of the straggler rules

One checker reviewed [the change](staggered-failures.md) and wrote its real-process test, and another ran everything once at 2ecdb28. No test or
seed failed. But latencies were higher than at 37ed792, before the faults too:

| figure | 37ed792 | 2ecdb28 |
|---|---|---|
| Median p99 before a fault | 26 to 59 ms | 41 to 121 ms |
| 24 killed or paused: recovery; worst lookup; worst write | 0.1 to 0.8 s; 0.42 s; 0.81 s | 0.2 to 0.4 s; 0.43 s; 0.69 s |
| Leaders killed or paused: recovery; worst lookup | 1.3 to 1.4 s; 0.93 s | 2.0 to 2.3 s; 1.28 s |
| Rebuild: symbols/s; median p99; worst p99 | 134 to 287; at most 50 ms; 96 ms | 118 to 299; 71 to 161 ms; 362 ms |
| Rolling restart: intervals above the bound | 6 of 157 | 21 of 149 |

The runs were hours apart, and the host withheld 5% of the CPU time in one sample of the second. The change does not touch the read path,
and no straggler verdict appears in the logs of the leader, overload or etcd tests. The test that kills both leaders was then run three times with
each build, alternately, and showed no clear difference. The rebuild test was not compared in this way.

| build | median p99 before, ms | worst lookup, s | recovery, s |
|---|---|---|---|
| Before the change | 26; 32; 27 | 0.86; 0.91; 0.89 | 1.3; 1.5; 1.4 |
| 2ecdb28 | 41; 30; 31 | 1.00; 0.88; 0.84 | 1.3; 1.3; 1.4 |

## Release 0.3.0, measured on one machine

The full scale: 480 servers at 500 symbols/s, 300 workers without caches, 150,000 rows/s at Zipf 1.1, 200 updates/s and
50,000 rows of 4 KiB. The latency bound is 100 ms. All servers share one disk of an otherwise idle 32-core VM, whose host withheld about
5% of the CPU time. p99 is taken per 100 ms. Before the faults, its median was already 41 to 121 ms, and single writes took up to 0.97 s.
[Other runs](#the-check-of-the-straggler-rules) had lower latencies, before the faults too.

At commit 2ecdb28, all 46 tests passed. The 755,418 recorded row operations and 38 million rows from `bench` had no wrong or stale
row and no lost write. The audit logs had no violation, and lookups failed only in the overload or with all of a row's holders down.
The 41 tests of the quick set passed with ASan and UBSan, and with TSan. Each row is one run, unless stated.

| fault | p99 within the bound after | worst p99 | worst lookup | worst write |
|---|---|---|---|---|
| 24 servers of a group killed at random | 0.4 s | 0.23 s | 0.29 s | 0.64 s |
| 24 of the hot row's holders killed | 0.3 s | 0.25 s | 0.27 s | 0.69 s |
| 24 paused at random | 0.2 s | 0.36 s | 0.37 s | 0.54 s |
| 24 of the hot row's holders paused | 0.2 s | 0.42 s | 0.43 s | 0.57 s |
| 24 killed and their disks erased (3 runs) | 0.4, 0.8 and 3.8 s | 0.30 to 0.34 s | 0.30 to 0.37 s | 0.78 to 0.92 s |
| 24 killed, 150 ms apart | always | 0.07 s | 0.07 s | 0.81 s |
| 24 paused, 150 ms apart | always | 0.08 s | 0.11 s | 1.73 s |
| Both leaders killed | 2.3 s | 1.22 s | 1.28 s | 0.98 s |
| Both leaders paused | 2.0 s | 1.05 s | 1.05 s | 0.81 s |
| 24 killed, 150 ms apart, and their leader halfway | over 4.9 s | 1.85 s | 1.93 s | 2.40 s |
| 24 paused, 150 ms apart, and their leader killed halfway | over 5.8 s | 4.69 s | 4.72 s | 3.43 s |
| All nodes killed and restarted; the same with 24 lost disks | over 5 s | 9.2 s; 10.5 s | 9.8 s; 10.6 s | 10.3 s; 10.9 s |

- **Takeover.** No lookup completed for 0.4 s. The open loop's backlog drains only at the spare rate, so p99 recovers later. Each
  group changed its leader once, and one healthy server was evicted. While servers failed in turn, the gap was 0.9 s for kills, and 2.7 s
  for pauses: that takeover ended only after the last pause.
- **Reconnection**, at commit 37ed792. In the 2 s around the kill of both leaders, the whole machine made 1,900 to 2,800 connection attempts
  (`ActiveOpens` in `/proc/net/snmp`), which is under 10 per worker. No listen queue overflowed, even after all nodes restarted.
- **Rebuild.** Under load, 24 empty servers each rebuild 118 to 299 symbols/s. The median p99 was 71, 122 and 161 ms in the three
  rebuilds, the worst 362 ms, and the worst write 2.8 s. Five healthy servers were evicted. If the rate scales with the budget, a 256 GB server
  at 5,000 symbols/s takes 6 to 15 hours as one of 24. That is a projection.
- **Rolling restart**, 24 at a time: p99 exceeded the bound in 21 of the first 149 intervals. The worst lookup took
  0.25 s, and the worst write 0.65 s.
- **Degraded reads.** With 0, 24, 25, 39, 40 and 63 holders of a row down, t - down repeats of it took under 19 ms, and at
  most one symbol from each server. A group with 168 servers down was healthy 1.7 s after they were started.
- **Without etcd** for 60 s, no call failed. p99 exceeded the bound in 3 of 595 intervals, with at most 129 ms.
- **Overload.** At 675,000 rows/s, three times all tokens, and a 2 s timeout, completed lookups carried 220,000 rows/s. In two
  periods of 8 s, 1 and 12 writes failed, 14 healthy servers were evicted, and no node used more than 29 MiB.

## Release 0.3.0, measured on separate machines

`simplex7,simplex15` with 112 servers on 16 VMs, three more VMs with a coordinator and an etcd member each, and the recorder
and 3,000 rows/s on another, at commit 4aa9de2. The round trip is 2 ms or more. The 495,714 recorded row operations were
linearizable, and no lookup failed. The partitions and power losses came from outside the VMs, so `tests/faults` does not
repeat them.

| fault | worst lookup | worst write |
|---|---|---|
| One host of 7 servers cut off, both ways or one way; paused; or without power | 38 to 45 ms | 0.40 to 0.67 s |
| Two hosts cut off from each other only (3 runs) | 31 ms | 0.66 to 0.72 s |
| The leader killed, paused, or unable to send to the servers | 0.39 to 0.58 s | 0.48 to 0.57 s |
| The servers unable to send to the leader (3 runs) | 0.53 to 0.80 s | 0.70, 0.76 and 1.07 s |
| The leader's host cut off, with its etcd member (6 runs, 4 with etcd's leader) | 0.45 to 0.63 s | 0.48 to 0.61 s |
| etcd without a quorum for 60 s | 39 ms | 59 ms |
| Power loss on all nodes, restarted 2.6 s later (3 runs, one with a host's disks erased) | 5.3 to 8.2 s | 4.5 to 5.0 s |

The 1.07 s case has since been shortened. It takes 0.69 s in simulation, and was not repeated on separate machines.

## The check of the quorum protocol

A checker that wrote none of the code ran this after the protocol, the store, the metadata and the transport had been rewritten.

### Promises that no recorded history checked

| promise | before | now |
|---|---|---|
| A commit that skipped w holders survives f lost disks | simulator | `test_quorum_faults.py` |
| A deposed leader answers nothing, whatever its clock does | simulator | the same, with a preloaded library that stops the clock |
| Mixed files, late mounts and missing logs lose nothing | simulator | `test_directory_faults.py` |
| A write that full disks refuse has no effect; exhausted descriptors stop no node | no concurrent real clients | `test_resource_faults.py` |
| An old or lost etcd, an added spare and a rotation fail no call | no history | `test_metadata_faults.py` |
| Hot copies and a cache of several processes are linearizable | simulator | `test_cache_faults.py`, with read-only recorders whose histories are merged |
| A snapshot has one instant; a row and its optimizer state change together | no real faults | `test_snapshot_faults.py` |
| Large writes and SGD steps apply once | at most 3 rows per write | every scenario |

`tests/faults` still does not check partitions, lost unsynced writes, P5, queued writes under faults, `follow_name`, or a restore that overlaps writes.

**The snapshot check.** Adagrad with epsilon 2^60 and a learning rate of -2^60 adds exactly 1 to an element and to its state. Each trainer
has its own column and a known sequence of rows, so a snapshot shows which steps it contains. The latest start of an included step must precede
the earliest end of an excluded one, within the call's interval.

**Two checks had a gap.** The final read could be served by hot copies, and so leave recovery sets unread; it now changes the catalog first. The crash
pattern did not match `invariant violated`, so a node that aborted and was then restarted by the test went unnoticed.

### Do the new tests detect anything?

Seven bugs of `mutations.toml` were planted in a scratch copy, with one quick-scale run of one test each.

| planted bug | test | result |
|---|---|---|
| `skip_copy_version_update` | hot copies | stale read |
| `skip_cached_item_validation` | host cache | stale read |
| `trust_the_lease_alone` | deposed leader | **Passed at first**, probably because the reader followed the successor's announcement or found its shared cache invalidated. With a restarted standby and a separate cache: stale read |
| `unpin_without_lagging_members` | skipped holders | the leader's invariant fails |
| `demote_the_last_old_disks` | late mounts | never healthy again |
| `accept_stale_slot` | mixed files | Not detected. The small tables have each index page beside its slot, so the page check probably fires first |
| `cover_rows_with_skipped_holders` | skipped holders | Not detected. It needs a skipped holder that neither restarts nor receives its PREPAREs, that is, a partition |

### Findings

| # | symptom | outcome |
|---|---|---|
| 24 | A server at its limit of client connections also refuses `cluster status`, which then counts it as down and names the limit. Connected clients are served. | Open. The new test first waited for a healthy status there; it now waits for the recorded clients, and checks the status afterwards. |
| 25 | A write whose primary was killed, and whose retry met a full disk, ended with an unknown outcome long before its timeout. | The answer is true. The promise now lists the case, and only the full-disk test accepts it. |
| 26 | If etcd and all servers start on empty directories, they form an empty cluster. After the directories return, a running client's handle keeps failing with `kNotFound` until that client opens the table again. | Open. No row is lost. |
| 27 | With old copies of all disks and a current etcd, reads are stale. | Beyond P1's limit. The current disks were accepted when they returned. |
| 28 | **At full scale, 8 of 12 loads fell seconds behind before any fault.** | See below. A [later mitigation](hedging.md) was not part of this check. |

### Runs

No run had a wrong or stale row, a lost write or a budget violation. No run included the fixes after eab73f1.

**Quick scale.** All 52 tests passed. The 11 new ones take about 80 s in sequence. They have not run under a sanitizer.

**Random faults with the default timing**, from a scratch test: 16 runs of 70 s on `simplex7`, `simplex15`, `simplex7,simplex7` and `replica3`, half of them
encrypted. 572 rounds killed, paused or erased up to f servers, and killed or paused leaders, during training, snapshots, resizes and restores. Eight
runs added exports, and restores that overlapped writes.

**Full scale**, with the release build of eab73f1 on one 32-core VM, once each. 12 tests passed, with 925,700 recorded row operations: f servers killed
and paused, leaders killed and paused, an old or lost etcd, and all quorum, snapshot, cache and directory tests. The crash of all nodes was interrupted
for lack of time, after both its loads had verified. The others did not run.

| load of 150,000 rows/s | count | median p99 before the fault | hedged reads | tokens per row | client CPU time |
|---|---:|---|---|---|---|
| Kept up; 24 servers then paused | 2 | 18 and 44 ms | 2,000 and 21,000 | 0.74 and 0.75 | 31 and 40 s |
| Before a crash of all nodes | 2 | 54 and 469 ms | | | |
| Fell behind (the last three columns cover 7) | 8 | 3.3 to 15.3 s | 97,000 to 181,000 | 0.92 to 1.20 | 63 to 86 s |

Release 0.3.0 had 41 to 121 ms. The lookups of the first 100 ms already took seconds, so the cold start is the probable trigger; whether
hedges sustain the backlog or only follow it is unknown. One test evicted 81 healthy servers. In 7 of the 8, the fault came after the last scheduled lookup,
so it met at most the backlog and the recorder's load. Where the load kept up, pausing 24 servers cost at most 0.55 s for a lookup and 0.59 s for a write.
After a crash of all nodes, the worst lookups took 22 and 27 s, against 10 to 11 s in 0.3.0. The two releases were not run alternately, and the recorder now
writes more rows.

### Replaced tests

| change | verdict |
|---|---|
| `staggered_failure`: latency tests | Stricter: 24 faults instead of 12, and 350 ms instead of 400 to 1,500 ms. |
| `staggered_failure`: ten tests of the straggler rules deleted | The rules are gone, but four tests also required that a late member stays, and one that a write outlasts stalled holders. **Restored** as three scenarios. |
| `partition`: two hosts a side instead of one | As strict. The old input now requires no eviction and 100 ms. |
| `membership`: a wait added before the write | **It dropped the restarted holder; restored** as a parameter. That read is refused too. |
| `membership`: the member is promoted; an aborted write replaces a roll-forward | As strict. Holders keep pending deltas now, and the test requires the folded symbol. |
| `restart`: a crash loop need not be evicted; the lease is reported, not awaited | As strict. Write latency is bounded instead, and `Confirmation` checks the wait. |
| `takeover`: the lease release test deleted | That message no longer exists. The other bound fell by 100 ms. |
| `failure_detection`, `exactly_once`, `bounds`, `old_copy`, `read_path`, `catalog_change` | As strict. They count evictions instead of epochs, and one roll-forward instead of none. |
| `starved_server`: hot copies turned off | Needed for the rate test. **The queue bound lost the default setting; restored.** |
| Simulator: a paused coordinator's clock always stopped, if f <= 2 in the survivable mode | **Lost the running clock there; now 30% of those pauses.** The three added optional probes are new ones. |
| `TOLERANT_TIMING` sets the lag timeout | **Paused servers could resume before their eviction; the f-server test now waits for it.** |
| A full disk no longer stops its server | Stricter: it must restart while full. |
| `RecoveryRule`, disk check, `DeltaChain`, `WriteHistory`, catalog | Moved to `GroupStateTest`, `DeltaLedgerTest` and `unit/metadata`, or replaced with their rule. |
| Storage | As strict; a removed file is now a damaged store, with its own test. **The size bound excluded the reserve; it has its own now.** |
| Handshake and secrets | **Replay of a handshake, and never replacing a secret, had no successor; restored.** Both hold. |
| Fuzzers: trailing bytes, Protocol Buffers and some TLS header bytes are accepted | Weaker, as the formats require. |
| The missing-library message of the Python package | Deleted with that code. |
| Caches, client writes, bench, access, deployment, metadata backup | As strict. |

## The check of version 0.5.0

### Promises that no recorded history checked

| promise | new test |
|---|---|
| Losing any or all gateways costs only time, also in a takeover, with caches and hot copies | `test_gateway_faults.py`; the deposed leader behind a gateway; `BATCHSTORE_FAULT_GATEWAYS` for every other scenario |
| Several tables have one instant; a backup has every written row | `test_snapshot_faults.py`. The trainers now alternate between two tables, and each group loses f disks |
| A follower of a name reads one current table | The same file |
| The cluster completes a snapshot or restore whose client died, and a repetition is not undone | `test_client_faults.py` |
| No write from before a restore applies after it | The same file, with a killed, a paused and a running writer |
| No hot copy or cached row outlasts a restore | `test_cache_faults.py`. Copies now survive other catalog changes, and no test or planted bug covered this exception |
| Expansion, then failures | `test_expansion_faults.py` |
| Snapshots that fill the disks stop no server | `test_resource_faults.py` |
| A spike from new clients removes no node and fails no other client's call | `test_overload.py` |

Hedges without a plan, datagram sessions and datagram PREPAREs have no scenario of their own. Every paused server causes hedges, and every
encrypted scenario that restarts a server renews sessions. Only the simulator loses or reorders datagrams.

A snapshot takes milliseconds, so a fault between its steps needs a way to stop it there. The test creates the trained tables before an expansion, and
adds a table of both groups to the snapshot. Group 1 then loses more servers than it can evict, which delays the publication while the trainers go on.

### Do the new tests detect anything?

| planted bug | test | result |
|---|---|---|
| `apply_write_after_restore` | writer before a restore | rows differ from the snapshot |
| Hot copies are kept across a restore | hot copies and a restore | stale read |
| `trust_the_lease_alone` | deposed leader | stale read without a gateway. **Not detected behind one**, in three runs; the cause is unknown |
| `forward_plan_as_confirmed` | deposed leader behind a gateway | Not detected. With a read budget, the servers refuse the old term's reads anyway |
| `discard_repairs_of_unpublished_snapshot` | disks between a snapshot's steps | **Not detected**, even with the other holders killed and the trainers stopped. Probably a later view requests the lost symbols again |
| `copy_symbols_without_space` | snapshots that fill the disks | Not detected. Probably writes pause before a copy lacks space |
| `ignore_change_log_gap` | hot copies and a restore | Not detected |

So the gateways' freshness rules rest on the model and the scripted scenarios, not on these tests.

### Findings

| # | symptom | outcome |
|---|---|---|
| 29 | Through a gateway, a lookup in a group without a majority failed with `kTimeout`, not `kUnavailable`, until the gateway gave up on the group. | Fixed: the client counts the time without a plan, since the gateway still answers probes. |
| 30 | By reading: a write call that has seen neither a row's result nor a view before a restore cannot tell that it preceded the restore, and is repeated after it. | Open, and a stated limit. The call overlaps the restore, so the rows stay linearizable. A killed client repeats nothing. |
| 31 | The descriptor test no longer reached its server's limit, because small lookups need no connection now. | Its lookups have two plans, which use TCP. The assertions are unchanged. |

Three wrong guesses. With 4 of 7 servers killed, lookups sometimes went on for a moment; the lease was valid, and the leader had live witnesses or,
presumably, had named new ones. A rebuilt server counts as catching up until the snapshot is published, so the first version of that test waited until the cluster
abandoned the snapshot. The first full-disk test refused the documented unknown outcome of finding 25.

Reading the gateway's relay, the plan dispatcher, hedges, hot copies, datagram PREPAREs, snapshot symbols, the bucket map and row lists found no way to break P1 or P2.
In the simulator, a server with a round trip of 240 ms still rejoins, and one with 280 ms does not.

### Runs

No run had a wrong or stale row, a lost write or a budget violation. The machine had 32 cores, and other builds and tests ran throughout.

| scale | commit | result |
|---|---|---|
| Quick | ebf3224 | All 64 passed, in 128 s with `-n 6`. |
| Quick, with two gateways in every scenario | f718920 | All 64 passed, in 151 s. An earlier run revealed finding 29. |
| Quick, on 2 cores | 59c455d | The 17 tests of the new and extended files passed, in 263 s. The quorum file and the backup step did not run there. |
| Quick, with the default timing, gateways, random seeds and more repetitions | 1b81127 | 20 tests passed. |
| 104 servers, with the default timing | 59c455d | 10 new tests passed. |
| Full | 01b7530 | Four passed, once each, with 187,500 recorded row operations: gateways during takeovers, the interrupted snapshot, the interrupted restore, and the spike. A first run of the restore test was stopped for lack of time. The others did not run. |

The full-scale loads of 150,000 rows/s were slow before any fault: the median p99 of their first seconds was 0.5 to 1.8 s. Sanitizer tests were using
at least nine cores when that was checked, so these runs say nothing about latency. They did show that 300 new encrypted clients at three times
the budget caused no eviction, no takeover and no failed call of the running load, on a saturated machine. Its median p99 was 65 ms afterwards.

### Replaced tests

| change | verdict |
|---|---|
| `test_repeated_part_overwrites_no_newer_row` | Its successor also covers optimizer states, but depends on when the pause arrives. `AWriteThatIsBoundToANameEndsWithARename` is deterministic, so together they are as strict. |
| A dead creator's snapshot, two scenarios | As strict. The bound on the write pause stays, and `AStuckSnapshotLastsAsLongAsItsClient` requires the drop within 32 s instead of 62. |
| `StaggeredFailure`: the median of 15 as the baseline | Stricter: 1.17 ms, against 1.20 ms for the first sample. The slowest write takes 1.66 ms, and the limit is 1.76. |
| `SlowMember`: 100 ms before counting | As strict. Late reads of a slow member count too. |
| `Hedge.DoesNotAmplifyAGeneralDelay` | **It required no plan request, which a hedge no longer sends; the count of hedges is restored.** It covers 200 ms instead of 250. |
| `Hedge.StartsWithinMillisecondsEvenAfterSlowLookups` | **It had gained ten fast lookups and a second of rest; restored.** It passes. |
| The other hedge, datagram and confirmation tests | As strict. |
| The window tests | Replaced with their controller. A lookup whose rows are all cached is no longer required to overtake a refused one. |
| The round gate | Weaker by design: a read may precede its round. The bound of P3 and the refusal of a used round are unchanged. |
| Refused writes | Weaker by design: their order is no longer required. All must end within two blocking timeouts of the queue's release. |
| Simulator: no write liveness below `queued_write_bytes` = 64 KiB | **That exempted every reduced value that was drawn; 64 KiB is drawn now too.** 1,200 seeds pass. |
| Simulator: disks of 1 GiB | Weaker, like the product: a store with over 4 GiB free may stop if all of it disappears at once. |
| Four more optional probes | Three are new. `coordinator.lease_expired` replaces a required one, but a scenario and the import fault tests require its effect. |
| Planted bugs `expire_renewed_lease` and `continue_change_log_per_gateway` deleted | The first went with its code. `keep_outdated_cache_at_takeover` plants a bug in the second's condition. |
| Exports after import faults got `--no-snapshot` | **Restored**, except while servers are unreachable. |
| Catalog and snapshot rules, leases, loans, storage, handshakes, the failed export | As strict, or stricter. |

## The second check of version 0.5.0

| new promise | new test |
|---|---|
| A server whose disk fills at once keeps serving reads, loses nothing and resumes | `test_servers_with_exhausted_reserves_serve_reads_and_resume`. It truncates the reserves during a large write, and requires that a store logs its wait |
| No write sent before a restore applies after it, also from a paused client (finding 30) | `test_a_paused_client_repeats_no_unanswered_write_after_a_restore` |
| A write that starts after a restore has returned succeeds | `test_a_write_that_starts_after_a_restore_succeeds` |
| `cluster status` names paused tables | `test_status_names_the_tables_of_an_unfinished_restore`. It checks the JSON field, not the error message |
| Polling on ticks keeps P2 and P3 | `test_servers_that_poll_on_ticks_keep_their_budget_during_faults`. Its load is calculated to enable the ticks; it observes neither them nor their alignment |

No planted bug was run against these tests. Only the simulator covers a server whose start waits for disk space.

### Runs

Other jobs shared the machine, and the load average reached 250, so the runs say nothing about latency.

| scale | product code | result |
|---|---|---|
| Quick, with two gateways | bd0ef7d | All 69 passed, in 146 s. |
| Quick, with two gateways | 17fad2f | All 69 passed. |
| Full | bd0ef7d | 16 passed, once each, with 672,957 recorded row operations. They include killed gateways, killed and paused leaders, 24 killed and paused servers, snapshots, restores, expansion, a full disk and polling ticks. The others did not run. |

Of 57 scripts that reproduce earlier defects, 50 passed at bd0ef7d. The other seven gave no result. Four lacked QEMU, TensorFlow, Accelerate or
Lightning, and two inspect the wheel but got a development build. One could not pause a snapshot's creator before the publication, which no longer
waits for the creator; `test_client_faults.py` covers that defect. The seven overload scripts did not run.

## The third check of version 0.5.0

It covers the changes from d08fc95 to 053ea79: single-row writes as datagrams, their pacing, idle groups, and the scheduler's loans.

| new mechanism | new test | planted bug that it detects |
|---|---|---|
| A client repeats a write's datagram | `test_a_repeated_write_datagram_applies_once` | Two attempts in one batch both apply |
| A primary paces single-row batches | `test_paced_writes_apply_once_across_a_takeover` | A crash when a batch must wait over 20 ms, which shows only that the pacer acts |
| An idle group skips heartbeats | `test_an_idle_group_keeps_its_healthy_nodes_and_replaces_paused_ones` | The witnesses are skipped too, and for 20 s |

The first version of each test missed its bug. A client's statistics showed no retry before the call ended, and one slow write lengthens the client's
next loss timeout, so each case now has a timed pause and a new client. The recorder alone writes too little to one primary to be paced. With the quick
scale's timing, a group is idle only 9.5 s after its last view.

### Findings

| # | symptom | cause | outcome |
|---|---|---|---|
| 32 | By reading, then in the simulator: after an outage of 15 s, one lost datagram failed a write on a healthy cluster with an unknown outcome. | The loss timeout was twice the peak write latency, without a bound, and only successful writes lowered the peak. It also delayed the request for a new view. | Fixed: the peak is at most 1 s. `AreRepeatedSoonAfterAnOutageDelayedAnEarlierWrite` failed before. |
| 33 | In its first run at full scale, `test_no_hot_copy_or_cached_row_outlasts_a_restore` timed out waiting for a hot copy. | Its lookups had 64 repeats, which is t there. They take all 225 members in one round, and leave none for a load. A lone client got no copy in 3 s, also with 0.4.0, and over 100,000 copy reads with 512 repeats. | The test was wrong. It uses 8t repeats, which is still 64 at the quick scale, and passes at both. Nobody else has checked this change. |
| 34 | After a crash of all nodes at full scale, the worst lookups took 44 and 49 s, against 22 and 27 s at eab73f1. | Retries opened TLS connections, and dropped reads waited a quarter of the call's timeout of 120 s. | Halved in a benchmark; the test was not repeated. See [the timeline and the remedies](failover.md#a-crash-of-all-nodes). |

### Runs

No run had a wrong or stale row, a lost write or a budget violation. The test suite and the simulator shared the machine, and the load average
reached 440, so the runs say nothing about latency.

| scale | commit | result |
|---|---|---|
| Quick, with two gateways | 1f80270 | All 72 passed, in 182 s. |
| Quick, with two gateways | 053ea79, which shortens the loss timeouts | All 72 passed, in 152 s. It did not run at full scale. |
| Full | 1f80270 | 19 of the 77 ran, once each. 18 passed, with 975,625 recorded row operations, and one revealed finding 33. They include the three new tests, 24 killed and paused servers, killed and paused leaders, gateways during takeovers, skipped holders, hot copies, the host cache, snapshots, restores, a crash of all nodes, a spike and a rolling restart. |

### Replaced tests

| change | verdict |
|---|---|
| `WindowGrowsOnASlowPathAndShrinksWhenQueuesForm`: a queue of 960 ms instead of 400 | Weaker by design: the old input leaves 128 rows after 10 round trips, and 64 after 13. The fast-path test keeps the old queue and limits. **By calculation, a target of four path latencies passed too; the old input is restored, with 13 round trips.** |
| `ReturnThePlansOfALookupTogether`: the gateway pauses while the requests arrive | As strict. One leader is still 2 ms late, and the limit is still 0.5 ms. |
| `LazyConnectionTest`: a hello timeout of an hour, or 1 ms | As strict, and the case of a rejected datagram gained an assertion. The default of 50 ms is no longer used there. |
| `Loans`: no loan at 49% instead of 60% | As strict. The threshold fell from 70% to 50%. |
| The simulator duplicates no datagram of a write request or reply | As strict. They used streams before, and `AcceptsReorderingAcrossKeysButNoReplay` tests the transport's guarantee. |
| The wheel's library and symbol checks | Stricter: source installs get them too. |
| The suspicion's duration, `ADelayedLoanFreesNoGrantedRound`, the planted bug `keep_lent_rounds`, the added spare's address | As strict. The assertions are unchanged. |

## The fourth check of version 0.5.0

It covers the changes from ab9bf50 to fbcd232: takeovers, the lag margin, the write history, flat write batches, polled sockets and the choice of a gateway.
Reading them revealed no way to break a promise. The lookups that a new leader holds are now a known limit.

| new mechanism | new test | planted bug that it detects |
|---|---|---|
| A checkpoint splits the write history into records | `test_request_ids_survive_a_checkpoint_and_a_crash_of_all_nodes` | Only the first record is written: all 2,000 adds apply twice |
| Slots and index entries are written in one pass | `test_bulk_adds_apply_once_across_crashes_of_all_nodes` | A merged write reads only its first gap: corrupt symbols |

### Findings

| # | symptom | cause | outcome |
|---|---|---|---|
| 34 | After a crash of all nodes at full scale, the worst lookups now took 18.4 and 17.5 s, against 44 and 49 s. Reads stopped for 3.9 and 3.7 s, and none failed. | See above. | Reduced, in one run. Another run measured nothing: on the overloaded machine, its load ended before the crash. |
| 35 | `test_servers_with_exhausted_reserves_serve_reads_and_resume` failed twice: a row had changed after the restart. | The new leader rolled adds with an unknown outcome forward, which the API permits. In 48 repetitions, rows changed in all 10 with that outcome, by one add, and in none of the other 38. | The test was wrong. It permits that add, but now only on the call's unacknowledged rows. 36 of 36 passed. Nobody else has checked this change. |
| 36 | `test_reads_degrade_by_one_request_per_server` failed once, at a load average of 175: `bench` could not open its table. | At the quick scale, a row's 8 holders are a majority of the 15. The logs show that the leader was replaced 0.65 s after the last kill, and no term can open then. | Open, and unchanged. The test has a race; the promises permit this failure. |
| 37 | The checker rejected the history of `drop_reads_of_one_row` with another error than expected. The unaltered history passes. | A dropped read was the only evidence of an add with an unknown outcome, which a compare-and-set then replaced. | The test was wrong. It drops only the reads after the last write, and expects the same error. Nobody else has checked this change. |

The recorder of the idle-group test also died once, without a message. A crash in the new choice of a gateway was a wrong guess. It got SIGHUP, because the shell that had
started the suite exited while the recorder was paused. That repeated in 12 of 12 runs, and 12 runs with a live shell passed. The assertion now shows the exit status.

### Runs

No run had a wrong or stale row, a lost write or a budget violation. The load average reached 244. The full-scale clusters were on a tmpfs.

| run | commit | result |
|---|---|---|
| Quick | 2239bff | 73 of 74 passed (finding 35). |
| Quick, with two gateways | 2239bff | 69 of 72 passed (findings 35 and 36, and the SIGHUP). |
| Quick, with two gateways | fbcd232, which moves the heap's reservation | 73 of 74 passed (finding 37). |
| Full | 2239bff | 15 of the 79 ran, and passed: a crash of all nodes (twice), bulk adds, killed, paused and deposed leaders, paced writes, gateways during takeovers, skipped holders, 24 killed and paused servers, degraded reads, hot copies, a snapshot, a restore and an expansion. |
| Planted bugs | 2239bff | All 99 were detected: 93 by a scripted test, and the other 6 by a seed. |
| Spin | 2239bff | The 94 checks of `./run test` passed. The large instances did not run. |

### Replaced tests

| change | verdict |
|---|---|
| cbc978f: the simulator's final write is repeated after an unknown outcome whose cause is a full disk | It accepts one more first result, which the promises list. The refusal is the one that it already accepted, the one repetition must still succeed, and both writes are in the checked history. As strict about the promises. |
| c26b311, `IsDeferrableOnlyWhileLookupsAreSlow`: a batch of 2 ms ends the deferral, instead of 8 ms | Weaker by design, since one batch of 8 ms is no longer meant to end it. The new `UrgencyFollowsTheMeanLatency` requires the end at a steady 12 ms. No promise depends on it. |
| c26b311, `IsBoundedAndEndsWithTheQueue`: 8 ms instead of 4 | As strict: an exact value of a bound that was doubled. The other two values are unchanged. |

The changed tests of findings 35 and 37 had a second reviewer. The first now bounds each row by its own outcome, which is stricter than before, and the second only alters less of the history that the checker must reject.

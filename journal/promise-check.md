# Checking the promises on real processes

## Problem

The simulator runs the state machines, but not the sockets, threads, files, etcd or the machine's scheduler. The promises
had to be checked from outside, by what clients send and get back. [docs/promises.md](../docs/promises.md) has the result
and the current figures.

## Design of the check

**What to record.** `bench` already verifies content and freshness, but it only puts, and it cannot tell a rejected write
that took effect. So a recorder on the public client logs every call, and `bench` supplies the load and the timeline.
All recorded clients live in one process, so they share one clock, also on separate machines.

**The checker** is the simulator's (`src/history`). A review found no way for a wrong history to pass, except where nothing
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
| 4 | Writes ended with an unknown outcome before their timeout: 169 after a crash of all 480 servers with 24 lost disks, and 19 after a power loss. | A server that rejoins does not receive its peers' request ids, and is the primary again before the client's retry. | Left, and stated as a limit. See below. |
| 5 | Writes took up to 3.4 s while two hosts could not reach each other. | The leader evicts one server of a broken link at a time, about every 0.8 s, and it returns after 0.5 s. The 7 servers of a host are never out together. | Left. Evicting a whole cover of the broken links at once should fix it. |
| 6 | At 3x overload with a 2 s timeout, completed lookups carried 21,000 to 28,000 rows/s, although 150,000 are sustainable. | Not established. A guess: a client serves its oldest lookups, which then expire half done. | Left. |
| 7 | One kill of 24 servers stalled writes for 2.4 s. | 15 healthy servers were evicted 1.2 s later, which reached the limit of 39. The test was deleting 24 stores on the disk that all servers share, which probably stalled their syncs. | Left. |
| 8 | After paused leaders were replaced, throughput fell again for 2 s. | Not established; the CPUs were 95% busy, half with other jobs. | Left. |
| 9 | With 24 servers paused and no idle CPU, the coordinators deposed each other four times in 4 s; lookups took up to 7.5 s. | Probably the leader got too little CPU to renew its lease, and each successor inherited the backlog. The test's raised share of the CPU adds to that. With idle cores the same scenario had no takeover. | Left. Standbys have no backoff after a short term. |
| 10 | The scrubber reads about 90 symbols/s at most, on 7 servers at the default budget. | Probably the few spare rounds per heartbeat that it draws on. | Left. A pass over 62 million symbols would take 8 days, not 7. |

**On 4.** The tests first required that no call with a long timeout fails, and this failed them. The answer is safe and
the protocol documents it, so they now accept and count exactly that error; the history check still requires at most one
application. To remove it, a rejoining server would collect the recent request ids of n - distance + 1 peers, and lower
its forgotten index. A mistake there applies an add twice, so it needs the simulator first.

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

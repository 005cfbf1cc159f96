# Writes and recovery that wait for no single machine

## Problem

In 0.3.0 a write waited for all 64 holders, and every view change fenced all 225 members, recomputed the group's state from their
reports and aborted every write in flight. Eviction was the only way to make progress, so it had to be fast, was often wrong,
and had grown about 55 thresholds ([staggered-failures.md](staggered-failures.md)). Three faults came from the same design:

- A leader whose clock stopped still believed in its lease, and validated a stale cache.
- A server that started on an empty mount point was demoted at once. If all did, no member was in sync, and the real disks never
  counted again.
- Each view change announced old commits again. A holder that had folded one took it for missing, and decoded the symbol.

[docs/protocol.md](../docs/protocol.md) describes the result, and [protocol-model.md](protocol-model.md) its model.

## Options

Unless a number is given, an option was rejected on paper, not built.

**What a view change does.** The first idea was to keep one recovery per view, and only resolve it without the silent members. But
a sitting leader is the commit point, so it already knows every commit, and a delta that it has not committed is not committed. So
recovery now runs once per term, and a member reports once per session. A view is one write to etcd and one message.

**Deltas in flight.** Aborting them at each view is simplest. But a lagging member now loses its primaries by a view, so with 5% of the
servers pausing at random there can be a view every 50 ms, and a write that takes longer would never finish. A delta therefore survives
if its primary keeps the row. That needs a rule for when an aborted one may be discarded. Having each primary report its oldest
delta makes that wait for dead primaries. Instead the leader *settles* an epoch after a second and refuses its deltas from then on, so the timer
affects only liveness.

**No primaries at all.** With a compare-and-swap on the base version at the leader, any holder could write, and moving a primary would
need no view. But two deltas of one epoch could then both be on a quorum, and a successor could not tell which one was committed. Epochs
are the ballots, so a row keeps one writer per epoch.

**Log matching.** A holder used to replace its pending delta when the next did not build on it, which with quorums discards a copy that
was counted. Filling the gap first, as Raft does, makes a skipped holder useless for the row until it has fetched. Keeping all pending
deltas needs no rule.

**Old disks.** There were seven mechanisms. Three of them (the quorums for the stable index, the durable stable index, and making deltas
unstable again) existed because a new leader might not learn the highest stable index. A server now keeps, per position, the highest
stable index in which that position took part. A holder that has folded a delta therefore reports an index that exposes any other
holder without it, and the rule that covers a row also completes the disk check. The member verifier became "a restarted server joins when
its rows are covered". The cost: such a server now takes no writes for its other rows either, where it used to only refuse reads.

**Committing a recovered delta at once.** If all but w holders report a pending delta, it looks safe to commit it without a roll-forward. It is not:
a delta of a higher epoch on the silent holders would win the next recovery. So every pending delta is prepared again, and the
0.3.0 shortcut for deltas that all holders had answered is gone.

**Confirmation.** A read quorum that every takeover intersects, with no clock, needs f + 1 = 25 replies per round: 125,000 messages
a second at the reference budget. Five witnesses need at most 10,000, and the lease covers only a successor that cannot reach them. If
the *leader* cannot reach them and etcd is down, it cannot replace them, so a majority of all positions confirms too.
Clients know nothing of witnesses. At first the leader held each request until it was confirmed, which gave a lookup three round trips.
It now sends the plan at once and the confirmation later, at the cost of a second 10-byte message. Unconfirmed rows may even enter the
cache, since an entry claims only to be as new as a position in that leader's own log.
Commits need no confirmation: a quorum that answered before the successor's fence is found by its recovery.

**Caches across a takeover.** A standby could copy the change list. That is unnecessary: the successor inherits every commit above the
reported stable index, and an active client's snapshot is always above it.

**w.** f / 2, and at most distance - 2f - 1 so that a row stays covered with f holders silent and f old. Rounding up would give `simplex7`
w = 1, and then two dead servers would block some rows after a restart of the others. It rounds down.

**Overload.** One allowance replaces six guards: every timeout grows with the median member's recent delay. With twice the median and a
decay of 1/32 per heartbeat, a member that paused for 600 ms after four others had paused for 230 ms would still be evicted. It is now
four times the median, less the lag timeout, with a decay of 1/64.

## What went wrong

| found by | fault | fix |
|---|---|---|
| The model | A member that is catching up counted as a copy of a roll-forward although its delta had the old prepare epoch. | Only a PREPARE of this term counts. |
| Seeds 427, 1225 and 1685 of the first 2,200 | A primary that had not heard of a view loaded a record from the next epoch, and made a delta to a lower version. | It refuses the write. |
| A scenario | A leader that heard no server flagged all as lagging and emptied the witness set, so its successor waited for the lease: 1,164 ms. | No view without a responsive majority, and the set never shrinks. |
| A scenario | A standby that had lost one election waited out its retry delay before the next: 132 ms. | The delay ends when it sees a leader. |
| A scenario | In a partition, holders fetched from peers across it, lagged, and were left out of the evicted side: 9 of 14. | Fetches prefer peers that answer. |

## Real processes

[The measurements of 0.4.0](measurements-0.4.md#failures) have the comparison with 336c6ad. Writes beside failed servers gained what the simulator had
predicted only while the machine had CPU time to spare. All 480 servers, the leaders and the workers share 32 hardware threads, of which the load needs
about 20, so the backlog of a gap drains slowly. The write p99 without failures, 169 to 446 ms in the first 10 s of a cluster, did not improve
on 150 to 268 ms. A TLS handshake costs about 2 ms of CPU time over both ends, so the 144,000 connections of 300 workers take 13 s to open.

A roll-forward starts at the row's primary unless that lags, because it already has connections to the holders.

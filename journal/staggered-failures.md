# Servers that fail one after another

## Problem

Two of 200 simulator seeds of the default code timed out a write ([finding 23](promise-check.md#the-check-of-version-030)). It was
first accepted as a limit of extreme fault rates, in which reads continue. Both parts of that were wrong. Every real test had failed
its 24 servers at the same instant. One failure every 200 ms is enough: a view change needs all active members, and when one is
evicted after 250 ms, the next is already silent. A new leader cannot recover either, so lookups stop too.

## Method

*Simulated:* one default group with default timing, 50 writes/s and 20 lookups/s. 24 random members fail at mean intervals of 25, 60,
120, 200 and 400 ms, in half the seeds periodically. A delay is 5 to 500 ms each way and does not end. Figures are the slowest call of
all intervals and of 4 to 6 seeds each.

*Real:* the full scale of the fault tests, with variants alternating on one cluster. 24 members fail 150 ms apart, in the last
comparison at random intervals with that mean. The *overload* case has 1,200 updates/s, and kills 4 servers 1.2 s apart.

## Options

| option | assessment |
|---|---|
| Resolve an epoch without the silent members, and admit writes row by row | Not built. It changes the recovery rule and the disk check, where seven safety bugs were found. A write would still wait a full timeout for each dead holder in turn. |
| Delay rejoins until writes have reopened | Alone, it left 3.2 s in seed 2700013. Kept as a part, for at most 4 timeouts, since a group without a majority may need the rejoin. |
| **Shorter timeouts for the members that a view change waits for** | Kept. An eviction is always safe, so a wrong verdict costs only time. |

The slowest simulated write in seconds, with each step added to the one before:

| step | crashes | pauses | delays | stalled disks | leader crash and pauses: write, lookup |
|---|---:|---:|---:|---:|---:|
| Before | 4.9 | 4.9 | over 20 | 5.1 | 5.0, 5.1 |
| Evict stragglers once a view change has lasted 1 timeout; delay rejoins; refuse stalled disks | 1.4 | 1.4 | 1.9 | 2.0 | 1.1, 0.9 |
| The same after 0.5 | 0.7 | 1.1 | 1.1 | 1.8 | 1.1, 0.8 |
| Add closed and silent members to any eviction | 0.5 | 0.7 | 1.0 | 2.2 | 1.1, 0.8 |
| Keep the short timeouts for 2 timeouts after a straggler | 0.4 | 0.7 | 0.9 | 2.1 | 1.0, 0.8 |
| A slow member is no straggler unless others fail | 0.4 | 0.7 | 2.6 | 1.6 | 1.0, 0.8 |
| But it must answer a fence within 1 timeout | 0.4 | 0.7 | 1.3 | 1.6 | 1.0, 0.8 |
| Allow a member two of its own round trips, unless one was silent (kept) | 0.4 | 0.7 | 2.2 | 1.6 | 1.0, 0.8 |

The fifth and sixth steps cost time, but without them a member with a round trip of 125 ms is evicted by its own rejoin, forever.
The 24 stalled disks had caused up to 100 evictions, since a server answers probes whatever its disk does. They now cause 24.
They remain the slowest case: a late sync shows only in a later heartbeat reply, and the next disk stalls meanwhile.

## Wrong verdicts

The simulator has no CPU or disk contention, and showed none. Real runs did:

| variant | killed: worst write, s | paused: worst write, s | evictions for 4 kills in the overload |
|---|---|---|---|
| Before | 5.2; 4.9 | 4.0; 3.9 | 4; 5; 8; 4; 5 |
| Stragglers after 1 timeout | 1.9; 6.9, with 12 wrong evictions | 1.2; 1.7 | |
| After 0.5 | 1.2; 1.6 | 1.7; 1.4 | |
| Also closed and silent members; guarded by the existing overload test and by the syncs that are late now | 2.0; 1.3 | 3.4; 2.7 | 28; 28 |
| Guarded by replies and syncs over 31 ms in the last 2 s | 1.0; 1.3; 0.7 | 2.1; 1.4; 1.5 | 6; 4; 4 |
| The same, at random intervals | 0.9; 1.0; 1.1; 0.9 | 1.3; 1.7; 1.2; 1.5 | |
| Keeping the short timeouts for 2 timeouts | 0.6; 0.4; 0.7; 0.7 | 0.7; 1.3; 1.0; 0.7 | |

The fourth row more than doubled the worst write in the overload, to about 4 s, and its runs followed that case without a pause.
Both of its guards look at too little: the end of a burst of syncs leaves a few late ones and an otherwise idle group, and the overload test
notices only replies that are 125 ms late. The guard that was kept uses the shortest timeout itself, and remembers.

Of 300 `survivable` seeds of the default code from 3000000, three timed out a write before. None did with the change, before its last step.

## Eviction loops

An independent review of 6066b38 found no safety problem in 22,800 seeds, but two loops that no seed had shown. Both need a member
whose round trip stays above the timeout, which the old leader had tolerated at the cost of slow writes.

| setup | symptom | cause | fix |
|---|---|---|---|
| 20 members at 50 ms and one at 300 ms | 204 of 225 in sync, and 253 evictions in 120 s | They shared a backoff and rejoined together. The slowest made the leader expect failures, which evicted the other 20 again. | A member has two of its own round trips: 224 in sync, and 33 evictions. Without the exception after a silence, a rack with widely varying delays stalled a write for 5.2 s. |
| `simplex15`, one spare, two members at 300 ms | 200 view changes per 30 s | A spare that was evicted during its first view change left the position's time out unchanged, so the next spare was due at once. | Assigning a spare resets that time: 4 to 7 view changes per 30 s. |

Not fixed: two crashes 100 ms apart evict 18 members that are steadily slow, and the worst write takes 1.3 s instead of 0.7. They
return. No test covers the factor on the majority's reply time, or the discount of the leader's pauses from the fence time.

## Still open: a takeover during pauses

In the full-size test, pauses 150 ms apart and a killed leader stopped lookups for 2.7 s, where the simulator gives 0.8 s. The takeover needed nine
views, and ended after the last pause. The probable cause is the guard against wrong verdicts: 300 clients that reconnect load the one machine,
so silence and late fence replies do not count. That was not isolated. Recovering reads without the silent members, the first option above, would
not depend on that guard.

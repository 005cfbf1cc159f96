# Progress at the queue limits, one-way partitions and outages

The causes of findings 13 and 14 of the [promise check](promise-check.md), and what a stronger fault generator found.
Times in the first four sections are simulated.

## BUSY reads: plans did not fit the queues

Seed 717727 at 5d8f083 has `queued_reads = 4`, and 24 lookups of 89 repeats of a row. A plan of 64 rows gave each server about
14 grants, of which it kept 4. The frames showed 3,934 BUSY replies for 3,633 symbols. The refused rounds stayed booked, so
the servers idled while the leader refused other plans. `token_burst = 1` was not the cause.

`PlansFitShortReadQueues` reads a row 2,000 times, which takes at least 1,000 ms:

| change | ms | the seed, with the change enabled from its failing phase |
|---|---|---|
| none | 3,945 | fails |
| A plan has at most `queued_reads` rows | 4,886 | passes |
| A position with a full queue is a last resort | not run | fails |
| **Both** | 1,072 | passes |

The first change alone was the first guess. It is worse, because a direct read stays the cheapest up to a backlog of 8, so the
leader refused plans at 4 and never used a coded set. Neither change has an effect at the default limit. A changed seed draws other faults
and calls, so its passing is weak evidence.

## BUSY writes: retries had no order

Seed 711452 has `queued_write_bytes = 1`, so a primary holds one write, and `retained_delta_bytes = 4096`, so writes are open only
for short periods. A write that had been refused often slept for up to 128 ms, and a new one for 4 ms. Its primary completed
over 20 other writes while it waited, and was idle for part of each open period.

| option | verdict |
|---|---|
| A floor on the queue length | Hides the setting. The same starvation needs only more writers. |
| Delay the BUSY reply until there is room | A timeout would then leave the outcome unknown. |
| **Remember refused ids, and invite the oldest when a write leaves** | Kept. It reserves nothing, so a lost invitation costs only the old backoff. |

A later seed timed out with the same `retained_delta_bytes`: writes opened only every 1.5 to 2 s. A stripe's fold is due one
retention after its first delta, and later deltas then waited another whole retention. When memory is short they now wait from
their own stable time. Resetting the client's backoff after `kHistoryTooShort` was tried too, and dropped: 16 ms against 17 ms for
1,000 puts with a history of one.

## A write stalled for 1.07 s when the servers could not send to the leader

A scenario reproduced it with 1,086 ms. The leader declares itself isolated after 0.3 s, and a standby takes over 0.4 s later. But
isolated heartbeats still renewed the servers' promises, so the successor's fence waited another 0.4 s. They no longer do, and
the write takes 690 ms. A reply states the promise's remaining time, so the lease stays within it. A leader whose links return
needs one more heartbeat to regain its lease. Counting the leader's 0.3 s towards the standby's timeout would gain little,
since the last promise lasts until about 0.65 s.

## A successor that died before its first fence

In one seed a standby wrote its term to etcd and stopped. No server heard of it, so the old leader served on, correctly, but
could not change the view. It would have learned that only when it had to evict a server. Leaders now read the view every 5 s.

## A write on a half-open connection

In `--mode survivable --seed 1251482` at b0ca4fe, a primary lost power twice with a queued write, and restarted before its
eviction. The client sent nothing more on that connection, so it got no reset and waited for its silence timeout of 2 to 4 s each time. It now
sends a status request to the primary of an overdue write, once per epoch.

## Recovery after a link cut

A report of recoveries 41 to 59 s after a cut pointed at half-open connections, which TCP's keepalive ends only after 60 s. We did not reproduce it with whole cuts.
On 15 servers in network namespaces, 34 cuts of 3 to 13 s, one-way and two-way, between clients, servers, coordinators and gateways, delayed no call by more than 2.5 s after their end.
600 simulator seeds also passed with a keepalive of 1,000 s. One fault did wait for the keepalive: [a leader's lost large packets](bug-leader-loses-large-packets.md) in both directions.

## Evictions when 300 workers exit

`bench` killed all workers at once, which closes 135,000 connections and wakes every server for each. The leader was on time, and
its verdict was true: some servers got no CPU for a whole `eviction_timeout`. 480 servers, 300 workers, 20,000 rows/s, three alternating runs
each on a shared 32-core machine. The wait is the largest increase of a server's `/proc/PID/schedstat` run delay between samples 40 ms apart.

| workers exiting at once | longest wait for a CPU | runnable tasks | evictions | exit takes |
|---|---|---|---|---|
| 300 | 216 to 282 ms | 679 to 800 | 1 | 0.6 to 0.7 s |
| **4** | 12 ms | 110 to 144 | 0 | 1.5 to 1.6 s |

Other programs that share the servers' CPUs and exit together can still cause it.

## The outage mode

The stale read of finding 12 took 70,000 seeds, because independent faults rarely leave exactly the majority that knows the least.
The `outage` mode chooses that majority, again and again. On 7272e46, 10 of its first 600 seeds failed, 9 of them with a history
that is not linearizable. After 2bfd3eb none of 800 did. At that time it restored only copies that lacked a durable stable index; since restarted
servers are verified, it restores any.

With that, 56,000 seeds ran at 4334a08 to b0ca4fe, about a third each in `outage`, `survivable` and mixed modes. Only the half-open
connection above failed one. The planted bug `take_stable_index_from_any_majority` took 87 mixed seeds before that verification, and now takes
786 `outage` seeds; a scenario finds it too.

Degraded starts first stopped up to half the members. With the default code, 2 of 24 seeds then never created their table: no view
change completes with 39 members out and 64 unreachable. That rule is needed for safety, so it is now documented and the start stays within it.

## Imports under faults on real processes

The tests found no defect. To strike in the middle of a small import, they run its processes for 5 ms at a time until a symbol file exists.
All 8 also passed once with 480 servers.

# The worker cache

This was the cache of one process. host-cache.md describes its shared successor.

## Problem

A 256 MiB cache takes half or more of a skewed load, but reads must stay linearizable, and a hot row that is also
updated often must not starve its readers.

## Coherence

Leases would make every write wait for up to 1,200 clients. Asking for each cached row's version would cost the
leader a table of all versions. But every lookup already visits the leader, and the leader sees every commit, so
each plan reply lists the rows changed since the client's cursor. The invariant is that every valid entry is at
least as new as its row was when the leader sent the last applied reply. A lookup may therefore use an entry right
after the reply to its *own* request, and at no other time. A BUSY reply carries the list too, so hits are served
under overload.

A fetch in flight is an entry without content:

| state | a change to the row | a second lookup, after its own reply |
|---|---|---|
| requested | is ignored: the plan will be newer | joins |
| planned | ends the fetch's validity; its result is not stored | joins while it is valid |

Those that joined keep the result even if the row changes afterwards, since it was current during their lookup.
Three cases needed care, and each has a scripted test:

- A hedge gets a newer plan, but the older attempt can still win. So a hedge never makes a fetch valid again.
- If the owner of a fetch is cancelled or must retry, its waiters read for themselves. Otherwise they would share
  its backoff and its deadline.
- An expected hit that its own reply invalidates is read directly, not through the cache again. Otherwise a row
  that changes once per round trip would never be delivered.

A gap or a new term increments the group's generation, which empties its part of the cache in constant time. An
invalidated entry keeps its rank, so a hot row that is updated does not start again as a cold one.

## Eviction

`build/release/cache_policies` prints this table: hits in percent of 2 M accesses after 1 M of warm-up, for
62,601 cached rows of 2 billion, with repeats removed within each batch of 64. S3-FIFO is the production class.

| workload | LRU | W-TinyLFU | S3-FIFO |
|---|---|---|---|
| Zipf 0.9 | 17.4 | 22.7 | 22.9 |
| Zipf 0.99 | 37.4 | 43.5 | 43.9 |
| Zipf 1.1 | 64.4 | 68.6 | 69.3 |
| Zipf 1.3 | 92.2 | 92.8 | 92.9 |
| Zipf 0.99, 1 M rows | 68.9 | 74.3 | 74.3 |
| Zipf 1.1, new hot set every 1 M | 63.6 | 62.4 | 63.5 |
| Zipf 1.1, new hot set every 100 k | 57.0 | 49.9 | 54.0 |
| Zipf 1.1, new hot set every 10 k | 43.4 | 37.3 | 43.4 |
| Zipf 0.99, new top row every 20 | 34.3 | 40.0 | 41.2 |

S3-FIFO is best or tied on steady skew, where it cuts LRU's misses by 7 to 17%. LRU wins by 3 points when the whole
hot set is replaced about once per cache fill. W-TinyLFU is never ahead, and it is the slowest to follow a move.
S3-FIFO also needs no list update on a hit. Its ghost queue is a direct-mapped array of 16-bit fingerprints, which
came within 0.2 points of an exact queue on every workload.

A fourth policy was tried in a scratch program: CLOCK that admits a row only on its second miss. It copies at most 6%
of the accessed rows into the cache where the others copy every miss, and it matched S3-FIFO on steady skew (68.9%
at Zipf 1.1). But it lost 3 to 7 points on fast-moving hot sets (36.9% against 43.5% with a new set every 10,000
accesses). A miss costs a token and at least 7 microseconds of CPU, and a copy costs less than one, so the hit rate
decided.

## Cost

Before the prefetch fix of client-reads.md, on uniform 4,096-id lookups that hit 60% of the time, the client spent 3.7 microseconds of CPU per row in its better
runs, against about 3.0 with the cache off in the same runs, and the servers read 60% fewer symbols. Runs on a
heavily loaded machine in which the cache was still filling took up to 16: each new entry is a page fault, and
glibc grows a thread's arena with one `mprotect` per page. Slabs would remove the system calls but make the memory
bound depend on fragmentation when row sizes are mixed, so entries remain single allocations, reused once the cache
is full. Validity and frequency live in the index, so a probe does not touch the row's memory.

## The hit rate under updates on hot rows

Separate machines showed 41% and 30% at Zipf 1.1, 3 M rows/s and 2,000 updates/s, which looked far below the 69% above. Mostly it
is not a defect. `cache_hit_rate` counts a repeat within a lookup as neither hit nor miss, and those are 26% of the rows. The runs
began cold and lasted 6 to 10 s. And an update invalidates 300 caches, each of which reads that row only five times per update.

For an unbounded cache without latency, a row that a worker reads at rate r and that is updated at rate u is valid at time t with
probability r / (r + u) x (1 - exp(-(r + u) t)). Summed over 200,000 rows:

| load | ideal cache | measured |
|---|---|---|
| 3 M rows/s, 2,000 updates/s, the first 6 s | 41.7% | 41% and 30% |
| the same in the steady state | 59.4% | |
| 300,000 rows/s, 200 updates/s, seconds 8 to 13 | 38.4% | 38.3% before the changes below, 38.4% after; one run each |

So the scale model has no avoidable miss. Reading the code found two that need late replies, and each now has a scripted test:

- The reply to a finished call or an obsolete hedge was ignored. If it carried the changes, the next reply said only
  `cache_reset`, and **emptied the cache**. That may explain the 30%, in the run with the longest delays; it was not reproduced there.
- A change that two replies listed discarded a fill that had been planned in between.

The leader now remembers the last cursor that it sent on each connection, so each change crosses it once, whatever the latency. A
flag for "these were just sent" turned out to be unnecessary, and so did `cache_reset`: the list ends at the reply's cursor, so
its length says where it starts. That needs one entry per commit, so repeats of a row stay in the list. At the reference load, a
reply has about six entries of 16 bytes.

Left: an expected hit that its own reply invalidates costs a second plan request, and with hot updates many lookups have one.

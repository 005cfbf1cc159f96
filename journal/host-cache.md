# One cache per host

## Problem

A host runs 8 trainers, each with DataLoader workers that are forked again in every epoch. Each had its own cache, so
a host held the same hot rows many times, every epoch began cold, and an update of a hot row cost one read per process.
A shared cache must keep lookups linearizable, read concurrent misses once, and survive a process that is killed or
stopped at any instruction.

## Where the memory lives

| option | 64 MB `/dev/shm` | after `kill -9` of all users | a stopped process |
|---|---|---|---|
| A file in `/dev/shm` | SIGBUS, or a smaller cache that also starves the DataLoader's own tensors | leaks | harmless |
| System V segment | unaffected | leaks; `IPC_RMID` releases it but also removes its key | harmless |
| memfd, passed over a Unix socket | unaffected | released | blocks newcomers if it is the one that listens |
| **memfd, opened through `/proc/PID/fd`** | unaffected | released | harmless |

The last needs a directory of (pid, descriptor) pairs that cannot go stale. Byte-range locks are one: the kernel drops
them with their holder, and `F_OFD_GETLK` returns a holder's range. Each user locks the range `[center - pid,
center + descriptor]` of one empty file, where the center is a hash of the cache's name. The first takes a write lock and
then downgrades it, which elects one creator without waiting. Zeroed memory is a valid empty cache, so there is no
initialization that a creator could fail to finish.

## No locks

A robust mutex handles a killed holder, but not a stopped one. Stealing a lock after a timeout does not help, because
the holder may resume in the middle of its `memcpy`. Any design that reuses memory must therefore expect stray writes.
So nothing protects the rows: a reader copies an entry and then checks a 64-bit checksum of its key, stamp, version and
content. All other state is single words, each valid after any single atomic operation. There is no free list from which
a dead process could leak memory: entries are allocated by advancing a position in a ring.

## Coherence

Invalidating entries in place has a race that no checksum detects: a process checks that its fill is still valid, is
stopped, and stores the row after another process has applied the invalidation. So entries are never invalidated. Each
states a fact that stays true, "at least as new as the row at cursor c", and validity is computed from two monotonic values:

- a table with the highest cursor at which any row of each hash slot changed;
- the group's head, the cursor up to which that table is complete.

Any process may apply any reply, at any time and any number of times, since both updates are an atomic maximum. A gap or
another change log starts a new generation, which voids the group's rows in constant time.

## One plan request

Before, hits were resolved after the reply, and one that the reply invalidated needed a second request. With shared
memory, eviction and other processes' newer replies would add more such cases. Now a lookup copies its hits *before* it
asks, as of the head h, and lists them in the request. The leader plans those that changed after h like any other row.
A hit is thus valid by two facts: unchanged up to h by the table, and after h by the leader.

## Concurrent misses

A miss claims the pair (row, cursor of its last change) in one word with an expiry time. A lookup that finds the claim lists
the row like a hit, and then polls for the entry. It reads the row itself once the claim is released or expires. A wake-up
through a futex or an eventfd would need a registry of waiters, which a killed process would leave inconsistent.

Claims do not cover the case that matters most in training. After an update, 8 trainers in lock step all list the row as a hit
before any of them has heard of the change, and the leader would grant 8 reads. So the leader remembers a hash of (cache, row,
change), plans the row for the first request, and tells the others to wait for it.

## Wrong guesses

- An index of 1/32 of the cache seemed ample. With 64-byte rows it had fewer slots than the rings had entries, so no ghost
  survived and a scan displaced the hot rows. 1/16 alone did not fix that; a minimum entry of 256 bytes did.
- Claims were first keyed by the whole stamp. A host's first lookup has none yet, so no later lookup joined its reads.

## Results

Rings cost no hit rate. `cache_policies`, in percent, beside the S3-FIFO of worker-cache.md, which held 3% more rows:

| workload | private | shared |
|---|---|---|
| Zipf 0.99 | 43.9 | 43.4 |
| Zipf 1.1 | 69.3 | 69.0 |
| Zipf 1.1, new hot set every 10 k | 43.4 | 43.4 |

On 7 real servers, 8 workers at Zipf 1.1 over 6,000 rows, 20,000 rows/s and 200 updates/s for 3 s from cold, spent 0.281 tokens per row
with a 2 MB cache each, and 0.108 with one such cache together. One run each.

Goodput in simulated time, on 480 servers with hot copies, 300 workers, 200,000 rows, and a cache of 1/30 of the table per 8 workers:

    simulated_goodput updates --load 2.96 --rows 200000 --cache-bytes 1850000 --workers-per-host 8 --rounds 3600

| updates | goodput, rows per round | under overload | under overload, before hot copies, in 2,000 rounds | target |
|---|---|---|---|---|
| reference | 1,959 | 2,206 | 2,029 | 2,400 |
| tenfold | 1,166 | 1,253 | 1,229 | 1,500 |

Both targets are missed at this size. A cache that holds exactly the 6,600 hottest rows still misses about 16% of the requests, which
leaves little room for updates and folds: the measured cost is 0.21 tokens per row, and 0.39 with tenfold updates, of which folds
take a fifth. The caches also start cold under the full load, and the failed trials just above the goodput were still draining that
backlog: in 8,400 rounds, 2,074 offered rows per round had a p99 of 67 rounds while using 414 of 480 tokens. A larger table at the same
ratio misses less, but trials with a million rows never left that start-up overload, so they need a separate warm-up.

Random seeds found six of the seven planted bugs of the cache and of unconfirmed plans, after 2 to 296 seeds. Delivering unconfirmed
rows passed 400 seeds, and is found by a scenario.

## Why the scale model misses 1.2 million rows/s

**Tokens.** One host's requests (32,000 rows/s at Zipf 1.1 over 200,000 rows, no updates) were replayed against a cache of 24 MiB. Misses per requested row:

| policy | 0 to 1 s | 1 to 2 s | 2 to 10 s | 10 to 30 s |
|---|---|---|---|---|
| `RowStore` | 0.259 | 0.218 | 0.189 | 0.181 |
| ... with an index of 1/128 | 0.258 | 0.216 | 0.186 | 0.178 |
| ... or a small ring of 1/32 | 0.259 | 0.218 | 0.187 | 0.178 |
| ... or both, and half the change table | 0.258 | 0.216 | 0.184 | 0.174 |
| ... or frequencies up to 15 | 0.259 | 0.218 | 0.189 | 0.180 |
| ... or ghosts that last 0.3 times as long | 0.259 | 0.222 | 0.194 | 0.179 |
| ... or 3 times | 0.259 | 0.218 | 0.191 | 0.186 |
| Exact LFU without any metadata | 0.257 | 0.212 | 0.179 | 0.166 |
| The 6,144 hottest rows, known in advance | 0.261 | 0.201 | 0.168 | 0.162 |

The cluster has 240,000 tokens/s. Folds take about 8,000, and reads of updated rows an estimated 6,000. So the roofline is 870,000 rows/s in the first second
for every policy, 1.2 million up to 10 s, and 1.25 million afterwards. No cache of this size meets the latency bound at 1.2 million from a cold start.
None of the variants was kept: they gain at most 4%, and the smaller index would hold too few small rows.

**Waiting for a CPU.** Real runs stop below that roofline. On a 32-core VM with 0 to 4 cores of steal time, 1 million offered rows/s gave 570,000 to 910,000, and once 333,000.
The workers took 10 to 11 cores, all processes 22, and each leader half of one. A plan's median queueing delay was 25 ms, and its slowest read arrived 75 ms after its
round, so the windows were held by their delay target. Without the backlog target the rate was 774,000, against 721,000 with it. Without updates it was 809,000 to 1,000,000.
About 600 threads were runnable although the cores were idle a quarter of the time.

**Wrong guess:** that hits are expensive. In a profile of the workers on a busy machine, copies, hashes and the check of every row took under 4% together, and the index 2%.
`sendmsg`, which wakes a server for each miss, took 24%, `epoll_wait` 12% and page faults 8%.

**Fewer wake-ups.** A lookup that awaited another's read polled after 50 µs and then at intervals that grew by a quarter, about 20 times in 10 ms. Now it polls when a batch
ends, and otherwise at intervals derived from the hedge delay. Single runs on that VM, in which the first of each series had the most steal time, so the gain is not established:

| | 800,000 offered: completed; p50, ms | 1 million offered | workers' cores at 1 million |
|---|---|---|---|
| Before | 723,000 and 725,000; 1,245 and 590 | 756,000; 1,704 | 11.3 |
| Fewer polls | 869,000; 473 | 882,000; 893 | 10.4 |
| ... and the client sleeps for a round while it awaits several reads and no plan | 872,000; 194 | 908,000; 831 | 10.5 |

The sleep was not kept: it saved no CPU time, and would delay the client's other calls.

**Pinning.** A scratch script bound each server and worker to one of 29 cores, which then had no idle time. In two alternating pairs at 1 million offered rows/s, that completed
935,000 and 1,028,000 against 779,000 and 531,000, but the unpinned runs had more steal time: 2.2 and 7.7 cores against 1. In one pair at 290,000 without a cache, the p99 was
121 ms against 987. `scale_model.py --pin-processes` does the same.

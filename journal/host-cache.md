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

# Keyed tables

## The problem

Recommenders key their rows by hashed 64-bit ids, which appear and expire daily. Ids ended at 2^36 and nothing could be deleted. Folding 5 million keys into that range
merged 173 of them, and a sparse id costs a whole stripe on a code. The targets, against the same rows under consecutive ids, were 1.25 times the time of a training step,
1.3 times the tokens of warm clients, and 1.3 times the disk space after an import. [The guide](../docs/hashed-ids.md) has the current figures.

## Options

| option | evidence | verdict |
|---|---|---|
| A store addressed by the key | Measured below, as a store alone | Works only on replicas, so a code would need an index anyway |
| Open addressing in the data rows, with no index | By calculation, at 85% load a new client reads 2.2 rows for a key and 6.7 for a missing one | Fails the token target, since the tail of a Zipf distribution is always new |
| A hidden index table, whose entry's index is the row id | At the half load that avoids overflows, an import writes twice the rows | Fails the disk target |
| A hidden index table and an allocator of dense ids | Not built. A family's tables share their row count, stripes and row lists in imports, resizes and migration, and an allocator can leak | More mechanisms for the same tokens |
| **Index pages and data rows in one table** | Built | Chosen |

The stores, with 5 million keys of 64 B on tmpfs, from single runs on a busy machine. RocksDB 7.8 had a Bloom filter, no block cache and synced batches of 4,000, and its time includes compaction.
The symbol store's figures are those of a whole `replica3` server, so they also include its protocol.

| | CPU time per insertion | per lookup | disk per key | peak memory |
|---|---|---|---|---|
| RocksDB, by key | 6.1 µs | 10.4 µs; 3.5 if missing | 131 B; 198 to 293 after a rewrite | 127 MB |
| Symbol store, consecutive ids | 4.0 µs | 3.0 µs | 174 B with the log | 231 MB |
| Symbol store, ids hashed into 2^36 | 6.7 µs | 6.2 µs | 407 B | 644 MB |

The first option was measured only as this store, not inside a cluster.

## What each decision removed

- **One catalog entry.** Snapshots, restores, renames, migration, repairs and caches needed no keyed code. The price is that a page has the size of a row.
- **The page's version is the generation.** The first plan stored a generation per entry, and had the bucket's primary insert keys. A version is already unique and rising, so an entry is only its key,
  and the server has no index logic: a compare-and-set of the page, and one comparison at the data row.
- **Every write names a page version,** also with a cached page. A first design let a cached write say only "if this row has my key". That refusal can be undone by a later creation, so
  after a lost attempt the write had an unknown outcome. A fence only rises, so its refusal settles all attempts.
- **Entries own their rows.** An imported page has a range, and later entries have ids by entry first and page second. Nothing is allocated, so only an entry can leak, and the expiry's scan frees it.
- **Classes close for good.** Sending a key on merely because its page is full gives it two entries once the page has room again (`CLOSE_BEFORE_NEXT` in the model).
  Closing a sixteenth of a page at a time keeps most of its rows reusable.
- **A creation version** voids the optimizer states, so a deletion writes one row however many states the table has.
- **Placement.** With the slot as the most significant digit, a table that uses the lowest sixth of its ids would write every stripe. Keyed tables swap two digits.

## Costs

CPU time per row in µs, on `replica3` with 1 million rows of 256 B, in calls of 8,192 random ids through Python. One run on four cores of a busy machine.

| | consecutive ids: servers, client | keyed: servers, client |
|---|---|---|
| add to a new row | 13.1, 0.9 | 27.5, 4.4 |
| add | 16.2, 0.9 | 15.5, 1.4 |
| put | 12.1, 0.9 | 14.4, 1.4 |
| get | 3.5, 1.9 | 3.2, 2.2 |

A new key costs two row writes, which is this design's limit. A put must read the fence, so it is never blind. When 32 clients each created 100 keys at once in a table of 3,200,
the slowest took 0.21 s on `replica3` and 0.75 s on `simplex15`, against 0.10 and 0.22 s with consecutive ids.

From a simulation of the pages alone, with 50,000 expected keys that expire in the order of their creation:

| entries per page; row size | first refusal, times the expected count | rows written per key, after 30 replacements of all keys | the same at twice the count, after 10 |
|---|---|---|---|
| 10; up to 64 B | 4.5 | 2.46 | 2.06 |
| 34; 256 B | 5.2 | 1.69 | 1.84 |
| 64; from 496 B | 5.4 | 1.48 | 1.84 |

## The missed target

An import takes 1.06 times the disk space at 1 KiB rows, 1.16 at 256 B, 1.30 at 128 B, and **1.52 at 64 B**. There a replica has 114 B per row, so the target leaves 34 B per key.
The header takes 32, and the pages 27. By calculation, a header of 16 B with pages that are 80% full would still give 1.34, because each small page pays a symbol's 50 B.
A separate index table with large pages would reach about 1.4 with today's header.

## Wrong guesses

- Scans read each batch in one lookup. At a read budget of 1,000 and a timeout of 3 s, counting 20,000 keys failed. They now size their lookups as exports do.
- The simulator first required that an expiry leaves no entry without a row. About 1 seed in 2,500 failed: with a limit of two unstable commits, the swap of a call that had timed out committed after the expiry's read.
  The check now follows the entries that existed before it, and repeats the expiry until none is left.
- A handle's levels were taken to be a prefix of the current ones. After a cold copy had undone a resize to 1,000 keys and another client had resized to 5,000, an old handle found 550 of 3,000 keys.
  Its 1,000 acknowledged puts were invisible to others and destroyed 260 of their keys. The check of extents now covers the levels.
- Deleting rows was taken to be a remedy for a full table. After one put of 50,000 keys into a table for 1,000, all classes were closed, and the emptied table held only the 450 keys of its last level.

Of nine planted bugs, the random workload found eight, each in 7 to 59 of 60 keyed seeds. It missed a state that survives a deletion and a creation in one batch, which a unit test now covers.

## Rollbacks that leave no record

A test put a local cluster's whole directory back without `adopt-copy`, so the incarnation stayed. A running client then wrote through pages of the discarded history: it lost 100 acknowledged puts, and overwrote 76 of 100 other keys,
because a data row trusted the page's version and never compared the key.

| change | result |
|---|---|
| A data row refuses a write of another key | No other key is overwritten. |
| A client discards its pages when it sees that a whole group has restarted | Right, if any call precedes the write. The first write instead timed out. |
| A client that has heard from no group for a second writes without its cached pages | Right for that first write. Such a write now costs a lookup of its pages. |
| Failing the keyed writes that span a restart | Rejected on paper: every ordinary full restart would give them an unknown outcome. |

A write that spans the rollback can still be lost. By reading, it also leaves a row without an entry, which refuses the next key of that entry until that key is deleted.

## Open: a key during an unfinished restore

Seed 1330003454 at 58cbf908, one of 6,000, has no valid order for one key of a table on two groups:

| simulated time, s | event |
|---|---|
| 5.54 | A write of the key's optimizer state ends |
| 5.60 | A restore begins, and never reports its outcome |
| 5.68 | A deletion of the key succeeds |
| 5.73 | A read of the state returns zeros, and then all nodes lose power |
| 7.52 | A read returns the state of 5.54 |

The cause is unconfirmed. The guess is that the key's page and its data row are in different groups, of which only the page's had switched. A read of the page then finds the key missing, while a client with a cached entry reads only the data row.
A lookup checks only that its own rounds do not span a restore.

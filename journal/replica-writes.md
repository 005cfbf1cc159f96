# Writes on replicas

## Problem

A trained row cost the servers about 70 µs, against Valkey's 11, in a flat profile. Each row had its own unit, callback, commit, ledger chain and history
entry, and replicas ran the coded path: an XOR, and a read of the old value on every holder.

All figures are from 4 cores of a VM whose other cores ran builds and large clusters, with a load average of 30 to 300, built with `-O2` and without LTO. CPU times
include the client. Runs of one binary differ by 30% in CPU time and by a factor of 2.7 in rate, so **the rates say little**.

## Design

The protocol still decides each row by itself, but its unit of work is a batch.

| step | before | now |
|---|---|---|
| PREPARE, commit and callback | A unit per row | A unit per table and row class |
| A primary's row | A map node, two buffers, and a callback at the gate | A reused object, and a token without a callback |
| A holder's memory | A chain, and a B-tree entry, per delta | One `DeltaBatch` per log record, and a slot of a flat map |
| Retry memory | 56 bytes per write | 32 bytes per 64 rows of a request, which share a version |
| A replica's delta | An XOR | The new record |
| Tokens of a put; of an add | 4; 4 | 0; 1, or 0 if the row's last image is retained |
| Stability | Two or three heartbeat intervals | Four heartbeats, which follow the commits' volume |

A unit has one row class, and not one set of holders, because a view can give two classes with equal holders different primaries. Coded pools use the same code.

## Results

One client writes 4,096 random rows of 256 B per call into a table of 2 million, on 3 servers and ext4, for 5 s after filling it. The runs alternated.
The folds of the last second are not counted, and those of the second before the run are. "Now" includes the store's staged folds and the client's batches.

| | CPU µs per row | thousand rows/s |
|---|---|---|
| Valkey's put, three synced copies | 19.4; 17.1; 20.5; 19.2 | 50; 50; 61; 72 |
| Add, before | 61.8; 54.6 | 25; 35 |
| Add, now | 22.6; 27.6; 27.9; 27.8; 24.6 | 114; 62; 42; 43; 45 |
| Put, before | 62.8; 52.4 | 29; 34 |
| Put, now | 23.7; 20.7; 20.5; 24.5; 18.5 | 86; 114; 121; 47; 59 |
| Add, now, on 12 servers | 24.6 | 59 |
| With 400,000 rows on tmpfs: Valkey; put; add | 11.8; 17.5; 18.9 | 86; 95; 89 |
| Add of 256 B on `simplex7,simplex7`, 49 servers, tmpfs: before; now | 130; 106 | 28; 36 |

So an add takes 1.2 to 1.6 times Valkey's CPU time. That is within the target of twice, but does not beat it.

`benchmarks/lock_step_training.py --servers 3 --trainers 4 --read-budget 100000 --steps 80`, which [has been removed](speed-targets.md#one-benchmark-for-trainers), read and added rows of 2 KiB at Zipf 1.1, on tmpfs:

| table | rows/s, by quarter of the run | CPU µs per row: nodes + trainers | step p50; max, ms | a server's peak MB |
|---|---|---|---|---|
| 100,000 rows | 60; 66; 66; 67 thousand | 43.7 + 4.6 | 249; 402 | 147 |
| 1 million | 62; 64; 64; 64 thousand | 46.6 + 4.5 | 257; 319 | 167 |

500,000 rows/s on 32 cores are 62,500 on 4, or 64 µs per row. The full size was not run. It needs up to 6 GB/s of device writes.

## Each change's own gain

| change | measurement | gain |
|---|---|---|
| Units, the ledger, the history and images, with the old store | Add with 400,000 rows on tmpfs, alternately | 38.1 and 33.7 µs to 27.7 and 31.5. With 2 million on ext4, 58.6 to 52.8. They were not measured apart. |
| Blind puts | A put against the add of the same run. Before, they cost the same. | 1.4 to 7.4 µs in most runs, and -1.1 in one |
| Early heartbeats | 20,000 puts with `unstable_commits = 2048`, in simulated time | 1.99 s to 0.18 s |
| Folds without a read, with the store's staged writes | Add with 2 million rows on ext4 | 52.8 µs to 25.4, with the two changes above and the client's batches |
| One admission check per class, and a fold queue by time | Their share of the profile before | At most 2% and 0.8% |
| Hashing a unit before decoding it | The profile | None shown |

## Where an add's time goes

The nodes' samples in a run of 27.8 µs per row. The limit is an estimate: 0.1 µs per cache miss and 1 µs per read from the page cache, with copies, hashes and encryption of 330 bytes at 3 GB/s.

| phase | share | µs | limit, µs |
|---|---:|---:|---:|
| The primary admits the request | 3% | 0.8 | 0.3 |
| It reads the old value | 9% | 2.3 | 1.2 |
| It applies the writes, and builds units | 6% | 1.5 | 0.4 |
| Three holders verify, log and index them | 12% | 3.0 | 1.3 |
| The leader commits, and the holders learn that | 8% | 2.0 | 0.5 |
| Three folds stage the image | 16% | 4.2 | 0.9 |
| They install it in the store's index | 20% | 5.1 | 0.6 |
| The storage threads | 8% | 2.0 | 1.3 |
| Sockets, encryption, wake-ups and the rest | 18% | 4.7 | 1.0 |
| The client | | about 2 | 0.5 |
| Sum | | 27.8 | 8.0 |

A call's median was 33 to 93 ms, and the slowest 141 to 211 ms, against 789 to 1,967 before. The largest functions wait for memory, which the other cores' load made slow.
Folds are the largest part. The holders' share would fall with fixed-width columns that need no decoding, by an estimated 0.8 µs.

## Blind puts

Recovery orders a row's deltas by their base versions, which a put without a read does not know. These options failed on paper:

| base version of a blind put | why not |
|---|---|
| 0 | A repeated announcement of any older commit would discard it, although a quorum has counted it. |
| An upper bound, such as the epoch's first version | Recovery takes a base for a commit, and would prefer the put to a later delta that has committed. |
| Its own version, with no further rule | An aborted earlier attempt of the same request can be rolled forward first, and the put after it. |
| Also discarding it when a holder prepares a lower version in a later epoch | An old copy of a disk, or a skipped holder, keeps it. |
| Blind only for a first attempt | A put that is rolled forward hides that its base has committed, and so loses that commit's request ids. |

The chosen rule removes the cause: a put is blind only when no lower version can commit any more. The model has a counterexample without each of its four parts, and
none with them in instances of 0.5, 6.7 and 18.8 million states. The instance with three holders and an old disk was stopped unfinished. The price is that puts read their rows for about 1.5 s after a view.

## Wrong guesses

- **An image's tag can replace the stored one in a digest.** A server that catches up would then keep an outdated symbol under it, which a restore exposes. Such a stripe now counts as different.
- **A primary should read with `ReadMode::kBeforeWrite`,** to spare the symbol cache. That mode makes no direct reads, so a cold table would wait for one thread. The first four runs of "now" used it.
- **A unit can be as large as a message.** One exceeded `unstable_commits`, and another the space of a nearly full disk. Both now limit it.

Roll-forwards, fetches' retries and queries of peers' histories are still per row. They run only after a fault.

## What an independent test found

| bug | measurement | fix |
|---|---|---|
| A loaded replica folds at once, so it repeated a postponed fold without a pause. | 20 rows that awaited a repair took 45,198 of 50,000 tokens in 0.5 s, and 934,400 reads without a budget. | The fold waits for the short retention, as on a code. |
| A delta that could not fold kept its whole log record allocated, uncounted. | 10 retained deltas kept 1,000 allocated. | After a fold, a stable delta leaves a batch that is over half erased. Counting whole batches would instead pause the group's writes after about 128 records. |
| Without etcd, the leader aborted at its epoch's last commit index, and reads stopped too. | By calculation, 36 to 72 minutes at 500,000 rows/s with an optimizer state. | Writes pause until the next epoch. |

`UnitFaults` does not detect a blind put that skips the retry memory, or one that does not wait for earlier epochs, within 24 seeds. `BlindPut` has a scripted test for each.

# Checkpoints that do not block reads

## Problem

A checkpoint encoded every bucket, retained delta and request id on the protocol thread: 85 ms at 65 million symbols, and 681 ms with four
snapshots. It also held the encoding in memory, and each snapshot's buckets took over 110 bytes each, so the server reached 438 MB against a bound of 256.

## Options

| option | verdict |
|---|---|
| Encode in slices between turns | The state changes meanwhile, so it needs copy-on-write anyway, and still costs the thread all the time. |
| Replay the old checkpoint and the log on another thread | Twice the memory. |
| A base file and the changed buckets | Saves device bytes, but needs a third format version and another file that can be old. The deltas and request ids would still block. Not built. |
| **Share the state, and encode it on the writing thread** | No change of format. |

The buckets are in leaves of up to 256, and the ledger's chains and the request ids in chunks of 128. A checkpoint copies the pointers, and the first
edit afterwards clones a leaf. It clones even if the checkpoint has ended, because reading the reference count would need synchronization.

Every bucket is still written, but only after the log has grown by twice the checkpoint's size, so checkpoints are at most a third of those bytes.

## Results

The protocol thread's CPU time per checkpoint, with 65 million symbols under bulk puts, is 0.2 to 0.5 ms, and 1.3 and 1.7 ms with four snapshots. The slowest lookup
around three checkpoints took 1.1 to 1.3 ms.

| step | peak MB without snapshots | with four |
|---|---:|---:|
| 0.4.0 | | 438 |
| Shared index, one batch in memory, and 56 bytes per bucket | 254 | 321 |
| Shared chains, and 256 bytes of overhead counted per delta instead of 104 | 208 | 269 |
| Folds pause while a checkpoint pins 16 MiB of the index | 193 | 261 |
| 400 bytes counted per delta, and 352 per buffered slot | 168 | 239 |

The first guess, that the index was the whole problem, was wrong. With 16-byte rows, the ledger took three times the bytes that it counted.

A set of stripes takes 8 bytes while it has up to 7 members or lacks up to 7, which covers snapshots and imported tables. A snapshot in that run has changes in nearly
all 254,000 buckets, and adds about 18 MB, so a fifth such snapshot would reach the bound.

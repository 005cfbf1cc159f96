# Row placement

## Problem

A row id must map to (group, stripe, slot) with no index, and back, since repair and import start from a stripe.
Vocabularies are usually sorted by frequency, so ids 0, 1, 2, ... are the hottest and must not meet on a server or
in a stripe. Servers index sparse files by stripe, so stripe ids must be dense. Catch-up compares digests per
bucket of stripes and import sends a bucket per message, so buckets should be large, yet a 5,000-row test table
must still load all 450 servers. The mapping is disk format and cannot be changed later.

## Options

Only the last was built. The hash figures come from hashing ids straight to servers, which is how any good
pseudorandom permutation behaves. All are for `simplex15,simplex15` on two groups.

| option | ids 0 to 449 reach | plain rows per server, 5,000 rows | 200,000 rows | strided ids |
|---|---|---|---|---|
| `stripe = row / k` | 29 stripes | | | neighbors share a stripe |
| `row % servers` | 450 servers | even | even | stride 450 uses one server |
| pseudorandom permutation | 281 servers | 2 to 22 | 386 to 500 | random |
| **mixed radix with hashed rotations** | 450 servers | 11 to 12 | 444 to 445 | random or better |

A pseudorandom permutation, such as a Feistel network, is bijective and defeats strides, but it treats
the hottest ids as random, so they collide. It also needs cycle walking.

The chosen mapping is round robin within each run of 450 ids, and rotates each run by a hash. 28,800 ids with
strides 2, 450, 4,096 and 65,536 put 41 to 95 rows on a server, where the mean is 64. One rotation per run is
not enough: with stride 2 and two groups, 225 successive ids would all land in one group. So the group digit
has its own rotation, keyed by everything above it.

## Bucket size

The first design, not built, took a power of two, small enough for 16 buckets per (group, pattern), to bound the imbalance
from a partial last round of buckets. At 200,000 rows that is one stripe per bucket, hence one import message per
symbol. Rounding the stripe count up to a whole number of buckets per (group, pattern) removes the imbalance, and
lets buckets be as large as possible. The cost is unused slots:

| rows | stripes per bucket | slots used | `replica3`: stripes per bucket | slots used |
|---:|---:|---:|---:|---:|
| 5,000 | 1 | 69% | 2 | 58% |
| 200,000 | 28 | 99.2% | 47 | 98.5% |
| 10 million | 232 | 99.8% | 232 | 99.8% |
| 2 billion | 256 | 99.9% | 256 | 99.97% |

Shards are runs of buckets, not interleaved, so that a group's stripes are contiguous in its servers' files. With
interleaved one-stripe buckets, every 4.2 KB symbol would occupy two pages of its own.

## Speed

The sizes are not powers of two, so `locate_row` has five divisions. Each is a multiplication by a precomputed
reciprocal. With the two hashes it takes 9 to 12 ns on a busy machine (`planner_benchmark`), short of the few
nanoseconds that shifts would take, and far below the microseconds that a row costs on the network.

## Replica patterns

Copies at evenly spaced offsets of a permutation are balanced, but patterns one spacing apart share C - 1 copies,
which would weaken the baseline. The offsets therefore have jitter. In the goodput model `replica3` reaches 190 rows
per round at Zipf 1.1 and `replica14` 588, close to the 192 and 605 of a model that hashes every copy independently.

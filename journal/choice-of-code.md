# Choice of code

## Problem

The default, `simplex15,simplex15`, proves t = 64 and t' = 40 at f = 24, and costs 14.06x storage. Is there a code
on 480 servers with the same guarantee that is better overall? And what does a cheaper code give up?
[docs/codes.md](../docs/codes.md) has the proofs and the current tables. Goodput here is rows per round in the
token-level model at commit 2ea06be, median of 3 seeds; only the last section has figures from running clusters.

## Decision

The default stays. These are the codes with t = 64 that were measured:

| code | servers used | storage | fan-out | uniform | Zipf 1.1 | 24 down | 2,000 updates/s | 1.3, batch 1 | solver p99.9 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| **simplex15,simplex15** | 2 x 225 | 14.06 | 64 | 428 | 427 | 393 | 404 | 146 | 15 µs |
| simplex7,simplex31 | 2 x 217 | 14.47 | 64 | 413 | 421 | 388 | 397 | 150 | 44 µs |
| parity4,simplex7,simplex15 | 420 | 11.67 | 64 | 399 | 380 | 349 | 358 | 125 | 15 µs |
| parity3,parity5,simplex31 | 465 | 11.63 | 64 | 443 | 436 | 402 | 412 | 142 | 45 µs |
| qc14_8,simplex31 | 434 | 10.85 | 73 | 412 | 407 | 370 | 380 | 141 | 44 µs |
| qc27_10,simplex15 | 405 | 10.13 | 77 | 384 | 342 | 316 | 317 | 124 | 138 µs |
| qc20_6,qc24_8 | 480 | 10.00 | 82 | 456 | 414 | 380 | 387 | 130 | 30 µs |

`parity3,parity5,simplex31` is the closest alternative: 17% less storage and 2% more goodput. The 2% is less than the 3.3%
more servers that it uses, and within the spread of the seeds. It loses on what the table does not show:

- **Faults at scale.** f = 24 is 5.2% of its group and 10.7% of the default's. When a random 5% of 1,920 servers
  fail, some group exceeds f with probability 97% against 0.04% (hypergeometric, exact). On 480 servers with 36
  down it is certain against 0.8%.
- **Small rows.** A symbol carries 16 + 8k bytes beside the row. With k = 40 the saving is 14% at 4 KiB, none at
  772 B, and at 512 B it stores 19.3x against 18.0x.
- **One coordinator** plans all of the load, not half, and the cluster grows in steps of 465 servers.
- **Bursts** on 1 to 4 rows read 4.4 symbols per row against 3.2.

It is the better choice for a cluster that stays at 465 to 480 servers, has large rows and is short of disk.
`qc20_6,qc24_8` has the least storage, but leaves no spares and costs 28% more per write.

## Replication at equal storage

| workload | default, 14.06x | replica14 | parity4,parity8,simplex15, 5.7x | replica6 | lifted8, 4.3x | replica4 |
|---|---:|---:|---:|---:|---:|---:|
| uniform | 428 | 481 | 455 | 481 | 452 | 481 |
| Zipf 1.1 | 427 | 588 | 360 | 381 | 323 | 255 |
| Zipf 1.3 | 565 | 896 | 415 | 383 | 359 | 256 |
| Zipf 1.1, batch 8 | 272 | 188 | 185 | 81 | 211 | 54 |
| Zipf 1.3, batch 1 | 146 | 54 | 79 | 23 | 115 | 15 |
| Zipf 1.1, repeats kept | 233 | 129 | | | | |
| Zipf 1.1, 300 workers in lock step | 0 | 586 | | | | |

On steady 64-row batches at Zipf 1.1, `replica8` (511) already beats every code: duplicates are removed within a
batch, so 8 copies absorb the hottest row. In the lock-step workload, 19,200 requests arrive at one
instant; the default misses the 50-round bound at every offered load, and `replica14` meets it. The code provides
the one-round guarantee, 24 faults and small-batch goodput, not peak goodput on large batches.

## Is the simplex code all-symbol?

That is the functional batch code conjecture. Yohananov and Yaakobi (IEEE Transactions on Information Theory, 2022)
report it verified for k <= 5 and prove t = floor(5/6 · 2^(k-1)) - k in general.

- **k = 5.** There are C(46, 16), about 10^12, multisets. Canonical forms of multisets looked expensive, but it is
  enough to classify their supports under GL(5, 2) and try all multiplicities on each. It takes 2 s, so it is a
  unit test, and the orbit sizes add up to the binomial coefficient. This proves t = 64 for that alternative.
- **k = 6** has more than 10^14 orbits, and no proof was found. Hall's theorem with the best hyperplane gives 22 and
  43 for k = 6 and 7, against 20 and 46 from the published bound. It was not pushed further: even the full conjecture
  would give `parity7,simplex63` 12.25x and `simplex127` 18.1x, so neither could become the default.

## Searching for components

Storage multiplies across factors, so a better small component improves every product. `code_search` draws parity
checks that are invariant under a random permutation, and keeps a code if it serves 30,000 skewed batches. It ran
for 40 s on each length from 6 to 32, and for 180 s more on each from 14 up. The best [n, k] found:

| t | codes |
|---:|---|
| 3 | [10,6] [15,10] [21,15] [28,21] |
| 4 | [10,5] **[14,8]** [17,10] [21,13] [24,15] |
| 5 | [13,5] **[17,8]** [21,11] [32,17] |
| 6 | [16,6] [19,8] [30,15] [32,16] |
| 8 | [15,4] [18,5] **[20,6]** [22,7] **[24,8]** **[27,10]** [30,11] |
| 10 to 16 | [24,6] and [30,8] at t = 10, [30,6] at t = 12; nothing near simplex31 at 16 |

Only the five in bold were adopted and verified exhaustively. Over all products on at most 480 servers, the least
storage is **10.0x for t = 64** (from 11.67x) and **5.74x for t = 40**. The longer run improved neither. The search is
random and limited to n <= 32 and n - k <= 24, so these are not lower bounds. The new components have recovery
sets of up to 6 positions and rows heavier than the distance, which is why their products lose goodput and fan-out.

A sample is no proof: with the set-size limits first chosen, `qc17_8`, `qc20_6` and `qc27_10` failed the exhaustive
test, and each needed sets one position larger.

## lifted8

Plain greedy choice proves t = 11. Direct reads first and repeats in increasing multiplicity prove 17, because a
position requested j times then blocks 7j - 6 lines, not 7j. In practice it serves 74 requests for one row, 28 for
1 to 4 rows, and 77 at Zipf 1.1; with 24 down, 50, 26 and 63. It has no cyclic symmetry, so its information sets are
chosen greedily, and their rows are heavy: 179 symbols per write. At 2,000 updates/s it falls from 323 to 276, below
the 300 that the reference load needs.

## The solver

Median and p99.9 in µs for 64 requests to the default code. The versions ran alternately three times on a heavily
loaded machine; these are the middle values.

| version | Zipf 1.1 | 1 row | 1 to 4 rows |
|---|---|---|---|
| greedy pass over bit sets, then the lane solver | 2.0, 3.3 | 4.5, 5.5 | 10.5, 15.2 |
| a byte per position, and a cursor per position so that repeats do not rescan | 0.5, 1.0 | 0.8, 1.3 | 5.9, 10.5 |
| first fit in each component before its backtracking search | 0.6, 1.2 | 0.6, 1.0 | 4.9, 7.5 |

Trying small sets first keeps the mean set at 2.9 with 24 down, and the largest seen at 28.

Wrong guesses:

- "Direct reads first, then pairs" is not complete, even for `simplex7`: {a, a, b, b} needs a triple, or must give
  up a direct read. The exhaustive test caught it. The search now has triples.
- That search has a heavy tail on `simplex31`: p99.9 of 24 ms for `parity3,parity5,simplex31`, on batches such as
  many requests for each of a, b and a + b. A capacity bound cut it to 4.3 ms, but doubled the time for `qc27_10`,
  and was removed.
- A random walk over pairs, tried after 48 search steps, fixed the tail: 42 µs. Its first version still took 1.3 ms,
  because it always left the last request for the direct read. If the other 15 sum to zero, no pairing exists. The
  complete search remains as the last resort, since the proof covers only that.

## On running clusters

Eleven layouts ran as 480 processes each (the table is in `docs/codes.md`). At Zipf 1.1 the codes with
t = 64 give: the default 17,900 rows/s, `parity3,parity5,simplex31` 17,800, `qc20_6,qc24_8` 16,300 and
`parity4,simplex7,simplex15` 15,100. Of the codes with t = 64, the default also has the fastest burst: 420 ms against 469,
598 and 496. The model's 2% lead of `parity3,parity5,simplex31` shows only on uniform load. `lifted8` does worse than
in the model (275 rows per round against 323); the runs have updates, and each costs it 179 symbols. The default stays.

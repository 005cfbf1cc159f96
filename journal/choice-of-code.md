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

## All layouts without hot copies

All layouts are for 480 servers. *Burst* is the measured number of requests to one group, repeats kept, that the
solver serves in one round in at least 99% of 1,000 batches: for one row, for 1 to 4 rows, and for Zipf 1.1.

| layout | n | k | groups | distance | t | f | t' | storage | fan-out | burst, 1 row | burst, 1-4 rows | burst, zipf1.1 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| simplex127 | 127 | 7 | 3 | 64 | 43 | 16 | 27 | 18.1 | 64 | 64 | 43 | 69 |
| replica18 | 240 | 1 | 2 | 18 | 18 | 6 | 12 | 18 | 18 | 18 | 18 | 141 |
| simplex7,simplex31 | 217 | 15 | 2 | 64 | 64 | 24 | 40 | 14.5 | 64 | 64 | 64 | 87 |
| simplex15,simplex15 | 225 | 16 | 2 | 64 | 64 | 24 | 40 | 14.1 | 64 | 64 | 64 | 89 |
| replica14 | 240 | 1 | 2 | 14 | 14 | 5 | 9 | 14 | 14 | 14 | 14 | 104 |
| replica12 | 240 | 1 | 2 | 12 | 12 | 4 | 8 | 12 | 12 | 12 | 12 | 82 |
| parity4,simplex7,simplex15 | 420 | 36 | 1 | 64 | 64 | 24 | 40 | 11.7 | 64 | 64 | 64 | 113 |
| parity3,parity5,simplex31 | 465 | 40 | 1 | 64 | 64 | 24 | 40 | 11.6 | 64 | 64 | 64 | 121 |
| qc14_8,simplex31 | 434 | 40 | 1 | 64 | 64 | 24 | 40 | 10.8 | 73.4 | 64 | 64 | 112 |
| simplex63 | 63 | 6 | 7 | 32 | 22 | 8 | 14 | 10.5 | 32 | 32 | 22 | 33 |
| qc27_10,simplex15 | 405 | 40 | 1 | 64 | 64 | 24 | 40 | 10.1 | 76.6 | 64 | 64 | 96 |
| qc20_6,qc24_8 | 480 | 48 | 1 | 64 | 64 | 24 | 40 | 10 | 82.1 | 64 | 64 | 103 |
| replica10 | 240 | 1 | 2 | 10 | 10 | 3 | 7 | 10 | 10 | 10 | 10 | 65 |
| replica8 | 240 | 1 | 2 | 8 | 8 | 3 | 5 | 8 | 8 | 8 | 8 | 47 |
| parity3,parity3,parity3,parity3,parity3 | 243 | 32 | 1 | 32 | 32 | 12 | 20 | 7.59 | 32 | 32 | 32 | 55 |
| simplex31 | 31 | 5 | 15 | 16 | 16 | 6 | 10 | 6.2 | 16 | 16 | 16 | 16 |
| replica6 | 240 | 1 | 2 | 6 | 6 | 2 | 4 | 6 | 6 | 6 | 6 | 30 |
| qc17_8,qc27_10 | 459 | 80 | 1 | 40 | 40 | 15 | 25 | 5.74 | 56.9 | 40 | 40 | 67 |
| parity4,parity8,simplex15 | 480 | 84 | 1 | 32 | 32 | 12 | 20 | 5.71 | 32 | 32 | 32 | 69 |
| lifted8 | 480 | 111 | 1 | 74 | 17 | 6 | 11 | 4.32 | 179 | 74 | 28 | 77 |
| replica4 | 240 | 1 | 2 | 4 | 4 | 1 | 3 | 4 | 4 | 4 | 4 | 17 |
| simplex15 | 15 | 4 | 32 | 8 | 8 | 3 | 5 | 3.75 | 8 | 8 | 8 | 8 |
| replica3 | 240 | 1 | 2 | 3 | 3 | 1 | 2 | 3 | 3 | 3 | 3 | 12 |

Goodput in requested rows per round, with p99 batch latency within 50 rounds; a round of 200 µs makes 300 equal
to 1.5 M rows/s. These figures come from the token-level model, which runs the production scheduler with no
network, disk, cache or updates. `z` is the Zipf exponent. Batches have 64 rows unless stated, and `down24` has 24 random servers down.
Each is the median of 3 seeds. The seeds differ by up to 17%, and by up to 29% for `simplex15` and `replica4`.

| layout | storage | uniform | z0.99 | z1.1 | z1.3 | z1.1-down24 | z1.1-batch8 | z1.3-batch1 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| simplex127 | 18.1 | 361 | 350 | 383 | 517 | 348 | 273 | 162 |
| replica18 | 18 | 481 | 502 | 588 | 912 | 550 | 242 | 70 |
| simplex7,simplex31 | 14.5 | 413 | 387 | 421 | 563 | 388 | 278 | 150 |
| simplex15,simplex15 | 14.1 | 428 | 396 | 427 | 565 | 393 | 272 | 146 |
| replica14 | 14 | 481 | 502 | 588 | 896 | 550 | 188 | 54 |
| replica12 | 12 | 481 | 502 | 588 | 769 | 550 | 161 | 46 |
| parity4,simplex7,simplex15 | 11.7 | 399 | 361 | 380 | 488 | 349 | 236 | 125 |
| parity3,parity5,simplex31 | 11.6 | 443 | 407 | 436 | 574 | 402 | 276 | 142 |
| qc14_8,simplex31 | 10.8 | 412 | 380 | 407 | 539 | 370 | 267 | 141 |
| simplex63 | 10.5 | 419 | 378 | 415 | 540 | 387 | 234 | 104 |
| qc27_10,simplex15 | 10.1 | 384 | 336 | 342 | 427 | 316 | 225 | 124 |
| qc20_6,qc24_8 | 10 | 456 | 399 | 414 | 517 | 380 | 259 | 130 |
| replica10 | 10 | 481 | 502 | 588 | 641 | 550 | 134 | 39 |
| replica8 | 8 | 481 | 502 | 511 | 513 | 461 | 107 | 31 |
| parity3,parity3,parity3,parity3,parity3 | 7.59 | 232 | 206 | 214 | 271 | 203 | 131 | 67 |
| simplex31 | 6.2 | 441 | 327 | 346 | 419 | 307 | 151 | 56 |
| replica6 | 6 | 481 | 406 | 381 | 383 | 363 | 81 | 23 |
| qc17_8,qc27_10 | 5.74 | 434 | 343 | 337 | 393 | 312 | 199 | 92 |
| parity4,parity8,simplex15 | 5.71 | 455 | 358 | 360 | 415 | 333 | 185 | 79 |
| lifted8 | 4.32 | 452 | 344 | 323 | 359 | 284 | 211 | 115 |
| replica4 | 4 | 481 | 271 | 255 | 256 | 218 | 54 | 15 |
| simplex15 | 3.75 | 453 | 258 | 263 | 303 | 233 | 89 | 29 |
| replica3 | 3 | 481 | 203 | 190 | 191 | 190 | 40 | 12 |

![Goodput against storage; circles are codes and squares are replication](../docs/codes-model.png)

- **Replication wins on steady 64-row batches** from 6x storage up (10x at Zipf 1.3), because a coded read costs
  two or more tokens and a replica read costs one. It always wins on uniform load and on write cost.
- **Codes win on small batches, bursts and faults.** At 14x, the default serves 64 requests for one row in a
  round against 14, survives 24 losses per group against 5, and has 1.4x to 2.7x the goodput on small batches.
- **Near 4x, `lifted8` beats replication** on every skewed workload, but a write updates 179 symbols.
- `parity3,parity5,simplex31` matches the default with 17% less storage. It suits 465 to 480 servers with rows of
  1 KiB or more. It survives 24 losses per 465 servers, where the default survives 24 per 225.

### Real processes, release 0.3.0

480 server processes at 40 symbols/s, so 12,000 rows/s is 300 per round, with 300 workers, updates and no cache. The figures are from version 0.3.0, without hot copies. In the burst, all workers read one cold row at once,
and a round is 25 ms.

| Layout | n | t | f | t' | storage | symbols per write | Zipf 0, rows/s | Zipf 1.1, rows/s | Burst on a cold row, p99 ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| simplex15,simplex15 | 225 | 64 | 24 | 40 | 14.1 | 64 | 16,800 (16,800 to 17,000) | 17,900 (17,900 to 18,000) | 420 (418 to 420) |
| parity4,simplex7,simplex15 | 420 | 64 | 24 | 40 | 11.7 | 64 | 15,700 (15,500 to 15,700) | 15,100 (15,000 to 15,100) | 496 (496 to 496) |
| parity3,parity5,simplex31 | 465 | 64 | 24 | 40 | 11.6 | 64 | 17,200 (17,100 to 17,400) | 17,800 (17,800 to 17,900) | 469 (469 to 494) |
| parity4,parity8,simplex15 | 480 | 32 | 12 | 20 | 5.71 | 32 | 17,700 (17,700 to 17,800) | 13,600 (13,400 to 13,800) | 799 (762 to 844) |
| parity3,parity3,parity3,parity3,parity3 | 243 | 32 | 12 | 20 | 7.59 | 32 | 9,100 (9,080 to 9,140) | 8,680 (8,580 to 8,730) | 868 (848 to 950) |
| qc20_6,qc24_8 | 480 | 64 | 24 | 40 | 10 | 82.1 | 17,800 (17,700 to 17,800) | 16,300 (16,000 to 16,500) | 598 (594 to 598) |
| qc17_8,qc27_10 | 459 | 40 | 15 | 25 | 5.74 | 56.9 | 16,700 (16,600 to 16,900) | 13,500 (13,400 to 13,600) | 795 (770 to 795) |
| simplex127 | 127 | 43 | 16 | 27 | 18.1 | 64 | 14,200 (14,100 to 14,300) | 16,200 (16,100 to 16,300) | 268 (268 to 268) |
| lifted8 | 480 | 17 | 6 | 11 | 4.32 | 179 | 16,900 (16,000 to 17,300) | 11,000 (10,800 to 11,100) | 643 (610 to 696) |
| replica4 | 240 | 4 | 1 | 3 | 4 | 4 | 19,100 (19,100 to 19,100) | 10,200 (10,100 to 10,200) | 2,100 (2,050 to 2,100) |
| replica14 | 240 | 14 | 5 | 9 | 14 | 14 | 19,200 (19,100 to 19,200) | 25,800 (25,800 to 25,800) | 545 (545 to 545) |

![Goodput and burst latency of running clusters against storage](../docs/results/codes.png)

## Solver speed by workload

The solver tries direct reads, then the smallest free sets, and uses the constructions above if that fails.
`build/release/planner_benchmark` checks every result and times each of 20,000 batches as the least of 3 passes.
For the default code, on one core of a shared AMD EPYC (family 26) virtual machine:

| requests | down | rows | median µs | p99.9 µs | mean set | largest set |
|---:|---:|---|---:|---:|---:|---:|
| 64 | 0 | Zipf 1.1 | 0.6 | 1.1 | 1.24 | 4 |
| 64 | 0 | 1 row | 0.8 | 1.1 | 3.52 | 4 |
| 64 | 0 | 1 to 4 rows | 5.1 | 8.4 | 3.15 | 9 |
| 40 | 24 | Zipf 1.1 | 0.6 | 1.2 | 1.27 | 4 |
| 40 | 24 | 1 to 4 rows | 1.3 | 15.2 | 2.85 | 25 |

The worst p99.9 of the other codes in the comparison is 46 µs, except products with `qc27_10`: 140 µs.

## Proofs for `simplex63`, `simplex127` and `lifted8`

For simplex codes with k >= 6, t = 2^(k-1) is an open conjecture on functional batch codes. Fix a hyperplane H, which has
N = 2^(k-1) vectors. By M. Hall's theorem on abelian groups, any N - 1 vectors outside H are the sums of disjoint
pairs with one vector in H and one outside. Translating all pairs keeps their sums and makes an N-th vector a
direct read. A request inside H is the sum of two vectors outside it, and takes two pairs. On average over
hyperplanes, t (N - 1) / (2N - 1) requests lie inside, so t is served if t + floor(t (N - 1) / (2N - 1)) <= N.

**`lifted8`** is the binary functions on AG(3, 8) that sum to zero on every line, shortened on the first 32
points. The 73 lines through a point give it 74 disjoint recovery sets of at most 7 servers, so the distance is at
least 74. For t = 17, read each distinct position directly, then serve the repeats in increasing multiplicity with
any free line. Take a position with multiplicity m. Another position with j <= m requests uses 7j - 6 points, one
with more has used only 1, and each point blocks one line. So at most (m - 2) + 7 (17 - m) - 6 ceil((17 - m) / m)
<= 69 lines are blocked. A down server also blocks one line, so with 24 down any 7 requests are still served.

# The round scheduler's policy

## Problem

The design's policy picks the recovery set with the least sum of exp(backlog / 6) and never refuses anything. Its model
gave 415 rows per round at Zipf 1.1. We wanted to know how much a better policy could add, and needed admission control
that neither collapses under overload nor starves large jobs.

## The roofline came first, and it was lower than guessed

`goodput_model` bounds every scheduler by a linear program over mean request rates, solved with multiplicative weights.
Any price vector gives a valid upper bound, and the routed flow gives a lower one; on the standard workloads of the default
code the two were 1 to 2.2% apart. By hand I had estimated 470 at Zipf 1.1 and planned a controller that learns the dual
prices. The bound is 435. The first version, with a price of 1.1^backlog, was already at 427.

| | uniform | Zipf 0.99 | 1.1 | 1.3 | 1.1, 24 down | 1.1, batch 8 | 1.3, batch 1 |
|---|---|---|---|---|---|---|---|
| the design's model | 422 | 387 | 415 | 513 | 384 | 260 | 136 |
| first version (b35bb21) | 428 | 396 | 427 | 565 | 393 | 272 | 146 |
| final | 430 | 396 | 427 | 564 | 393 | 272 | 146 |
| upper bound | 449 | 405 | 435 | 571 | 403 | 276 | 148 |

The lead over the design's model on skewed load is not a gain of the policy: with the design's own price, the sweep below
gives the same figures as ours. The two models differ in placement and in their seeds' hot rows, and one seed moves the
result by up to 8%. On skewed load the limit is the code, where a hot read costs two tokens. Replica layouts reach 97 to 100% of
their bound with the shortest backlog, so there was nothing to tune for them either.

## Price variants, one change at a time

Commit 1c423f6 reads these parameters from the environment. All runs use seed 2 and 8,000 rounds, or 3,000 at a fixed load;
differences below 0.3% are the search's resolution. The price is exp(backlog / scale), and the horizon is 42. The last three
columns are at Zipf 1.1: p99 latency at 300 rows per round, throughput at 1,300, and p99 latency of 300 workers in lock step.

| variant | uniform | Zipf 1.1 | 1.3 | 1.1, 24 down | p99 at 300 | overload | lock step |
|---|---|---|---|---|---|---|---|
| scale 6 (the design) | 414.9 | 418.5 | 550.7 | 392.5 | 7.5 | 446 | 51 |
| scale 10.5 (first version) | 427.0 | 419.4 | 550.7 | 392.5 | 10.6 | 447 | 54 |
| scale 16 | 432.7 | 417.6 | 549.5 | 391.3 | 14.5 | 447 | 58 |
| scale 24 | 434.7 | 413.0 | 544.0 | 387.4 | 19.9 | 446 | 64 |
| 100 + exp(backlog / 6): direct until near the deadline | 427.9 | 414.3 | 544.6 | 389.1 | 29.0 | 447 | 51 |
| scale 10.5, times exp(0.5 x recent utilization) | 427.0 | 419.4 | 550.7 | 393.0 | 8.7 | 447 | 54 |
| scale 20, times exp(0.05 x recent mean backlog) | 433.2 | 419.9 | 550.7 | 393.0 | 14.2 | 449 | 61 |
| scale 24; 6 beyond backlog 34 | 431.3 | 417.6 | 548.3 | 390.8 | 19.9 | 446 | 51 |
| scale 16; 4 beyond backlog 36 | 429.4 | 418.0 | 550.1 | 391.7 | 14.5 | 441 | 49 |
| scale 11.6; 4 beyond backlog 36 | 425.5 | 418.5 | 550.7 | 392.1 | 11.6 | 442 | 49 |
| **scale 11.6; 4 beyond 36 during bursts only** | 428.9 | 419.0 | 550.7 | 392.5 | 11.6 | 447 | 49 |
| scale 10.5, horizon 36 | 426.5 | 418.0 | 550.1 | 391.7 | 10.6 | 446 | 54 |
| scale 10.5, horizon 46 | 427.4 | 419.9 | 550.7 | 393.0 | 10.6 | 448 | 54 |

Batches of 8 and of 1 moved by less than 0.3% in every variant.

- **Scale** trades uniform goodput against latency at every load: a hot position runs scale x ln 2 rounds behind the others.
  From 6 to 10.5 it gains 2.9% for 3 rounds, and from there to 24 only 1.8% for 9 more.
- **Memory in the price** was my main hope, and a wrong guess. Utilization gains no goodput, only 2 rounds at moderate load.
  The mean backlog gains 1.5% on uniform load, as a larger scale does with no state. Neither was kept.
- **A steeper price near the horizon** makes a burst's grants end together. A lock-step round of 300 x 64 rows needs about 45
  rounds of the whole cluster, so the hot positions' extra 8 rounds missed the bound at any load: goodput 0, and 436 with it.
- **That steep price failed under sustained overload.** The Zipf 1.1 column showed a loss of only 1%, but the unit test on
  uniform load fell to 202 reads per round from 225 servers. All backlogs sit near the horizon, a difference of 3 rounds
  already selects a pair, and each pair displaces a direct read. Hence the steep curve applies only shortly after a quiet period.
- **The horizon** hardly matters for goodput, because a refused job retries within the bound. 42 leaves 6 rounds for the network.
- **Not built:** reordering a round's requests, and placing grants late to leave holes. The bound leaves them at most 2.5% on
  steady skewed load, and an early round that is left free is lost if no request follows.

The sweep used the standard workloads and lock step. The rest of the extended suite and its seeds 4 to 6 were not used to
choose. There the default code reaches 97 to 99% of the bound, except for the moving hot set, whose bound averages the skew
away, and for Poisson bursts of 16 batches (83%), where replicas also lose 9 to 18% to queueing.

## Admission

| option | outcome |
|---|---|
| Refuse a job if a grant passes the horizon. | 256 repeats of a row on `replica3` need 86 rounds and would never be admitted. |
| Look only at the backlog that a job finds. | Small jobs keep some server at the horizon, so a job with many rows can starve. |
| Let one job at a time pass the horizon by any amount. | In a 7-server group an ordinary job is 10 rounds deep, so many admitted jobs would be late. |
| **One job at a time may reach 47; going further needs a short backlog or 256 admissions since the last time.** | Chosen. |

The first three were rejected by these counterexamples, without a run. The chosen rule has a test for each. At 3x overload
the throughput at Zipf 1.1 is slightly above the bound, because jobs with fewer hot rows are admitted more often.

## Work for the 30 spares

The model can put the spares in front of the scheduler (`--spares`). A read goes to a spare whose backlog is at most 8.

| use | uniform | Zipf 1.1 | 1.3 | 1.1, batch 8 |
|---|---|---|---|---|
| none | 430 | 427 | 564 | 272 |
| each mirrors one position, for direct reads | 441 (+2%) | 445 (+4%) | 584 (+4%) | 279 (+2%) |
| each holds the 64 hottest rows | 430 | 482 (+13%) | 637 (+13%) | 316 (+16%) |

A mirror is a full server that must follow every write to its position, and gains less than its 6.7% share of the
hardware. Hot-row copies gain twice that share, since each of their tokens replaces two. The figures are optimistic: the model
knows the hot rows and charges nothing to keep the copies coherent. The worker cache removes the same reads at no token at all,
so neither is in the product. Hot-row copies are the one to build if workers cannot cache.

## Scale

At 1,920 servers (4,000 rounds) the default code reaches 1,741 rows per round on uniform load, 4.05 times the figure at 480.
At Zipf 1.1 it reaches 1,289, or 3.0 times, against a bound of 1,296: each hot row lives in one group, and the group with the
hottest rows saturates first.

## CPU

The calendar is a bitmap with a cached backlog per position, and prices are one float array. A direct read needs one
comparison if it costs no more than two of the cheapest tokens. Otherwise sets are scanned by size, without branches, and a
size is skipped if it cannot win. Times are the best of several alternating runs on a busy machine, so small differences are noise.

- A flat table of replicas instead of a call to the layout per request: `replica14` went from 2.1 to 1.0 µs per job of 32.
- Resuming a scan at the last chosen set and stopping at the first set with the lowest possible price: 64 requests for one row went
  from 5.9 to 4.1 µs, but ordinary loaded jobs from 0.77 to 0.84 µs, and four rows did not improve. Reverted.

### Repeated rows

64 requests for one to four rows took 11 µs and more, against a target of 10. New benchmark cases showed that two rows are
the worst. Medians of 11 alternating runs in µs, with all other cores busy; the best run of a case is about a third faster.

| 64 requests for | before | resumed scans | + solver first, unrolled sums |
|---|---|---|---|
| one row | 10.0, 10.7 | 4.3 | 4.3 |
| two rows | 17.5, 19.3 | 13.1 | 9.6 |
| four rows | 13.1, 15.9 | 11.9 | 8.2 |
| four rows, 24 down | 10.9, 12.3 | 8.1 | 8.2 |
| 16 rows, 63 down | 10.8, 12.2 | 10.0 | 9.5 |
| a skewed mix | 2.8, 3.2 | 3.0 | 3.3 |

- **Resumed scans.** The reverted attempt above stopped only at the lowest price of any position. Now each size class keeps the
  least price of its own last scan, which stays a lower bound within a job. A first request runs the old branch-free scan.
- **Solver first.** With two rows, the choice by price fails at its last requests, and the solver then repeats the same greedy
  pass before its exact one. In a single round all usable prices are equal, so a batch above 3t/4 now starts with the solver.
- **Refreshing the least price** every 8 jobs: 2.0 to 0.9 µs per job when 140 uniform jobs share a round. The profile of a
  saturated leader showed the search at 14 to 32% on uniform load, where it should never run: the bound from the start of the
  round was 8 rounds too low. Refreshing for every job cost 3% in a profile of ordinary jobs.

### The leader

`plan_rate_benchmark` with 300 connections and 32 rows, one profile each. The kernel takes 76% of a single-threaded leader with a
budget, and 88% without; `sendto` alone takes 65 and 72%, including the loopback receive path and the client's wake-up. Each reply
goes to another client, so nothing can be merged, and only threads help. They are now the default where the host has free
cores. Plans of 2,048 rows without a budget ran at 71 million rows/s on one thread.

## All cases of `scheduler_benchmark`

`build/release/scheduler_benchmark`, on one core of a 32-core AMD EPYC virtual machine whose other cores were busy. Times are
per job: the median of 11 runs (three for the last two rows), with their range. The default code is used unless stated, without hot copies.

| case | median, µs | p99.9, µs |
|---|---|---|
| 5 jobs of 32 per round, skewed | 1.2 (0.9 to 1.3) | 13 (10 to 23) |
| 20 jobs of 32 per round, overloaded | 2.2 (1.8 to 2.4) | 8 (6 to 9) |
| 140 uniform jobs of 32 at once | 0.9 (0.6 to 1.0) | 2 (1 to 2) |
| 64 skewed requests in one round | 3.3 (2.2 to 3.7) | 53 (16 to 60) |
| 64 requests for one row in one round | 4.3 (2.9 to 5.0) | 60 (30 to 73) |
| 64 requests for two rows in one round | 9.6 (6.4 to 10.2) | 77 (43 to 118) |
| 64 requests for four rows in one round | 8.2 (6.6 to 8.6) | 73 (39 to 97) |
| 40 requests for four rows in one round, 24 down | 3.5 (2.4 to 3.6) | 53 (28 to 77) |
| 64 requests for four rows, 24 down | 8.2 (6.1 to 8.8) | 72 (35 to 127) |
| 64 requests for 16 rows, 63 down | 9.5 (6.8 to 10.3) | 90 (50 to 486) |
| 8,192 skewed requests, no budget | 7.6 (7.6 to 15.8) | 58 (46 to 90) |
| the same with `replica3` | 47 (47 to 75) | 122 (96 to 176) |

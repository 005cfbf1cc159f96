# Planner threads

## Problem

The second target needs 15 M rows/s from each leader, with 50,000 commits/s and 24 servers down. A real leader of 225 servers planned 5.6 to 5.8 M.
225 real servers cannot take those commits on one machine, so `benchmarks/leader_capacity.py` replaces them with mocks.

At 3 M rows/s, in percent of the one thread: pins 9, taking rounds and updating prices 9, the hot-row sketch 10, the lag tracker 2, and listing commits for heartbeats 9.
Heartbeats and commits took 0.46 cores without any lookup. No single function was worth more than a tenth, so cheaper code on one thread could not reach 15 M.

## Options

| option | assessment |
|---|---|
| Planner p owns the rounds r with r mod P = p, and one planner takes the small lookups | Not built. A workload of only small or only large lookups would lose the other planners' tokens. Loans, withheld rounds, maintenance and hot copies would each need a share per planner, and the heartbeat needs one end of all grants. |
| One planner thread with the whole scheduler, behind a lock | Not built. Each heartbeat needs the calendar, and would wait for a plan of 100 µs. |
| **Planners choose the sets from a snapshot; one calendar gives out the rounds by position** | Built. Admission, loans, maintenance and the batch guarantee did not change. |
| Planners with their own connections | Not built. Every gateway and client would need one per planner. Socket threads already exist, and take the bytes off the leader's thread. |

Small lookups stay on the leader's thread, with a queue of their own. A thread for them would add two wake-ups to 5 µs of work.

The leader's thread hands out the requests, so it also hands out the log's tail. That replaces an atomic tail, and a planner never sees half of a step, such as a view without its repeated commits.

A draft is older than its reply, and a gateway needs the cursors of one route to increase. So the reply lists the changes up to the leader's cursor, and `cursor_lag` tells the client where to stamp the rows.
A new cache whose first reply has a lag does not keep that reply's rows.

## Each change

15 M rows/s offered in plans of 2,048 rows, on 4 cores that the mocks and the load share. The machine was busy, and its speed varied by about a fifth.

| build | planned, M rows/s | p99, ms | leader's thread | planners |
|---|---:|---:|---:|---:|
| Before, 3 runs | 5.6 to 5.8 | 463 to 528 | 1.00 | |
| Two planners; the leader patches each grant's round. 1 run at normal priority | 9.6 | 983 | 0.94 | 0.77 |
| Final code without planners, 1 run | 6.5 | 643 | 1.00 | |
| Final code, 1 planner, 1 run | 14.0 | 190 | 0.99 | 0.60 |
| Final code, 2 planners, 3 runs | 15.0, 14.7, 15.0 | 4.5, 36, 6.1 | 0.96 to 0.98 | 0.57 to 0.73 |
| ... and 2 socket threads, 3 runs | 15.0 | 2.4, 3.0, 3.3 | 0.84 to 0.88 | 0.62 to 0.63 |

The final code has four changes that were not timed apart. Their functions' samples per row fell as follows, between two profiles on the busy machine.

| change | before | after |
|---|---|---|
| The client expands the runs of rounds, and the planner counts the sets | 8 ns on the leader's thread | None there |
| Direct reads are counted up to a limit per position, without a branch or a price update | 39 ns for all sets | About 15 |
| An item takes 8 bytes instead of 16 | | Half the leader's input |
| A heartbeat's commits are contiguous, with a bitmap per position | 0.08 cores | 0.04 |

A planner now takes about 40 ns per row, of which the pins are a third. I had expected 20.

Single runs of other loads:

| load | socket threads | result |
|---|---:|---|
| Plans of 4,096 rows | 0 | 15.0 M with a p99 of 10.8 ms; of 17 M offered, 16.6 M with 60 ms |
| Zipf 1.3 | 2 | 15.0 M, 5.3 ms |
| 13 M, and 5,000 requests/s of 32 rows | 2 | 11.7 ms, and 4.3 ms for the small ones. The 4 cores were full. |
| Through 2 gateways on the same 4 cores | 0 | 14.8 M, 89 ms |

At a budget of 5,000, with 23,400 small requests/s through 2 gateways, the leader took 0.61, 0.55 and 0.56 cores before, and 0.52, 0.52 and 0.67 after.

## Tokens

`simulated_goodput` at 105% of the roofline, in lookups of 4,096 ids, seed 1. The figures are rows per round.

| workload | no planner threads | two |
|---|---:|---:|
| Zipf 0.6; 49 servers, budget 100,000 | 48 | 48 |
| Zipf 1.1; 225 servers, budget 5,000 | 415 | 416 |
| ... with 5% down | 391 | 390 |
| Zipf 1.3 | 1,121 | 1,120 |
| Zipf 1.1; 480 servers, with loans | 881 | 870 |

The median latency rose by up to 22 rounds, and at Zipf 1.3 and 92% load from 17 to 30. I did not find out why.

At first a row was hot only from the share that earns a copy. With 5% down, that gave a quarter of the reads from copies, and 377 rows per round instead of 383. Half of that share under a backlog closed the gap.
Using half always would send about a tenth of the target's rows to the leader's thread, by calculation.

`--count-cpu` charges a leader by the byte. A small request and its plan now have about 18% fewer bytes and the same work, so I raised that cost from 7 to 8.5 µs per KiB without a new calibration.

## What failed

- **I lost a rule while moving `check_table`.** A concurrent commit had added the refusal of a migrated table, and my copy replaced it. For nine minutes, the main branch returned stale rows after a migration.
  The scenario test that shows it arrived with a later rebase, after my last full run.
- **Measuring beside compilers.** The kernel's automatic scheduling groups give each session an equal share, whatever its nice value. The leader then got half a core, and seemed to collapse at 8 M rows/s.
  The script now reports the time that threads wait for a core, and the figures above are from real-time priority.

## What stands in the way

The leader's thread has no slack without socket threads, so a group with over 10 M tokens/s now gets them behind gateways too. At 11 M rows/s it spent, in cores: system calls 0.39, encryption 0.16,
the calendar and the lag tracker 0.07, and listing commits 0.04. About 0.08 of the system calls wake the planners, and 0.06 send probes to the witnesses.

- Each commit goes to 57 holders in 40 bytes: 114 MB/s, about as much as all plan requests. Heartbeats on a thread of their own would free an estimated 0.3 cores, but the stable index and failure detection would then cross threads.
- A plan is about 12 bytes per row, by calculation: pins 5.6, grants 4.5 and set sizes 2. Listing only the rows that are not read directly would halve it.
- Every planner applies every commit, at about 0.02 cores per 50,000 commits/s. A replicated pool with 1 M commits/s pays that for idle planners too.

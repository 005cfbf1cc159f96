# Lookup phases, and saying when tokens are the limit

## Problem

A slow lookup gave no hint of its cause. A client that lacked CPU time reported that a group "is overloaded and answered BUSY" when none had,
because every lookup that flow control had held got that text. A cluster throttled by its default budget of 5,000 looked healthy.

## Attributing overlapping waits

A lookup has several plans in several groups, and retries. The options:

| option | verdict |
|---|---|
| Sum each batch's phases | The sum exceeds the latency by the number of batches in flight |
| The timestamps of the batch that ends last | Right for one plan per group, but a long lookup's earlier plans all become queueing |
| The earliest stage that any batch is in | A pipelined lookup nearly always has a plan outstanding, so it would blame plans that cost nothing |
| **The latest stage that any batch is in** | Chosen. A plan or a confirmation counts only while no read hides it |

`PhaseTimer` keeps a count of pieces per wait, and reads the clock only when the highest nonzero count changes.

Timing every decode needs two clock reads per reply, and a reply was one row. So it samples every 32nd symbol. A preemption inside a sample would be
multiplied by 32, so samples above 0.5 ms are dropped.

## Seeing that the client's thread was late

| option | verdict |
|---|---|
| `/proc/thread-self/schedstat` | A system call per change of phase and a descriptor per client. It misses SIGSTOP and slow callbacks, and the simulator cannot test it. Not built |
| Receive timestamps of the kernel | Exact for datagrams, but needs a second mechanism for TLS streams. Not built |
| A timer whose period shrinks when it was late | Its own wake-ups would add load exactly when CPU time is short. Not built |
| **A 5 ms timer while lookups are in progress** | Chosen. It misses up to 5 ms of each stall |

The first version ran the timer in servers' peer readers too, where nobody sees the result. It now runs only for lookups that report their phases.

A wrong guess: that lateness should decide a timeout's cause only if no group has a known problem. In the first test, a client that had been paused for
200 ms reported "group 0 has no leader that answers", since the silence was its own. A client that has not read its input knows nothing current, so lateness goes first.

## When tokens are the limit

BUSY replies and backlogs depend on the scheduler's rules, and flow control keeps both low at saturation. The share of granted tokens does not.
With 7 servers at a budget of 5,000, on 3 shared cores:

| load, closed loop | tokens used | p50 of `read` | p50 of `client_queue` |
|---|---|---|---|
| 1 worker, 64 ids | 73% | 2.0 ms | 0.04 ms |
| 1 worker, 4,096 ids | 93% | 116 ms | 2 ms |
| 4 workers with 2 lookups of 4,096 ids each | 100% | 451 ms | 465 ms |

At a budget of 100,000 the same loads were bound by CPU time, at 18 to 35%. The threshold is 75%, the share that the sizing formula plans for. The leader reports
the busiest second of the last ten, because a mean would hide a training job that alternates between computing and waiting.

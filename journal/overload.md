# Goodput under overload

## Problem

At three times the tokens, each leader admitted different lookups, and most tokens went to lookups that timed out in the other
group ([first analysis](promise-check.md#why-goodput-falls-under-overload)). The loss grows with the number of groups: in the
simulator, four groups completed 3% of their capacity.

## Options

Only the last was built. The others were rejected by the arguments given, without a run.

| option | outcome |
|---|---|
| All leaders admit the oldest lookup first. | A standing queue then serves each lookup just before its deadline. Which of those about to expire a leader picks depends on the phase of its rounds, so the groups still disagree. |
| Newest first. | p99 would recover at once after an outage, but in a closed loop the old lookups starve. |
| A random priority per lookup, shared by its parts. | The groups agree, but an unlucky lookup starves, and all refused ones keep retrying. |
| The leader holds refused requests. | No retries, but the client takes the silence for a failure, and its cache hits wait behind the held plan. |
| **The client starts a lookup in all groups or in none, and finishes what it has started.** | Chosen. A closed loop had already shown full goodput, and this turns overload into one. |

Three changes in the leader complete it:

- **It schedules the retries**, in order and at 1.25 times the token rate. With exponential backoff, the oldest lookup retried least
  often. With one lookup per client, backoff could also leave the servers idle.
- **A refusal extends the job's horizon by a round.** A round has few retries, so going first in it would not protect a large job
  from the small ones of the other rounds. Maintenance may reserve rounds correspondingly further ahead.
- **It refuses grants past the deadline.** I guessed that this was marginal, and it was not; see the next table. The deadline also
  keeps abandoned lookups out of the retry schedule. Without that, the unit test's competitors, which never retry, pushed the
  schedule to its limit, and the large job was admitted 2 times instead of at least 5. That test now gives them a deadline.

## Results

Completed rows per token in the simulator: four groups of `simplex7`, 3x load, one seed. In parentheses, without the deadline check.

| timeout, rounds | 16 clients, 32 ids | 1 client, 32 ids | 4 clients, 512 ids |
|---|---|---|---|
| 250 | 0.98 | 0.97 | 0.77 |
| 125 | 0.88 (0.76) | 0.96 (0.96) | 0.29 (0) |
| 60 | 0.92 (0.00) | 0.69 (0.00) | 0 (0) |
| 30 | 0.84 (0) | 0.64 (0) | 0 (0) |

With four groups of `simplex15`, lookups twice as large and 500 rounds, the three columns went from 0.03, 0.03 and 0 to 0.96, 0.96
and 0.94, still without the deadline check.

**The last column was the remaining limit.** One lookup from each client takes 73 rounds there. The clients share the tokens, so with
a short timeout none finishes. [An order between the clients' lookups](bug-short-timeouts-waste-tokens.md) was added later.

480 servers at 500 symbols/s, 300 workers, Zipf 1.1, 50,000 rows of 1 KiB, no cache or updates, and a 2 s timeout. The builds
alternated. The first new run lacked the deadline check, and one of the three old overload runs had rows of 4 KiB.

| | before | after, 3 runs |
|---|---|---|
| 675,000 rows/s offered for 6 s: completed rows/s, drain included | 89,000 to 110,000 | 231,000 to 233,000 |
| the same, seconds 3 to 6 | 60,000 to 76,000 | 233,000 to 235,000 |
| BUSY replies | 0.9 to 1.6 million | 67,000 to 77,000 |
| Both leaders killed at 150,000 rows/s: BUSY replies | 12,300 and 12,400 | 5,100 to 5,800 |
| worst lookup | 1.25 and 1.43 s | 1.00 to 1.10 s |
| p99 within the bound after | 1.2 and 1.4 s | 1.4 to 1.6 s |

The old build did better here than the 21,000 to 28,000 of the fault test, which has updates and ran on a busier machine.

**The drain after an outage wasted no tokens**, and no measurable client CPU (41 to 44 s per run with either build). Both builds
serve at capacity until the backlog is gone. An outage of d seconds at load L and capacity C ends after d x C / (C - L), which is
1.5 s for 0.55 s here. Serving in order shortens the worst lookup, but new lookups no longer overtake, so p99 returns up to 0.2 s later.

In `goodput_model`, no goodput of either suite moved by more than 1%.
The default code's throughput at 3x uniform load is 442 rows per round, where 448 was published.

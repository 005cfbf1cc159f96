# Servers that serve less than their budget

On shared VMs, 1.5 M rows/s with updates queued for over a second at two thirds of the tokens
([scale-out.md](scale-out.md#late-reads)). `server_stalls` reproduces that in simulated time: with round trips of 12 ms and
servers paused for 14% of the time, seed 2 gave a p50 / p99 of 922 / 1,606 ms and full queues. The VMs gave 1,090 / 1,589.
The pause lengths (log-uniform, 1 to 50 ms) and their spread over servers (exponential, up to 60%) are assumptions: only
the mean was measured on the VMs. Without pauses, the same network gives 36 / 46 ms, so delay and jitter are not the cause.

Latencies below are p50 / p99 in ms, one deterministic run each. "Small" is `simplex7,simplex7` with 22 clients at
340,000 rows/s. "Limited" servers read 2,000 frames/s from a socket queue that heartbeats bypass.

## Two causes

**The lag feedback weakened as the lag grew.** A server asked for its lag, capped at 128, *minus the reserved rounds in
its queue*. Those rounds wait behind the overdue reads, so it got 128 unused rounds per pass through its queue, not per
heartbeat: 3% of its rounds at 4,096 queued reads. Removing only the subtraction gave the second row below.

**Reads in a socket buffer were invisible.** With 20 limited servers, lookups took 2.6 s and 659 calls failed, while no
gate held more than 10 reads and no member was slow.

## Options

Small, with a prototype that measured the lateness of arriving reads. In this table only, the pauses differ from run to
run, so differences of about 30 ms in that column's p99 mean nothing.

| option | pauses | 4 limited |
|---|---|---|
| before | 162 / 221, queue 797 | 2,261 / 3,064 |
| reserved rounds without the subtraction | 81 / 176 | 2,261 / 3,064 |
| the gate's lag as consecutive withheld rounds | | 2,261 / 3,064 |
| ... plus late arrivals | 74 / 126 | 39 / 112 |
| half the lag, spread over the interval | 77 / 142 | 40 / 162 |
| ... plus an integral term, lag capped at 250 | 120 / 340, 3,083 BUSY | 38 / 54 |
| price only: a tenth of the lag added to the backlog | 72 / 159 | 39 / 124 |
| price only, from the smoothed lag | 78 / 182 | 38 / 133 |

Any feedback that sees the whole queue stops the collapse. We chose withheld rounds, because a price alone cannot refuse
lookups when the whole group is short of CPU time. We replaced lateness by a count of unreceived grants, since one paused
client would otherwise block idle servers for the length of its pause. The count gave 41 / 124 with limited servers.

**Gain and integral term.** Capacity is the completed rate of small with pauses, offered 480,000 or 700,000 rows/s. The
last two columns are the default code with pauses, seed 2.

| lag withheld | the share integrates | capacity | 4 limited | 3 limited to 700/s | 1.5 M rows/s | 24 killed |
|---|---|---|---|---|---|---|
| all | nothing | 388,000 | 41 / 124 | | | |
| half | nothing | 403,000 | 41 / 174 | 40 / 528 | | |
| half | all lag | 367,000 | 40 / 63 | 39 / 91 | 72 / 131 | 168 / 610, overloaded |
| half | the lesser of two reports | 388,000 | 40 / 66 | 39 / 107 | 77 / 144 | 113 / 350 |
| all | unreceived grants | | | | 81 / 165 | 102 / 211 |
| half | unreceived grants | 405,000 | 40 / 63 | 39 / 91 | 96 / 200 | 108 / 215 |
| **half** | **those, and all lag at a median backlog up to 3** | 402,000 | | | 74 / 134 | 103 / 201 |
| half | ... up to 8 | | | | 72 / 130 | 118 / 305 |
| half | ... up to 16 | | | | 72 / 130 | 153 / 565 |

Our first guess, one service rate per server, was wrong for pauses. Between pauses such a server has its whole budget, so a
rate that keeps its queue short wastes 9% of the capacity. That is worth paying only while tokens are spare.

**Slow members: price or exclusion.** With pauses and 20 servers 40 ms farther away, a penalty of 10 rounds gave 76 / 134
at 0.943 symbols per row, and exclusion 75 / 134 at 0.970. The old code gave 528 / 1,409.

**A server's BUSY** needed no change in the client: no run with the new feedback had one.

## Which members are slow

No read budget, 225 servers, seed 2. Cells are the mean number of slow members, symbols per row, and latency.

| rule | all paused 20%, up to 120 ms | the same, unevenly | 14% pauses, 20 servers 40 ms farther |
|---|---|---|---|
| 1.5 times the median | 3.9, 0.731, 64 / 113 | 24, 0.804, 59 / 112 | 22.1, 0.796, 50 / 77 |
| and 3 interquartile ranges (c22f511) | 0, 0.721, 64 / 113 | 0, 0.722, 63 / 112 | 4.8, 0.735, 69 / 98 |
| and 2, with an estimate that rises by 1/16 | 0.1, 0.721, 64 / 113 | 0, 0.722, 63 / 112 | 20.0, 0.791, 51 / 76 |

The doubt about c22f511 was justified: it missed 15 of 20 slow machines. An estimate that rose by 1/4 followed single
pauses, which widened the quartiles. Rising by 1/8, or 3 ranges with 1/16, did as well as the last row, which we kept. All
rules found six servers that were 10 ms farther away on a quiet network. The saving was not measured on real processes.

## Real processes

The scale model with 512 B rows on a shared 32-core VM, all timing settings ten times the default, and SIGSTOP for 10 to
500 ms at the same shares. One run of 15 s each at 150,000 rows/s, with no failed call and no wrong or stale row:

| | p50 / p99 | tokens per row | hedges |
|---|---|---|---|
| before | 1,212 / 3,686 | 0.95 | 4,600 |
| share from unreceived grants only | 590 / 1,688 | 0.89 | 252 |
| kept | 455 / 1,163 | 0.90 | 69 |

## Cost without stalls

- Simulated, the scale model completes 217,760 rows/s under overload both before and after. `goodput_model` stays at 404.
- Real goodput searches, with the share from unreceived grants only, gave 116,000 and 218,000 rows/s, against 203,000
  before. Compilers ran beside them. To tell noise from a regression, we ran both versions at the same time, on 225
  servers each. In seven loads below capacity the p99 was 23 to 42 ms against 24 to 40 before, and both completed
  125,000 to 126,000 rows/s under overload.
- The slow penalty's table lookup costs the planner at most 2% (medians of five runs on shared cores). A branch on
  "any position is slow" was 2 to 5% slower than the lookup.

## Left

- A lookup still waits out the pause of any server that it reads: 49 / 75 at a tenth of the load. Only earlier hedges or
  redundant reads could avoid that, and they cost tokens.

## The controller and its measurements in release 0.5.0

A server that is CPU-bound, or descheduled for longer than its token burst, serves less than its budget. From each
heartbeat reply, the leader's `LagTracker` computes the server's **lag** as the sum of two parts:

| part | measured as |
|---|---|
| Reads in its queue | The tokens that it lacks to serve the overdue reads and keep its bucket a quarter full, up to 512. |
| Reads in its socket buffers | Grants after the newest round that it has received, if older than 1.25 times the group's median transit time plus 8 rounds. |

The scheduler then **withholds** rounds. They count as backlog, so reads move to other recovery sets, and a group that is short of
CPU time answers BUSY. Maintenance may claim them once they are past.

| withheld | amount |
|---|---|
| The server's next free rounds | Half the lag. |
| A share of its later rounds, up to 90% | It rises while the lag exceeds 16 and falls otherwise, until the server's grants match its service rate. The queue's part counts only while the group has spare tokens. |

Rounds are withheld at most 512 ahead, so keep `heartbeat_interval_ms` below 450 rounds: the default suits budgets up to
9,000. A [slow member](../docs/protocol.md#failure-detection) is priced as if its backlog were 14 rounds longer,
and its hot copies are not read.

`server_stalls` runs the production client, leader and servers of the hotter of two groups in simulated time. The defaults
are a budget of 5,000, 1.5 million rows/s at Zipf 1.1, 2,000 updates/s on the same rows, round trips of 12 ms, and 3 s of
measurement. Pauses last 1 to 50 ms, and take up to 60% of a server's time.

    cmake --build --preset release --target server_stalls
    build/release/server_stalls --seed 2 --pause-share 0.14

| case | options | p50, ms | p99, ms |
|---|---|---|---|
| No stalls | | 30 | 35 |
| 20 servers at 40% of their budget | `--limited 20` | 40 | 61 |
| Servers paused for 14% of the time | `--pause-share 0.14` | 57 | 97 |
| Paused, and 24 killed | `--pause-share 0.14 --killed 24` | 59 | 106 |

No call failed. Clients hedge the reads of paused servers. With `--round-trip-ms 0.2 --even-pauses --warmup 1 --seconds 1.5` and seed 1,
p99 is 1.3 ms without pauses, 3.4 ms with `--pause-share 0.01` and 9.2 ms with 0.05.

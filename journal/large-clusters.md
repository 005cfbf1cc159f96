# Loans and leaders at 7,680 servers

## Problem

7,680 servers, which are 34 groups, completed 86% of the token roofline at a budget of 2,500, with a p99 of 860 rounds ([gateways.md](gateways.md)).
The hottest row is in every lookup. Its group therefore gets 137 plan requests and 375 reads per round, and has 225 tokens.

A full run takes 20 minutes and 40 GB. Two cheaper ones showed the same failure:

- `simulated_goodput zipf1.1 --code simplex15 --servers 510 --read-budget 2500 --gateways 8 --workers 48 --load 0.85 --rounds 1800` has 34 groups, and takes 20 s.
  Its p99 was 392 rounds before this entry's changes, and is 19 after them.
- A scratch program ran 34 production `RoundScheduler`s at full size, without a network, in 10 s. Its latencies, called *model* below, leave out
  about 12 rounds of ticks and round trips.

## Tokens

The hottest group borrowed 238 tokens per round and used 155. The steps are cumulative, at 91% of the roofline from a cold start unless stated. One run each.

| step | model p99, rounds | why |
|---|---:|---|
| Before | 607, growing | |
| Demand counts first attempts, not admitted requests | 381 | An overloaded group admits only what it has, which hid its deficit. |
| Reads on lent servers do not shorten the counts' half-life | 123 | Counts were bounded by the members' tokens, and so were the copies: too few for 1,000 lent servers. With a ramped load, this step alone is 137 against 57. |
| The report period starts short and doubles | 69 | The first loans came after two periods of 132 rounds. |
| A row's copies are in random order, and the first estimate of the demand is unbiased | 12 | A read scans adjacent copies. Those of one time were all on lent servers, so 30 reads per round were coded beside idle members. |

With all steps, admitted requests instead of first attempts give 224 rounds' worth of late lookups instead of 179.

| also tried | result |
|---|---|
| A bound on each member's loans across all borrowers | 2 coded reads per round instead of 30, of 7,650 tokens, and the same p99. Not kept. |
| Forgetting the copies on servers that are no longer lent | p99 of 74 against 57. Not kept. |
| 18 counts per copy instead of 12 | 26% fewer loads in the hottest group. With a third of each member lent and a gain required of lent servers, lock step went from 50 to 55 rounds, and the burst on 16 rows from 15.7 to 17.7. Not kept. |
| No smoothing of the demand | Lock step at 95.5% had a p99 of 50.7. This mistake had been made [before](hot-copies.md#constants-without-effect). |

The faster loans then failed a scenario of uniform overload, with 84.6% goodput against a limit of 85%. A group without hot rows cannot use lent rounds,
so a loan is now at most the borrower's reads of hot rows.

## The hottest leader's CPU time

The mean of 78% hid it: with `--count-cpu`, the hottest leader needed 122% of its core at the full request rate. `simulated_goodput` now prints the maximum too.

| cost | share of a core | change |
|---|---:|---|
| Bytes of 340,000 requests/s | 57% | |
| 8,000 batches/s in, and their plans | 16% | |
| A separate watermark for each batch | 8% | With a long tick, plans wait for the confirmation. |
| Heartbeats | 10% | |
| Probes of the term | 6% | At most two per tick if it exceeds 2 ms: 3%. |
| Loads, in the first 800 rounds | 10 to 45% | |

The hottest leader now takes 87%. Shorter encodings would lower the simulated cost and not the real one, so I left them.

In real time, the model's hottest scheduler took 2.0 µs per request, 60% of it in binary searches of lent rounds. An array of each server's next lent
round brought that to 1.3 µs. Scanning 8 copies instead of 16 changed no p99; 4 raised the model's from 12 to 16.

A real leader of 225 servers, with 8 gateways and requests of up to three hot rows, needed about 1.8 µs per further request between 30,000 and 100,000 per second.
The simulator charges 1.7. But that leader saturated at 306,000 requests/s, where its queue no longer fits the CPU's caches. So on this VM a real leader
without socket threads would not reach 340,000, and a budget of 5,000 is out of reach at this size.

## The full run

`zipf1.1 --servers 7680 --read-budget 2500 --gateways 32 --load 0.91 --warmup-load 0.7 --count-cpu --rounds 1650 --workers 96`, one run, before the
smoothing returned and loans were bounded by the hot reads. It completed 90.6% of the roofline with no refusal, and a p50 of 18.5 rounds. **It still fails, with a p99 of 179.**

7.3% of the lookups were late in every interval, which is 7 of the 96 workers. Clients choose gateways at random, and the mean gateway, with 3 workers, takes 59% of its core.
So I infer that one gateway had 7 workers and was saturated. That run did not yet print the busiest gateway; in a small cluster with the same workers and gateways, it had twice the mean.

With 320 workers, on the final code of these changes, the same command **passes**: 90.9% of the roofline with a p50 of 16.8 rounds, a p99 of 25.3 and no refusal, in one run of 13 minutes.
The busiest leader took 88% of its core, and the busiest gateway 95% against a mean of 63%. That supports the inference: random choice needs about ten clients per gateway.

Without `--warmup-load`, the loads overload the hottest leader for 600 rounds. The backlog peaked at 400 rounds, and the latency was still falling at 1,100.

## Two choices of a gateway

| option | verdict |
|---|---|
| A leader assigns gateways in turn | A client first asks a random one of 34 leaders, so the result is random again. |
| One gateway assigns them | Another handshake per start, all on one node. |
| Clients keep moving to the emptier of their two gateways | They move together on stale counts, and a fault would move clients that it did not affect. |
| **A client compares its first two gateways once** | It has both connections anyway. The second gateway compares and counts in one step, so simultaneous starts see each other. |

With `--code simplex15 --servers 510 --gateways 32 --workers 96 --count-cpu` and seeds 1 to 3, the busiest gateway took 22, 23 and 23% of a core at a mean of 18%,
against 25, 24 and 24% at 17%. Most of that is the ticks' fixed cost. Leaders get 7% more messages, probably because fewer gateways are unused.
Idle clients count like busy ones. The run of 7,680 servers with 96 workers now passes: 91.4% of the roofline, a p99 of 25 rounds, and the busiest gateway at 76% of a core.

## Bursts through gateways

`burst1 --read-budget 5000 --gateways 8` has three round trips of one round each. The last batch's wait for a probe of the term was part of its tail. With probes
every 700 µs instead of every 1 ms, seeds 1 to 3 take 12.9, 12.7 and 12.4 rounds instead of 13.6, 13.4 and 12.5, for a third more probes.
With `--count-cpu` it is 15.3 rounds, against 14.9 before; I did not find the cause of that excess.

## Takeovers

A new leader has no copies. To bound what any handover could gain, a scratch build gave it the old leader's whole directory for free.
`zipf1.1 --rows 200000 --takeover-round`, one run each; cells are without / with the handover.

| budget | load | rounds' worth of late lookups | p99, rounds | loads per round |
|---:|---:|---|---|---|
| 500 | 50% | 154 / 143 | 139 / 136 | 1.15 / 1.03 |
| 500 | 90% | 487 / 423 | 188 / 172 | 1.82 / 0.99 |
| 5,000, CPU time counted | 50% | 2,582 / 2,427 | 1,772 / 1,782 | 1.00 / 0.83 |
| 5,000, CPU time counted | 90% | Not drained in the trial's 3,000 rounds | 1,792 / 1,833 | 0.94 / 0.36 |

The outage and its backlog are 87 to 94% of the cost. Passing on only the popularity gains nothing, since the waiting lookups already show it. Keeping the copies needs
a channel from the leader to its standbys, and a proof that the successor knows every commit since. That is a new way to return a stale row, for at most 13%. Not built.

## Constants

Each was set to a neutral value in the workloads that use it. Cells are p50 / p99 in rounds, base first. `replica3` and the code have 4 updates per round at 60% load.

| constant | neutral | verdict |
|---|---|---|
| Rounds until an unconfirmed load gets no reads, beyond two round trips | 0: identical at Zipf 1.3; 245 / 284 and 246 / 287 at 12 ms. Without any limit, 48 failed servers cost 16% of the rows. | Deleted; the round trips stay |
| Least reads per load | `replica3`: 1.1 / 4.2 and 1.0 / 3.6, with 12% more loads | Deleted |
| Limit on idle rounds per heartbeat | The calendar's window is smaller | Deleted |
| Utilization at which loans begin | 0.5 instead of 0.7, at 60% load: 1.0 / 3.9 and 1.0 / 4.1 | The idle price's threshold |
| Price tolerance of a repeated request | Bursts of 3.5 and 15.8 rounds became 3.5 and 16.5 | One round of backlog |
| Rounds to drain a backlog by loans | 64 instead of 128: lock step 30 / 45 and 27 / 40 | The half-life |
| Smoothing of the demand | See above | The shortest report period |
| Smoothing of the idle price; counts per required copy; tracked rows | Same values | The half-life, twice; the sketch's size |
| Cap on the controlled lag; on the background credit | 42 instead of 48 and 32; only the tests were run | The horizon |
| Bias towards a written row's copies | `replica3`: 132 / 330 | Kept |
| Retry pacing | 1,200 workers at 150% load: 41 and 133 messages per round at a leader | Kept |
| Least retry delay | Overload: 10.1 and 11.5 refusals per round | Kept |
| Extended horizon | No effect in overload or lock step, but a job larger than the horizon starves in the unit test | Kept |
| Aging | Overload: p99 of 688 and 721 | Kept |
| Least lent share | Zipf 1.3: 0 and 4.7 coded reads per round | Kept |
| Ticks until a gateway is idle; probes per round trip | At 12 ms: 25% more messages; 2.4 times the probes | Kept |
| Target reads per load | None | Kept: without it, one commit would cap a row at too few copies for a large loan. Not measured. |
| Unanswered loads; price refresh interval | None | Kept for a one-way partition, and for CPU time, which these runs lack |

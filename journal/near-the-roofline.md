# Latency near the token roofline

## The cold start was not the cause

At 290,000 rows/s from new clients, the scale model had a p99 of 178 to 524 ms. We suspected the backlog that builds before hot copies exist.
A temporary trace of both leaders (bffcc56, an idle 32-core VM) showed otherwise. This is the second of three runs; counts are per round, of 480 tokens.

| seconds | reads | granted tokens | loads | reserved for folds | withheld | median backlog | worst p99 of 100 ms, in ms |
|---|---:|---:|---:|---:|---:|---:|---:|
| 0 to 0.3 | 434 | 462 | 9 | 0 | 0 | 5 | 67 |
| 1 to 1.5 | 431 | 433 | 2 | 0 | 0 | 2 | 59 |
| 4 to 5 | 426 | 427 | 1 | 3 | 0 | 2 | 102 |
| 6 to 7 | 363 | 372 | 1 | 11 | 78 | 6 | 1,122 |
| 9 to 10 | 450 | 453 | 2 | 14 | 15 | 37 | 1,196 |

The first run also collapsed at 6 s, and the third did not: p99s of 1,352, 995 and 48 ms, while the host withheld 17, 5 and 3 s of CPU time.
About 25 cores were busy. The simulator, without CPU time, gives 20 ms, and 120 ms if every process is paused for 20% of the time.

| option | result |
|---|---|
| No withheld rounds | p99 of 76, 1,012 and 803 ms. A fully granted server never drains its queue. Rejected. |
| A horizon of 200 and only the busy price | 91, 78 and 59 ms, but the longest backlog averaged 7 rounds, so the horizon was hardly used. It always ran last. Rejected. |
| **Staggered flushes** | Kept, although its gain is unproven. |

Folds begin 1 s after the first write, and every server flushed exactly 5 s later, which matches the collapse. The delay is now 2.5 to 7.5 s.
In three alternating runs from a trace, the p99 was 84, 63 and 57 ms before (a237108), and 45, 75 and 68 ms with all changes of this entry. No call failed. The parent did not
collapse there, so these runs do not confirm the cause. One pair of runs on a VM with 2 and 11% steal time collapsed from the start, without and with a stagger.

## A budget of 5,000 on slow networks

`simulated_goodput updates --rows 4000000 --read-budget 5000 --round-trip-ms 12 --gateways 8`; p50 / p99 in ms, one run each.

| case | 50% load | 87% |
|---|---|---|
| No pauses, 6 s | 48 / 56 | 49 / 56 |
| Only servers paused for 3% of the time | | 71 / 92 |
| Only leaders and gateways | | 50 / 150 |
| All processes, 2.7 s | | 78 / 160 |
| ... with a horizon of 160, or of 300 | | 91 / 270, 91 / 256 |
| ... with the changes of this entry | 63 / 125 | 77 / 160 |

With all processes paused, a run of 6 s at 87% was aborted at a p99 of 279 ms, against 136 at 50%. A pause beyond the token burst, 3.2 ms here, loses tokens, and this load needs 90% of them.
The VMs had a median steal time of 15%, so 2.6 M rows/s probably exceeded their capacity.

**Wrong guess:** that the horizon should grow with the round trip. It removed the refusals, but raised the coded reads from 3 to 8 per round, and the p99.

## Takeovers

`updates --rows 200000 --rounds 1800 --takeover-round 600 --gateways 4`. Cells are the rounds' worth of lookups above the latency bound.

| price | 70% load | 80% | 90% | coded reads per round |
|---|---:|---:|---:|---:|
| Before | 248 | 340 | 633 | 1.6 |
| **The current round's requests count as utilization** | 242 | 328 | 624 | 1.2 |
| Always busy, which slows bursts | 236 | 320 | 596 | 0.5 |
| Before, with a horizon of 300 | 307 | 436 | 807 | 1.9 |

At 70%, the reloads take about 2,000 tokens, or 8 rounds of the group, after an outage of over 125 rounds. So copies are still reloaded, not kept.

## Constants

| neutralized | effect | verdict |
|---|---|---|
| The burst price, four constants | Lock step at 95.5%: p99 of 44.5 rounds, against 45.3. Without copies it once mattered ([hot-copies.md](hot-copies.md)). | Deleted |
| The idle curve's own end | None | Deleted |
| A trim period in round trips | With the deletions above, the moving hot set's p99 is 17.9 rounds, against 16.9 | Deleted |
| Round trips per version | Three times the loads | Kept |
| Least and target reads per load | 13% more loads; no loss | Kept for write rates that these runs lack |
| Confirmation timeout, unanswered loads | None | Kept for faults |
| Least lent share, utilization at which loans begin | None | Kept: they save messages |

Together, the changes raised the p99 at Zipf 1.3 in batches of 8 from 6.0 to 9.9 rounds. Two seeds of that workload differ by more.

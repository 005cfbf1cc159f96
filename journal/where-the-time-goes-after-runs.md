# Where the time goes, at 2fe76ac7

The [same question](where-the-time-goes.md) after [runs, lanes and shared plans](runs.md) and witnesses. The manual has the [warm figures and their method](../docs/performance.md#against-the-token-roofline).
All runs were on one idle 32-core machine. This code has not run on separate machines.

## Each change by itself

Three alternating runs of `benchmarks/lookup_targets.py` per pair of commits, with new clients. Rates are M rows/s, and latencies p50 / p99 in ms.

| change | case | before | after |
|---|---|---|---|
| Runs, lanes, one plan per lookup: 0c3975b to 19e598dc | `slice-closed` | 1.46 to 1.71 | 4.55 to 4.65 |
| | `large-100k` | 0.80 to 1.33 | 3.32 to 3.40 |
| | `large-5k` | 0.82 to 0.94 | 2.05 to 2.06 |
| | `slice-15M` | 0.28 to 0.37 | 1.53 to 1.77 |
| | the small lookups of `slice-mixed` | 18 to 25 / 38 to 53 | 7.5 to 8.1 / 15 to 20 |
| | the small lookups of `large-5k-mixed`, p50 | 47 to 84 | **174 to 209**, and 65 to 107 at ed89eb10 |
| Witnesses, among other commits: 19e598dc to ed89eb10 | `small-lone`, p50 | 5.6 to 5.7, asking a majority of the servers | 1.5 to 1.7 |
| `bench` fails a lookup that has less than a fifth of its timeout left: ed89eb10 to 869d5b83 | `slice-15M` | 2.25 to 2.54 | 3.37 to 3.55 |

The last row is a change of the load generator, not of the product. It used to start lookups that had waited in its own queue for nearly their whole timeout.
The figures of 0c3975b use the old generator, so part of the gain under overload belongs to it. Its clock also no longer includes drawing the ids and the page faults of its buffers.

## What is left

CPU time is in µs per row for servers + coordinators, gateways and witnesses + clients, with warm clients.

| case | measured | limit or target | CPU time, 0c3975b | CPU time now | what stands in the way |
|---|---|---|---|---|---|
| `slice-closed` | 4.90 to 4.94 M | 5.05 M tokens | 9.5 + 0.5 + 6.7 | 2.4 + 0.14 + 2.6 | Tokens |
| `slice-15M` | 4.46 to 4.48 M, which is 88 to 89% | 90% | 32 + 3.0 + 37 | 2.4 + 0.15 + 3.6 | 28 cores are busy, and 0.5% of the rows are hedged |
| `slice-3M`, new clients | p99 of 844 to 1,098 ms at 19e598dc; warm, 20 to 22 | 50 ms | | | 19,600 handshakes. On 7 cores, 400 new clients complete nearly nothing |
| `large-100k` | 3.66 to 3.80 M | 48 M tokens | 9.9 + 1.0 + 5.5 | 3.3 + 0.4 + 3.5 | CPU time: 27 cores |
| `large-5k` | 2.10 to 2.14 M, which is 85 to 87% | 90% of 2.47 M | 15 + 1.5 + 8.4 | 8.2 + 0.6 + 4.2 | Idle spares cap it at 94%, and 27 cores are busy |
| small lookups of `slice-5k-mixed` | p99 of 3.5 to 3.9 ms | 10 ms | | | Met. Here tokens are the only limit |
| small lookups of `slice-mixed` | p99 of 11.5 to 11.9 ms | 10 ms | | | 26 cores are busy. Lanes order tokens, not CPU time |
| small lookups of `large-5k-mixed` | **p50 of 61 to 96 ms; 39 to 43 at 0c3975b** | 10 ms | | | The large lookups now use all cores, and the small ones' client thread waits for CPU time |
| `small-lone` | 1.5 to 1.6 ms | 1.4 ms | 137 + 59 + 21 | 56 + 16 + 17 | About 50 `sendmsg` calls and the gateway's hop; 1.29 ms without gateways |
| `small-450k` | p99 of 24 to 34 ms | 10 ms | 33 + 6.6 + 22 | 32 + 6.4 + 21 | One datagram per row each way: 27 cores |
| `get_many` on 1,000 tables | 4.7 to 5.5 times one table | 2 times | | | 6 to 7.5 µs of client CPU time per table, not yet split between Python and C++ |

The CPU times are medians of three runs. Small lookups gained nothing in CPU time, because a server gets about one row of each.

## Questions for separate machines

One machine runs out of CPU time at a third of the reference load, so it cannot answer these:

1. Do 480 servers still serve 1.5 M rows/s and 2,000 updates/s with runs, lanes and witnesses, which have never run on separate machines? Which phase takes a lookup's time, beside the network's floor?
2. How many packets does a leader send, at the full load and at a tenth? The target at light load is under 9,000 per second.
3. What saturates first with more load, more updates, more clients, and lookups of 4,096 ids at a budget of 100,000?

The smallest cluster is that of [the earlier run](where-the-time-goes.md#questions-for-separate-machines): its server VMs were only a quarter idle, and their tunnels half full.

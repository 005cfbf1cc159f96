# Gateways in front of the leaders

## Problem

Nearly every lookup asks every leader. On 232 VMs, 0.4.0 had a p50 of 205 ms and a p99 of 2,425 ms at 1.5 M rows/s, and 60 and 221 ms
with the same tokens in a sixth of the plan requests. So the leaders' packets were the limit. Two attempts to thin them out had been
reverted (`scale-out.md`).

## Options

| design | why not, or why |
|---|---|
| Read cold rows without a plan | In a token model it falls from 556 to 339 rows per round when the hot set moves, and it gives up the t' guarantee. |
| Clients plan | The same, at 301. |
| Several planners per group | Each needs the commit log, and the calendar is split: 265 rows per round on uniform load with 16. |
| **Gateways** | Plans stay central. In bare UDP on the VMs the p50 was 41 to 44 ms, against 76 to 153 when each lookup asks the leaders. |

## Decisions

- **One protocol on all three links.** A gateway reads only an envelope (id, code, remaining rounds, the cache's cursor) and copies the rest.
  `PlanStream` is the sending end in clients and gateways, and `ChangeLog::fill_batch` the listing end in leaders and gateways.
- **A watermark confirms plans that have already arrived, and is not stored.** My first design stored it, and sent it ahead of the held plans.
  But a request can be confirmed before it is planned. If the leader is then lost and the request resent, the old watermark covers a deposed
  leader's plan. The model finds this (`CONFIRM_PLANS_ONLY`), but only with two reconnections, which the first check did not allow.
- **A gateway resends only when it loses the leader.** Resending one request that the leader gave up would reorder a client's ids, and the
  watermark could no longer be translated. Those go back to the client.
- **The leader sends a gateway its whole change log once,** at most 1 MiB by default. A copy that starts at the gateway's start would empty every
  cache that lags behind it.
- **Clients rank gateways at random.** Ranking by the host cache's id would spread only 38 hosts over 8 gateways, and nothing needs a host's
  clients on one gateway.
- **A view through a gateway is always asked for anew,** merged with the others of its tick. Writes and imports rely on a view's age, so a cached one
  would have needed a second kind of request.
- **The topology's hash leaves out the sender's group.** A client then gets it once instead of from each leader.

## The tick

`simulated_goodput zipf1.1`, 480 servers at a budget of 500, round trip 0.2 ms, one run each. Messages are a leader's plan requests, plans and watermarks.

| gateways | load | plan requests per round | messages | probes | p50 / p99, rounds |
|---:|---:|---:|---:|---:|---|
| 0 | 24% | 2.3 | 4.8 | 6.5 | 0.8 / 1.3 |
| 0 | 97% | 9.1 | 19.6 | 19.1 | 6.0 / 13.2 |
| 8 | 24% | 2.3 | 3.0 | 3.7 | 3.2 / 6.1 |
| 8 | 97% | 9.1 | 3.7 | 4.2 | 9.2 / 16.9 |

At a budget of 5,000 with CPU time counted, 8 gateways sustain 99.9% of the token roofline. Without gateways, a load of 90% collapses.
300 workers on one cold row take 6.3 rounds in all at a budget of 500. At 5,000, where a round trip is one round, they take 13.4, against 6.4 without
gateways, and 15.7 with CPU time counted.

A fixed tick of five rounds was wrong for the VMs, whose round trips are 5 to 15 ms: a leader still moved 22,000 packets/s each way. The watermark waited
only 1.5 ticks for the next plans, less than the jitter. Now the tick is at least a quarter of the round trip, the watermark waits three ticks, and a
gateway holds partial replies for half a round trip. Simulated at 10 ms and 1.5 M rows/s, these together cut a leader's messages from 13,800 to 5,650 per second,
and raised the p50 from 38.7 to 40.2 ms. At 5 ms, the burst rose from 114 to 124 rounds; three of the slowest round trips are 112. I did not measure them separately.

## CPU time

`plan_rate_benchmark` against a leader of 225 servers at a budget of 5,000, on a loaded machine, one run each. The idle leader takes 0.17 to 0.24 cores.

| rows per request | requests per message | requests/s | cores |
|---:|---:|---:|---:|
| 2 | 1 | 28,000 | 1.00 |
| 2 | 40 | 291,000 | 0.77, or 1.04 with four socket threads |
| 2 | 80 | 361,000 | 0.89 |
| 32 | 9 | 25,000 | 0.93, of which 0.21 in user space |

`--count-cpu` takes its costs from these: 10 µs per packet, and 7 µs per KiB at a leader, which is 1.3 µs per request of two rows. A gateway's 2.5 µs per KiB
is from its share of a profile of the simulator. Every node has one core there, so socket threads are not modelled.

At 91% of the roofline, one run each. A third of the rounds are warm-up. Utilization is the mean over the groups; the hottest row's leader has more.

| servers | budget | gateways | rounds | leader's core | gateway's core | p99, rounds |
|---:|---:|---:|---:|---:|---:|---:|
| 1,920 | 2,500 | 16 | 1,200 | 66% | 37% | 38 |
| 1,920 | 5,000 | 16 | 1,200 | 90% | 59% | 233 |
| 3,840 | 2,500 | 32 | 900 | 72% | 39% | 104, and 95 without CPU costs |
| 7,680 | 2,500 | 40 | 750 | 87% | 74% | 922 |
| 7,680 | 5,000 | 32 | 900 | 106% | 115% | 1,065 |

Only the first meets the bound of 50 rounds. At 7,680 servers and a budget of 5,000, a leader gets 550,000 requests/s of two rows, so its cost per request is the
limit as well as its packets. At 3,840 the CPU is not the cause; my guess is that hot copies and loans need a longer warm-up, which I did not test. A run of 7,680 servers takes
55 GB and over 10 minutes, because each simulated server keeps the whole topology.

With host caches (`--items 6 --cached-items 26 --batch 50`, encrypted), one leader answered 141,000 requests/s. Four socket threads did not relieve its protocol thread:
82 profile samples per 1,000 requests/s, against 79 without. Validating the hits was the largest part of its own code, at 13 of those samples, because the table
of last changes takes 512 KiB. A table of 8 KiB in front of it left 2.6, in one run on a busier machine that reached only 57,000 requests/s.

With 2,400 rounds and 128 workers, 3,840 servers pass at 90.3% of the roofline with a p99 of 23 rounds, so the short run had measured the cold start.
7,680 servers (budget 2,500, 32 gateways, 96 workers, 2,700 rounds) still fail, with a p99 of 1,505, 29 BUSY replies per round and leaders at a mean of 65%.

## A whole cluster's plan requests

The figures above came from an earlier, closed-loop `plan_rate_benchmark` with uniform rows. `benchmarks/plan_cost.py` sends the requests of 300 workers
with caches through 8 gateways, with 2,000 updates/s. All 480 servers shared one 32-core VM. Cores are of the busiest process; one run each.

| lookups/s offered | planned | leader's cores | gateway's cores | p50 of a plan, ms |
|---:|---:|---:|---:|---:|
| 100 | 100 | 0.45 | 0.13 | 1.7 |
| 23,000 | 23,000 | 0.73 | 0.37 | 4.1 |
| 140,000 | 117,000 | 0.90 | 0.44 | 403 |
| 310,000 | 107,000 | 0.92 | 0.61 | 1,171 |

So a leader needs almost half a core before it has any lookups. When it saturates, requests queue instead of getting BUSY; this load has no
client window to limit them. Validation is then its largest function, at 13%, probably because a later request has more changed rows.

| change | result |
|---|---|
| Read input only at the end of each round | 0.73 cores at 23,000 lookups/s, as before. Not kept. |
| Validate in passes, with prefetches | 112,000, 115,000 and 116,000 lookups/s, against 91,000, 98,000 and 110,000 in alternating runs. The slower build also had the first change, and the table's older build reached 117,000 once, so the gain is not established. |

## A takeover among other faults

`simulated_goodput updates --read-budget 5000 --gateways 8 --load 0.503 --rounds 15000 --round-trip-ms 12.5 --fault-round 2500 --cold --count-cpu`
is 1.5 M rows/s. 24 servers lose power and 24 are cut off, then a gateway loses power, and then a leader, while etcd is unavailable for 500 ms. With seeds 1 to 3,
no call failed, no healthy member was out of sync at the end, and the slowest lookups took 1.01, 0.99 and 1.03 s.

A local cluster of 480 servers had the same faults by signals, without etcd's, at 150,000 rows/s and 200 updates/s. No call failed. The slowest lookup took
0.92 s with the gateway and the leader paused, and 0.42 s with both killed; one run each.

## Failures on the way

- The timeout for a gateway first followed the latency of plans. After a takeover of 0.75 s, clients then took 0.98 s to leave a paused gateway.
  A late plan now only triggers a probe, and the probe is the sample.
- The fallback to the leaders waited for 8 timeouts of up to 2 s. One of 60,000 seeds left a client without a route for 5 s. Detection and fallback now
  take at most 2 s together.
- The first port of the freshness check to Spin had 30 million states, took 87 s, and missed two of ten rule removals for lack of a third message
  and a second reconnection. Three instances, of 0.1 to 0.5 million states, find all ten.
- A test of the view's age passed with its rule removed. It compared with the writer's commit index, which may precede the write.

## Retries at 7,680 servers

`RetryPacer` allowed at most 10 retries per round, to protect the leader from their packets. With 32 groups a request has two rows, so that is 20 rows per round
for 240 servers, and the refusals of a cold start queue for the maximum of 1,024 rounds. The clients' windows and the gateways now bound the packets, so
retries are paced by their rows only.

`simulated_goodput zipf1.1 --servers 7680 --read-budget 2500 --gateways 32 --load 0.91 --count-cpu --rounds 2700 --workers 96`, one run each. Other scheduler
changes lie between the two, so this change was not measured by itself.

| retries | p99, rounds | BUSY per round | leaders' mean CPU |
|---|---:|---:|---:|
| At most 10 per round | 1,505 | 29 | 65% |
| By rows only | 860 | 42 | 78% |

**Wrong guess:** that this was the whole cause. The second run completes 86% of the roofline, with a p50 of 186 rounds. Untested: whether the hottest row's leader is
bound by CPU time, or its group by loans. [Both were](large-clusters.md).

# What limits 7,680 servers

Hot copies and loans remove the first limit, the group of the hottest rows. The next one is the leaders. A lookup of 64 ids at Zipf 1.1 has
52 distinct rows, so with G groups it visits a given leader with probability 1 - (1 - 1/G)^52. That is still 0.8 at 32 groups. So each
leader's request rate grows with the cluster, while its requests shrink to two rows.

| servers | groups | requests per leader and round at the roofline | per second at a budget of 5,000 |
|---:|---:|---:|---:|
| 480 | 2 | 9 | 47,000 |
| 1,920 | 8 | 37 | 186,000 |
| 7,680 | 32 | 120 | 600,000 |

One leader answered about 250,000 requests/s before hot copies and encryption; that has not been measured again.

## Remedies

| option | effect on a leader's requests | cost |
|---|---|---|
| One lookup for a host's 8 workers, or for 8 steps of one worker | 6 times fewer; repeated ids merge too | Workers must prefetch, or run in lock step. |
| Several planners per group, each with a share of the rounds | Divided by their number | Each needs the commit log before it answers, and sees only part of a burst. |
| Larger groups | Hardly any: a lookup then visits every leader | |

The first needs no change to the cluster, so it was tested, as lookups of 512 ids.

## Simulation

`simulated_goodput` with a budget of 5,000, 64 workers and seed 1, one trial each. It does not model the leaders' CPU time.

| servers | ids per lookup | offered, of the roofline | rounds | rows per round | tokens used | p99, rounds | requests per leader and round |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 480 | 64 | 98% | 2,100 | 584 | 98% | 18 | 9 |
| 1,920 | 64 | 97% | 3,600 | 2,294 | 96% | 15 | 36 |
| 7,680 | 64 | 90% | 750 | 5,946 | 67% | 686 | 74 |
| 7,680 | 512 | 90% | 750 | 11,894 | 97% | 138 | 22 |

With 512 ids, a leader gets 110,000 requests/s while the servers spend 97% of their tokens. **Neither trial on 7,680 servers met the latency
bound.** Both started with no copies at 90% of the roofline, and had only 250 rounds of warm-up. The one with 512 ids completed more
than it was offered, so it was still draining that start. The one with 64 ids was not recovering.

That is a second limit, which we had not predicted. Its leaders answered BUSY 11.5 times per round, and one leader's retry
schedule admits at most 10 lookups per round, a constant that was chosen for 9 lookups per round. Our explanation, not tested, is that one group's
refusals then hold back the clients' new lookups in all groups. The next experiments are a retry rate in rows only, a ramped start and more workers.

A trial on 7,680 servers takes 38 GB of memory and several minutes, which is why there are only two.

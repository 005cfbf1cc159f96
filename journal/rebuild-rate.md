# The rebuild rate

[Transfers](rebuild-transfers.md) have since replaced the planned decodes that this entry measures, except for repairs.

The target is 4 h for 24 servers of 65 million symbols at 65% load. That is 0.9 symbols per round and server. At two reads each, it takes 22% of the
other 201 servers' tokens, and at most 35% are idle.

The leader admits a background plan beyond its share of 3% only if all its reads fit into the next 16 rounds. So the size of a batch decides how many idle
rounds are used. In the simulator, with 225 servers at a budget of 500, 24 erased disks and uniform lookups at 65% of the remaining tokens, in the four seconds after the first:

| batches in progress | symbols/s per server | tokens used | lookup p99, ms | scaled to a budget of 5,000 |
|---|---|---|---|---|
| 4 of 64 stripes | 386 to 443 | 92 to 95% | 31 to 37 | 4.3 h |
| **16 of 16** | 442 to 503 | 96 to 98% | 32 to 38 | 3.8 h |
| 16 of 8 | 448 to 506 | 97 to 98% | 33 to 40 | 3.8 h |
| 64 of 4 | 451 to 505 | 97 to 98% | 33 to 41 | 3.8 h |

The tokens are then the bound. The simulator has no CPU time here, and a real cluster had scaled to 8.9 h with batches of 64.

## On a real cluster

`benchmarks/online_changes.sh DIRECTORY rebuild` on a 32-core VM, with 12,500 symbols per server. Lookups took 63% of the remaining tokens, and none failed.

| storage | from the start command until status shows all in sync | scaled | lookup p99, ms |
|---|---|---|---|
| One disk | 28.0 s | 4.05 h | 51 |
| tmpfs | 27.9 s | 4.02 h | 51 |

That scales the start and the polling too. In the second run's logs, three sampled servers were catching up for 25.2 to 27.0 s, or 3.6 to 3.9 h, as in the simulator.
With 65% of the tokens of all 225 servers in use, too few would be idle for the target.

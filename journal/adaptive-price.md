# The adaptive price

With a price of 1.09^backlog, a read waits 8 rounds rather than spend a second token. That is right when tokens are scarce. In an idle
group, it made 300 reads of one row take 19 rounds, although the code can serve them in 5 and the saved tokens expire unused.

Rounds until a burst of 300 workers ends, and goodput in rows per round, from `simulated_goodput` with seed 1:

| price: idle, busy | hot copies | 1 cold row | 16 cold rows | uniform | Zipf 1.1 |
|---|---|---:|---:|---:|---:|
| 1.09 always | no | 18.9 | 38.0 | 432 | 367 |
| 1.5, 1.03 | no | 7.6 | 51.8 | | 362 |
| 1.09 always | yes | 13.5 | 18.8 | | |
| 1.5, 1.03 | yes | 6.7 | 24.8 | 438 | |
| **1.5, 1.06** | yes | 6.6 | 21.3 | 434 | 590 |

So the idle price alone ends the small burst, and copies alone the large one. A flatter busy price helps only uniform load, and
slows large bursts, since their loads wait longer for a direct read.

**Why not 1.03.** Under threefold overload, the scheduler's test then failed. With 1.04 and 1.05, 1.4% of its admitted jobs were late, against a limit of 1%.
Adding a steep part near the horizon cost up to 10% of the throughput instead. 1.06 is the flattest price that passed.

**What counts as idle.** The obvious test is a short mean backlog. But the steep price creates backlog by wasting tokens, so we expected a group
at moderate load to settle at that threshold, with no idle rounds left for folds. We did not measure that variant. Idle therefore also
requires that recent *requests*, which the price does not change, need under half of the tokens. The current round's requests count
towards the backlog, so that a burst of 4,800 reads is planned at the busy price from its first read.

The cost is extra packets at light load: at a fifth of the roofline, about 6% of the reads are coded.

The test on the backlog was later deleted. With hot copies, the idle price ends the burst on 16 rows in 16.9 rounds instead of 20.9
([hot-copies.md](hot-copies.md#constants-without-effect)).

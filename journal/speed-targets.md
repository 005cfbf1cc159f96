# The speed targets, at 2be01cb7

One idle 32-core VM; [the manual](../docs/performance.md) has the method. Puts, trainers and the click model are from 171e14d1. Rows marked * were not measured again, and are from
[the previous table](where-the-time-goes-after-runs.md), which also names the causes that no new profile has checked.

| target | measured | limit | what stands in the way |
|---|---|---|---|
| 90% of the roofline at a budget of 100,000 | **86 to 92%**, with new clients not measured; p99 1.3 to 1.4 times the p50 | 5.05 M rows/s | A regression of the servers' CPU time; see below |
| The same at 5,000, on 480 servers | **77 to 85%** | 2.47 M | Idle spares cap it at 94%; CPU time |
| 90% of the capacity at three times the load | **75 to 82%** of the roofline, 88% of the closed loop | 5.05 M | CPU time: about 7 µs per row |
| 450,000 rows/s of small lookups, p99 of 10 ms | **23, 69, 1,638 ms** | 71 µs of CPU time per row on 32 cores | They take 55 to 69 µs |
| A lone client in 1.4 ms | **1.3, 1.5, 1.5 ms** | | The plan takes 0.8 to 0.9 ms, and the reads 0.5 to 0.6 |
| Small beside large lookups, p99 of 10 ms | **15 to 17 ms** on 49 servers, **43 to 134** on 480; 3.5 to 3.9* where only tokens limit | | Lanes order tokens, not CPU time |
| `get_many` on 1,000 tables in twice the time | 4.7 to 5.5 times*, before [later work](lookup-waits.md) | | The client's CPU time per table |
| A leader sends under 9,000 packets/s | **10,000 to 11,100*** | 6,100 for heartbeats | Probes and plans |
| A bulk add in twice Valkey's CPU and elapsed time | Met: 1.2 to 1.4 and 0.5 to 0.6 times its put | [8 µs](replica-writes.md#where-an-adds-time-goes), against 14 to 16 | Folds |
| The click model in half of Valkey's step | **1.0 to 1.3 times** | 94 ms with local tables, in one run, which is itself about half | The update takes 134 to 148 ms, and the servers 30 µs per row |
| Trainers at 500,000 rows/s without a backlog | Met at Zipf 1.1; **overloaded at 0.6**, where a closed loop serves 291,000 | 64 µs per row | The closed loop takes 67 µs, but uses only 19 cores. Not isolated |
| Ten times the table at the same cost | **40 against 29 µs**, in one overloaded run each; 193 against 151 MiB | | Not isolated |
| 20,000 coded updates/s on separate machines | **20% timed out*** | | Not isolated |

Not measured here: the scale model, migrations, and the other targets of coded pools. Of the optimizers, only SGD ended within its timeout, in one run on 8 cores and a tmpfs beside the other three:
548 ms per 100,000 rows from C++ and 540 from PyTorch, against Valkey's 1,126. One row took 1.5, 1.6 and 0.7 ms.

## Lookups against 96442837

The runs alternated, and cells list them in order. 96442837 ran on 480 servers only twice. The last two columns are an earlier comparison, on a noisy host.

| case | 96442837 | 2be01cb7 | earlier: 96442837 | 26291b06 |
|---|---|---|---|---|
| `slice-closed`, thousand rows/s | 4,920; 4,573; 4,849 | **4,669; 4,338; 4,419** | 4,155 to 4,906 | 4,054 to 4,572 |
| ... the servers' µs per row | 2.38; 2.40; 2.34 | **2.88; 3.07; 3.16** | 2.3 | 2.85 |
| `slice-15M`, thousand rows/s | 4,495; 3,874; 4,405 | **4,127; 3,806; 3,907** | | |
| `slice-mixed`, small lookups' p99, ms | 10; 20; 13 | 15; 17; 15 | | |
| `slice-3M`, new clients, p99 | 3,015; 1,516; 1,384 | 21; 22; 22 | 1,827 to 2,966 | 25; 37; 60 |
| `large-100k`, thousand rows/s | 3,282; 3,807 | 3,493; 3,764; 3,727 | | |
| `large-5k`, thousand rows/s | 1,973; 2,121 | 1,914; 2,069; 2,108 | | |
| `large-5k-mixed`, small lookups' p50 | 90; 86 | 16; 13; 12 | 34; 81; 289 | 12 to 13.5 |
| `small-lone`, p50 | 1.5; 1.6 | 1.5; 1.5; 1.3 | 1.5 to 1.6 | 1.3 |
| ... the servers' µs per row | 51; 52 | **75; 71; 63** | | |
| `small-450k`, p99 | 1,212; 31 | 1,638; 69; 23 | 23; 197; 2,245 | 21; 29; 216 |
| CPU seconds that the host withheld | 3; 53; 3 | 66; 19; 3 | | |

33c61be2 was meant to win back half of the servers' added CPU time in `slice-closed`. These runs show no gain, and the cause is not isolated. On 480 servers, large lookups cost the servers the same as before.
The suspect is the [session stream's retained copy](session-streams.md#cleartext-costs-the-servers-more), which was a gain with encryption; these cases have none.

`small-lone` became more expensive after 26291b06, when servers began to read `/proc/stat`. That guess was wrong or incomplete: on 49 lightly loaded servers, those reads are 1.2% of the samples.
But a busy host is sampled ten times less often than an idle one. One read after a sleep takes 59 µs, so 480 servers at 20 per second take 0.57 cores, or 13 µs per row of a lone client, by calculation.
A server now reads the file only while many clients send to it, and [pins its cached rows](session-streams.md#pinned-rows) instead of copying them. Neither has been measured on 32 idle cores.

## Writes against 96442837

| | 96442837 | 171e14d1 |
|---|---|---|
| Add of 100,000 rows from C++, ms; the servers' µs per row | 1,528 and 1,689; 40 and 41 | 540 and 460; 17 and 14 |
| The click model's step, ms | 318; 309; 318 | 220; 231; 230 |
| ... the servers' CPU ms | 1,227; 1,003; 1,206 | 490; 491; 495 |

The first run of `bulk_writes.py` at each commit reached its timeout of 50 or 80 s while it waited for idle servers. The host withheld 288 s of CPU time during that run of 171e14d1, which also gave the trainers' worst
figures and the only ones for 4 million rows.

## One benchmark for trainers

The `trainers` cases of `lookup_targets.py` stay. They offer the target's rate, so a backlog shows as latency, and they need no Python package. They put the rows.
`lock_step_training.py`, last in 2be01cb7, added to them in a closed loop. An add costs a read more than a put, so the remaining benchmark is the easier load.

# The speed targets, at 7878a390 and e31e2d54

Two 32-core VMs, one for each commit; [the manual](../docs/performance.md) has the method. Rows marked * were not measured again. They are from 2be01cb7, 171e14d1 or
[an earlier table](where-the-time-goes-after-runs.md), which also names the causes that no new profile has checked.

| target | measured | limit | what stands in the way |
|---|---|---|---|
| 90% of the roofline at a budget of 100,000 | Met: 92 to 97%, with new clients not measured; p99 1.2 to 1.4 times the p50 | 5.05 M rows/s | |
| The same at 5,000, on 480 servers | **82 to 84%** | 2.47 M | Idle spares cap it at 94%; CPU time |
| 90% of the capacity at three times the load | **78 to 87%** of the roofline, 84 to 91% of the closed loop | 5.05 M | CPU time: 6.4 to 6.8 µs per row |
| 450,000 rows/s of small lookups, p99 of 10 ms | **26, 38, 50 ms** | 71 µs of CPU time per row on 32 cores | They take 54 to 56 µs |
| A lone client in 1.4 ms | **1.3, 1.5, 1.5 ms** | | The plan takes 0.8 ms, and the reads 0.5 |
| Small beside large lookups, p99 of 10 ms | **11 to 19 ms** on 49 servers, **43 to 134*** on 480; 3.5 to 3.9* where only tokens limit | | Lanes order tokens, not CPU time |
| `get_many` on 1,000 tables in twice the time | **3.0 to 3.8 times** | | The client's CPU time per table: 2.8 to 5.0 µs |
| One client at twice Valkey's rate | C++ with 8 lookups in flight: 2.2 to 6.1 times. With 2: **1.0 to 1.8**, but 2.8 to 3.4 for encrypted 4 KiB rows. Python, which checks few rows: **1.7** to 10.8 | | Not isolated. With 2 in flight, the C++ client uses under 3 cores |
| A silent leader stalls lookups for at most 150 ms | Paused: **166, 167, 177 ms**. Cut off: **152, 152, 161** | | Not isolated. 240 servers at 2% of the load took 106 to 139 |
| 3 M rows/s beside 10,000 updates/s, p99 of 50 ms | **Overloaded**, also at 85% of that load; 70% holds with 26 ms | 32 cores | [CPU time](#the-peak-failure) |
| The peak failure fails no call and ends in 2 s | At 70% of the load no call fails, but **no run recovers in 6 s** | | [Not isolated](#the-peak-failure) |
| A rebuild at half the disk's speed | 4 KiB rows: 987 and 1,061 MB/s. 16 B rows: **159 and 183** | This VM's disk was not measured | The server uses one core throughout |
| A keyed training step in 1.25 times the time | Met: 1.02 to 1.03 | | |
| A leader sends under 9,000 packets/s | **10,000 to 11,100*** | 6,100 for heartbeats | Probes and plans |
| A bulk add in twice Valkey's CPU and elapsed time | Met*: 1.2 to 1.4 and 0.5 to 0.6 times its put | [8 µs](replica-writes.md#where-an-adds-time-goes), against 14 to 16 | Folds |
| The click model in half of Valkey's step | **1.0 to 1.3 times*** | 94 ms with local tables, in one run, which is itself about half | The update takes 134 to 148 ms, and the servers 30 µs per row. With the default budget, also [tokens](#trainers) |
| Trainers at 500,000 rows/s without a backlog | Met at Zipf 1.1; **overloaded at 0.6**, where a closed loop serves 306,000 on 24 servers | 64 µs per row | CPU time: the closed loop takes 83 µs |
| Ten times the table at the same cost | **53 against 47 to 48 µs**, in overloaded runs; 155 against 151 to 157 MiB | | Not isolated |
| 20,000 coded updates/s on separate machines | No write fails, but **6 to 7% of the lookups** do | | See [the full-size runs](full-size-failures.md) |

Not measured here: the scale model, and the other targets of coded pools. Of the optimizers, at 2be01cb7 only SGD ended within its timeout, in one run on 8 cores and a tmpfs beside the other three:
548 ms per 100,000 rows from C++ and 540 from PyTorch, against Valkey's 1,126. One row took 1.5, 1.6 and 0.7 ms.

## Lookups against 3154416e

The runs alternated, and cells list them in order.

| case | 3154416e | 7878a390 |
|---|---|---|
| `slice-closed`, thousand rows/s | 4,506; 4,521; 4,369 | 4,855; 4,914; 4,664 |
| ... µs per row of servers; of clients | 3.03 to 3.08; 2.59 to 2.69 | 2.67 to 2.74; 2.56 to 2.57 |
| `slice-15M`, thousand rows/s | 3,644; 3,953; 3,241 | 4,404; 4,186; 3,928 |
| `slice-mixed`, small lookups' p99, ms | 20; 14; 25 | 11; 19; 19 |
| `slice-3M`, new clients, p99 | 24; 27; 33 | **58; 32; 163** |
| ... on the second VM, against e31e2d54 | 2,785; 86; 57 | 34; 23; 32 |
| `large-5k`, thousand rows/s | 2,109; 2,159; 2,036 | **2,086; 2,080; 2,035** |
| `small-lone`, p50 | 1.4; 1.3; 1.4 | **1.3; 1.5; 1.5** |
| ... the servers' µs per row | 69; 55; 66 | 62; 68; 68 |
| `small-450k`, p99 | 111; 20; 270 | 26; 38; 50 |
| CPU seconds that the host withheld, of 1,400 | 3; 2; 34 | 5; 5; 17 |

Each side ran its own `bench`. 64680f18 moved the check of large lookups off the I/O thread, which may explain part of the gains in the `slice` cases' rates and latencies; no run isolates it. c76e5494 concerns
uniform ids, and spares a load without updates two cache misses per row. The clients' CPU time per row hardly changed in the closed loop, and the servers' fell by 12%, though not to the 2.3 to 2.4 µs of 96442837.

The worse p99 of new clients is unexplained, and the second VM reversed it. Eleven commits lie between the two candidates, some on handshakes and retries. The suspects d5001a31 and 64680f18 were not tested.
`small-lone` still costs the servers more than the 51 µs of 96442837. `client_limits.py --old` has no figures, since the client of 3154416e fails its lookups on the newer servers.

## The peak failure

`leader_failures.py slice`, from whose runs the hosts withheld 3 to 4% of the CPU time. Cores are sampled per thread before the time of the fault. No thread used over 0.3 cores.

| scale | without a fault | cores: all | servers' main threads | clients' I/O threads | handshake threads of servers, clients |
|---|---|---:|---:|---:|---|
| 1, at each commit | p99 over 4 s; 723 and 579 calls failed | 26; 25 | 10.3; 10.7 | 9.0; 9.2 | 1.0 to 1.1, 0.7 to 0.8 |
| 0.85, at e31e2d54 | p99 of 37 ms, and later 1,161 | 24 | 14.1 | 4.8 | 1.1, under 0.5 |
| 0.7, at 7878a390 | p99 of 26 ms | 21 | 12.7 | 3.9 | 1.0, under 0.5 |

Handshakes take a core although the clients are warm; why was not examined. The fault-free load is near this VM's capacity even at 0.7, which may be why the peak failure's backlog lasts.
Its three runs at 0.7 had a slowest lookup of 2,240, 2,617 and 2,698 ms, and a p99 of 1,588, 558 and 1,214 ms in the median 100 ms of their last 4 s. One run at 0.85 had 4,199 and 2,834.

## Trainers

In single idle runs at 91bdd9d1, the closed loop served 319,000 rows/s on 12 servers, whose protocol threads were 88% busy, 378,000 on 18 and 388,000 on 24, at 54 + 12 µs per row. With 4 million rows,
24 servers served 234,000 at 94 µs, in a run of 6 s. So the cases now have 24 servers. At e31e2d54 on another VM, one closed loop served **only 306,000**, at 61 + 3 + 19 µs. The host withheld 2% of its CPU time.
The two commits did not alternate, so a regression is neither shown nor excluded.

With the default budget, the click model's step on 3 servers needs 16,300 tokens for its lookup, and up to 32,600 for its optimizer step, which reads each row and its state. That is up to 163 ms.
On a busy machine, the step took 293 to 296 ms with the budget, and 198 to 203 without.

## Migrations and rebuilds

`migration.py --rows 40000` on an idle VM with one throttled disk, without a load, in thousand rows/s. Imports' writeback is bounded since c3e2ac4e. The run of e31e2d54 was on another VM.

| rows, destination | 91bdd9d1: import | migration | e31e2d54: import | migration |
|---|---|---|---:|---:|
| 40,000, `replica3` | 76; 80; 93 | 30; 35; 33 | 86 | 35 |
| 40,000, `simplex15` | 61; 39; 62 | 30; 28; 30 | 77 | 32 |
| 400,000, `replica3` | 63; 53; 52 | 43; 34; 36 | 43 | 32 |
| 400,000, `simplex15` | 127; 109; 118 | 28; 34; 33 | 74 | 49 |

The large migrations probably waited for the disk: later in the same runs, under load, the one to `replica3` reached 103 to 122. At e31e2d54, one write waited 3.5 s beside the large import into `replica3`.

`rebuild.py` completed two runs of each size before a timeout of 60 or 40 s for the whole script. 500,000 rows of 4 KiB took 1.95 and 2.1 s. 12 million rows of 16 B took 4.2 and 4.9 s, or **2.5 to 2.9 million symbols/s**, against the
[5.6 to 8.0 million](rebuild-transfers.md) of an earlier commit on another machine. The cause is not isolated.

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
A server now reads the file only while many clients send to it, and [pins its cached rows](session-streams.md#pinned-rows) instead of copying them.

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

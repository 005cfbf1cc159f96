# Superseded measurements of 0.4.0

## The scale model

A tenth of the reference load on one 32-core AMD EPYC VM: 500 symbols/s per server, so a bound of 100 ms, 150,000 rows/s at Zipf 1.1,
200 updates/s on the same hot rows, and no cache. It takes about 60% of the machine's CPU time.

    batchstore cluster up --dir D --servers 480 --read-budget 500
    batchstore bench --cluster D/cluster.toml --rows 200000 --workers 300 --zipf 1.1 --rate 150000 --update-rate 200 --cache-bytes 0 --seconds 6

| updates/s | version | lookup p50, ms | lookup p99, ms | write p50, ms | write p99, ms |
|---:|---|---:|---:|---:|---:|
| 200 | eab73f1 | 5.9 | 54 | 4.7 | 54 |
| | 0.3.0 | 20 | 54 | 13 | 58 |
| 2,000 | eab73f1 | 313 | 1,245 | 218 | 1,344 |
| | 0.3.0, two runs | 324, 746 | 1,057, 1,942 | 2,277, 1,810 | 4,948, 4,227 |

These are single runs on a tmpfs, and those of eab73f1 followed earlier loads on their cluster. At 200 updates/s the first 0.3 s set the p99, and later
intervals mostly have 9 to 15 ms. At 2,000 the CPUs are saturated.

## Failures

The scale model's load, on disk, while servers or the leader of one group fail. Each cell is the median and range of three runs of 6 s,
alternating with 0.3.0 on a 32-core AMD EPYC VM. No call failed, and no row was wrong or stale.

    benchmarks/fault_latency.py --cases healthy pause kill_in_turn kill_leader kill_leader_among_pauses

| case | lookup p99, ms | 0.3.0 | write p50, ms | 0.3.0 | slowest write, ms | 0.3.0 |
|---|---:|---:|---:|---:|---:|---:|
| No failure, 10 s | 43 (31 to 118) | 27 (27 to 40) | 14 (12 to 25) | 22 (17 to 28) | 104 (70 to 187) | 128 (127 to 197) |
| 24 paused at once | 143 (65 to 5,374) | 96 (77 to 108) | 17 (10 to 1,180) | 129 (121 to 159) | 757 (423 to 5,692) | 745 (730 to 791) |
| 24 killed, 150 ms apart | 67 (36 to 967) | 40 (38 to 69) | 61 (30 to 397) | 89 (88 to 135) | 303 (138 to 3,138) | 1,922 (1,502 to 2,588) |
| Leader killed | 406 (239 to 4,981) | 696 (569 to 696) | 36 (14 to 1,475) | 53 (45 to 198) | 445 (208 to 5,441) | 518 (478 to 867) |
| Leader killed while 24 pause in turn | 457 (274 to 6,685) | 1,171 (1,155 to 1,262) | 91 (50 to 827) | 105 (37 to 204) | 1,149 (830 to 6,474) | 1,742 (966 to 2,581) |

The slowest write leaves out the first second. The figures are from commit ab12592. In its worst run the host withheld 170 s of CPU time, and latency
did not recover; the other runs of either version lost 2 to 73 s. [Hedging](hedging.md#overload-of-the-cpus) has changed since, for that case.

## On separate machines

480 servers on 120 four-core VMs, 300 workers on 100 three-core VMs, and the coordinators on four eight-core VMs, with the commands for
[several machines](../docs/bench.md#several-machines). Traffic is encrypted, the budget is 5,000 symbols/s, and calls time out after 5 s. The table has 4 million
rows, read at Zipf 1.1, and 2,000 updates/s go to the same hot rows. All layouts use hot copies.

The VMs' speed varies, and their hosts withheld 5 to 7% of the servers' cores. Their network is a user-space tunnel with an MTU of 60,000,
which takes more CPU time than batchstore. `net.core.rmem_max` and `wmem_max` were 16 MiB. The [floor](../docs/bench.md#the-networks-floor) sends a
lookup's messages over bare UDP. Version 0.3.0 has no encryption, and its hot ids are consecutive. All other rows are commit c5a4578.
A range covers three alternating runs of 15 s; other rows are one run of 10 to 15 s. Completed rows/s include the time to drain the backlog.

| offered rows/s | system | completed | p50, ms | p99, ms | write p99, ms | failed calls |
|---|---|---:|---:|---:|---:|---:|
| 0.75 M | floor | 0.75 M | 14 | 54 | | 0 |
| | version 0.3.0 | 0.75 M | 35 | 96 | 163 | 0 |
| | default code | 0.75 M | 85 | 154 | 170 | 0 |
| 1.5 M | floor | 1.49 M | 26 (24 to 30) | 120 (101 to 182) | | 0 |
| | version 0.3.0 | 1.48 M | 76 (64 to 79) | 246 (211 to 268) | 295 (285 to 872) | 0 |
| | default code | 1.48 M | 113 (101 to 114) | 252 (221 to 252) | 180 (172 to 182) | 0 |
| | ... 5 minutes with faults | 1.50 M | 130 | 569 | 223 | 0 |
| | ... table larger than memory | 1.49 M | 103 | 226 | 203 | 0 |
| | `replica3` | 1.38 M | 350 | 1,991 | 217 | 0 |
| | `replica14` | 1.40 M | 98 | 232 | 142 | 0 |
| 2.4 M | default code | 2.16 M | 340 | 1,770 | 260 | 0 |
| | `replica3` | 1.59 M | 2,294 | timeout | 174 | 54,406 |
| | `replica14` | 1.97 M | 264 | 1,770 | 220 | 249 |
| 3 M, caches | default code | 2.94 M | 111 | 221 | 180 | 0 |
| 6 M, caches | default code | 5.70 M | 153 | 864 | 266 | 0 |
| | `replica3` | 5.91 M | 108 | 311 | 162 | 0 |
| | `replica14` | 5.84 M | 112 | 395 | 198 | 0 |

- **No run meets the latency bound,** nor does the floor. At 1.5 M rows/s the p99 is 2.1 times the floor's.
- **Lookups are slower here than in version 0.3.0,** although they take 0.78 tokens per row instead of 0.94. A leader's tunnel carries only 25,000 to
  30,000 packets/s each way, so round trips to it take about 40 ms, against 20 ms in 0.3.0. A lookup also waits for the [confirmation](../docs/protocol.md#confirmation)
  over that link. A physical network has not been measured.
- **2.4 M rows/s is the limit.** The leaders answer BUSY once per four lookups. Without caches, the latency of `replica3` already rises at 1.5 M.
- **Caches** have 512 MiB for a VM's three workers. With them, both replica layouts beat the code.
- **Faults:** 12 servers are killed after 60 s, 12 others pause for 0.05 to 3 s about every 10 s, and a leader is killed after 180 s. Lookups then stop for
  about 0.7 s, and the backlog lasts 6 s. The slowest of the 7 million took 4.9 s.
- **The larger table** has 16 million rows, about 8 GB per VM, whose memory is limited to 2.0 to 2.4 GiB. The servers read 1.4 GB/s from disk.
- **Congestion can look like failure.** The three runs at 1.5 M evicted six running servers, which rejoined. At 6 M a running leader was replaced.

No worker saw a wrong or stale row. The check of freshness between machines passed for the 256 hottest rows, or 4 in the run with faults,
with clock offsets measured to within 7 ms.

At an MTU of 1,500, 48 servers of `simplex15` on 24 VMs serve 150,000 rows/s with a p99 of 40 ms (37 to 41), at the earlier commit d5abd8d. Version 0.3.0 has
45 ms (33 to 45), and the floor 24 ms (21 to 26).

## Bound by CPU

No read budget and no cache, uniform ids in a closed loop, on loopback on an idle 32-core AMD EPYC VM. Lookups of 4,096
ids use 32 workers, and those of 65,536 ids use 16. CPU time is that of the clients and all nodes. The reference is
480 Valkey 9.1 processes from conda-forge with a pipelined native client, with and without TLS. Rows have 4 KiB, and each worker has
one lookup in flight. Each cell is the median and range of three alternating passes; ratios are taken within a pass. No row
was wrong or stale.

    benchmarks/report.py --suite cpu --rows 50000 --trial-seconds 1.5 --repeats 3 --results-directory DIRECTORY

| ids | encrypted | million rows/s | CPU µs per row | Valkey | rows per CPU-second, against Valkey |
|---:|---|---:|---:|---:|---:|
| 64 | no | 0.82 (0.80 to 0.85) | 37.6 (35.9 to 37.7) | 49.0 (45.7 to 51.2) | 1.30 (1.27 to 1.36) |
| 64 | yes | 0.62 (0.62 to 0.68) | 47.7 (44.8 to 48.8) | 72.9 (70.2 to 76.7) | 1.57 (1.53 to 1.57) |
| 4,096 | no | 3.32 (3.16 to 3.39) | 9.2 (9.0 to 9.6) | 14.0 (13.4 to 15.9) | 1.53 (1.49 to 1.66) |
| 4,096 | yes | 2.34 (2.29 to 2.40) | 13.0 (12.8 to 13.4) | 24.6 and 25.2, in two passes | 1.83 and 1.97 |

- **Encryption** costs 25 to 30% more CPU time on 64 ids, and 36 to 49% on 4,096.
- **Repeated ids** are read once by batchstore and each time by the Valkey client. In this small table they are 4% of 4,096 ids.
- **The MTU matters.** Reads use [UDP](../docs/formats/wire.md#datagrams) only if a server's replies fit in one datagram. That is 15
  rows of 4 KiB on loopback, 4 at an MTU of 9,000, and 3 at 1,500, so large lookups use TCP on a real network.

## More servers

These figures are from version 0.3.0, without hot copies. With them, [simulation](../docs/scheduler.md#goodput-in-simulated-time) gives 3.9 times at Zipf 1.1.
The `scaling` suite of the [command above](../docs/performance.md#bound-by-tokens) uses 64 workers, rows of 512 B, no cache or updates, and
timeouts four times the default. Four times the servers give 4.0 times the goodput on uniform ids, and 3.0 times at Zipf 1.1.

| Goodput, rows/s | 480 servers | 1,920 servers |
| --- | ---: | ---: |
| simplex15,simplex15, Zipf 0 | 16,900 (16,900 to 16,900) | 67,300 (67,300 to 67,400) |
| simplex15,simplex15, Zipf 1.1 | 17,900 (17,700 to 17,900) | 53,300 (53,200 to 53,400) |

# Forwarded PREPAREs

## Problem

On separate machines, 20% of 20,000 single-row updates/s timed out, and the write p99 was 1 to 2 s even at 2,000 per second. An update also took 3.7 to 5.2 ms of CPU time, against a target of a third.

The simulator reproduces the timeouts with two independent causes. Its runs have one group of 240 servers and half the rates, so 10,000 updates/s stand for 20,000. Each is one run of seed 1:

    simulated_goodput updates10x --servers 240 --workers 150 --gateways 8 --read-budget 5000 --count-cpu --packet-rate 20000 OPTIONS

It counts packets, but neither their bytes nor TCP's acknowledgements. Its rows have 16 bytes, and its holders read each datagram at once.

## The pacer

`OPTIONS` were `--load 0.02 --servers-per-machine 1 --round-trip-ms 12 --planner-pauses 0.4 --server-pauses 0.3 --max-pause-ms 100`, so packets were no limit.

| write p50 / p99, ms | 1,000 updates/s (`updates`, 8 s) | 10,000 updates/s (3 s) |
|---|---|---|
| Intervals of up to 0.5 s | 80 / 872 | 375 / 5,243, and only 7,400 per second |
| Intervals of up to 0.2 ms per holder, times the servers per core | 70 / 212 | 78 / 227 |

Pauses delay both the holders and the leader, as a lack of CPU time does, so [the pacer](write-flow-control.md#pacing) cannot tell them apart. It now leaves writes a share of the host's cores whatever it sees.
With 8% of server pauses of up to 50 ms, the old limit did no harm at 1,000 updates/s, even at a round trip of 30 ms. So it took machines as starved as the worst real ones. The scale model's limit fell from 500 to 192 ms, and it has not run since.

## The packets

An update sends 63 PREPAREs and gets 63 replies. A primary has too few updates to merge any.

| Option | Verdict |
|---|---|
| A few senders per group and tick | Rejected by calculation. A sender that puts m units into each message sends 225 × m × 4 KiB per tick. At 90 MB/s that blocks its link, and its lookups, for m × 10 ms. |
| **Two hops along the code's grid** | A row's holders are 8 × 8 positions. The primary sends to the 7 others in its column, and each of them to the 7 others in its row. No byte is added, the load stays even, and a server needs 28 links instead of up to 224. |

`OPTIONS` were `--load 0.5 --round-trip-ms 4 --planner-pauses 0.08 --server-pauses 0.08`, which is half the reference lookups on half the servers, with four servers per machine.

| 10,000 updates/s | share of the packet rate | lookups, thousand rows/s of 745 | lookup p50 / p99, ms | write p50 / p99, ms |
|---|---|---|---|---|
| Direct, with the old pacer; 2 s | 91% | 525 | 287 / 844 | 313 / 1,401 |
| Forwarded; 2 s | 71% | 745 | 42 / 120 | 62 / 130 |
| Forwarded; 6.4 s, and sustained | 72% | 740 | 39 / 129 | 61 / 125 |

480 servers with 2,000 updates/s and direct PREPAREs took 62%, and their lookups 41 / 103 ms. The next limit is the leader's thread, which was 80% busy: each update is still one commit request and one reply.

A forwarder holds datagrams for up to 32 ms. Below 500 deltas per second and server it would merge too few, so single-row calls then send directly. Larger calls always use the forwarders, since they open streams.

**Failures.** A forwarder only delays or loses messages, which the protocol and its model already allow. One that stalls holds up 8 holders, and a commit may skip 12. That is why shorter codes do not forward.
The first version reported the holders behind a silent forwarder as stalled, and a scripted write then failed. A primary now reports only those that it has sent to itself, or that lag anyway.

A large call first waited 2 s for a silent forwarder, since a saturated group also answers late. Now the timeout falls to 132 ms, or twice the slowest recent reply, once half of the holders have answered.
A forwarder that answered only for itself counted as alive, and delayed every call; it is now avoided too.

**Why the model needs no forwarder.** These are the ways in which it differs from a link:

| A forwarder | Why that is safe |
|---|---|
| Lowers `applied_index` to the minimum of a batch | A lower index only makes the holder refuse, or treat the delta as possibly absorbed. |
| Sends by its own view, which may have another server at a position | A new member refuses an index from before it joined. The reply names the server and its `reachable_epoch`, and the primary compares both with its view. The forwarder resets a link when the position changes. |
| Forwards a unit that it refuses itself | Each holder checks the unit's epoch, which is under the unit's hash. |
| Renames the units | Reply ids and sequences are valid on one connection, which a restart of either end closes. |
| Answers for others | It is an authenticated node of the same group, and the fault model trusts those. Its own refusals count for no commit. |

## CPU time: the target is missed

Uniform bulk puts on 225 servers, on 4 cores of a VM at a load average of 100 to 330, on tmpfs, with a `checkpoint_log_bytes` of 4 MiB. Each cell has two runs of one cluster. They include the heartbeats, which weigh much at these rates.

| per row | direct: packets | CPU time, ms | forwarded: packets | CPU time, ms |
|---|---|---|---|---|
| 4 KiB, 2 writers | 177; 169 | 4.7; 4.1 | 104; 105 | 4.2; 4.5 |
| 4 KiB, 8 writers | 156; 157 | 3.5; 3.8 | 88; 106 | 3.5; 4.3 |
| 512 B, 2 writers | 60; 54 | 1.66; 1.62 | 32; 31 | 1.45; 1.45 |

So forwarding saves 40% of the packets, 12% of the CPU time with small rows, and none that is measurable with large ones. The guess was 1.4 to 1.7 times. But a client has only 500 rows of 4 KiB in flight,
and at 1,000 rows/s a forwarder gets 35 per second. Holding each batch for 250 ms still left 84 to 112 packets. Single-row calls are forwarded only at a rate that 4 cores do not reach.
Forced at 300 and 600 per second, they saved 2 to 6% of the packets and no CPU time, and the write p50 rose from 8 to 25 ms at the lower rate.

| Share of the nodes' samples, forwarded, 4 KiB | |
|---|---|
| User code; the allocator has 6%, the ledger 4%, and nothing else over 2.5% | 38% |
| Sockets and `epoll_wait` | 27% |
| The storage threads | 16% |
| TLS handshakes, for a new cluster's first fetches and direct PREPAREs | 8% |
| Reads of files, page faults and interrupts | 11% |

Without any socket or handshake an update would still take two thirds of its time. A third is 1.2 ms, and a program that only moves and stores the 64 deltas, in ideal batches, takes 0.7 to 0.9.
Only full stripes, with 14 symbols per row, would get there.

`benchmarks/update_cost.py` shows no clear gain either. [The manual](../docs/performance.md#updates) has the command; the builds had no LTO, and alternated.

| per update | 3154416e | forwarded |
|---|---|---|
| Single rows on ext4, which are not forwarded at this rate: CPU time, ms | 13.4; 14.1; 13.5 | 14.4; 13.6; 13.6 |
| The same: device KB | 988; 1,034; 1,030 | 923; 961; 1,008 |
| Calls of 200 rows on a tmpfs: CPU time, ms | 6.6; 5.4 | 6.9; 4.2 |

**The target of 524 KB is missed too.** It is exactly two copies per holder, the delta and the symbol, so it leaves nothing for their headers, the commit records or partial sectors. Only merged folds go below it.

## Hot deltas are not retained longer

The hope was half the tokens. The table is calculated, for 2 billion rows of 4 KiB at Zipf 1.1 on 450 servers. A row with d deltas per second that waits T seconds has d / (1 + dT) folds per second.
It matches the simulator, whose sustained run spent 28 tokens per update. Writes pause at 32 MiB per server, and folds are urgent from 16.

| tokens per update | 2,000 updates/s | 20,000 |
|---|---|---|
| Today: T = 1.25 s, in 1.1 and 8.8 MiB | 33.5 | 25.6 |
| The longest T that fits into 16 MiB | 24.1 | 23.8 |
| Likewise, with a row's stable deltas merged in memory | 22.8 | 23.2 |
| Merged, and only the hottest rows wait, which are known exactly | 16.8 | 16.8 |
| The longest T that fits into 4 GiB | 11.4 | 10.8 |

At Zipf 0.9 and 20,000 updates/s, the fourth row is 49 against today's 55.5. So where tokens are scarce, 16 MiB save 7%, or at most a third with merging and a perfect ranking.
Every checkpoint also copies the retained deltas, which would cost some of the device bytes that the folds save. A merged delta would have to be correct for snapshots, restores and repairs at the versions inside it. It was not built.

One run each with a `delta_retention` of 1 and 2 s, at 200 updates/s, spent 24 and 31 tokens. They show nothing: the first had slower syncs, which already postpone folds.

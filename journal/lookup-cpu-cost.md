# The CPU cost of a lookup

## Problem

Without a read budget, CPU time limits lookups. The targets were 80% of plain sockets on 64-row batches, more than
plain sockets on large lookups, and against Redis twice the rows per CPU-second on 4,096 ids and parity on 64. The
tag `baseline` took 80 µs per row on 64-row batches, where Redis took 55 and `socket_roofline` 41.

All figures are from otherwise idle 32-core AMD EPYC VMs, on loopback: 480 servers, the default code, no worker cache,
no deduplication, 50,000 rows, uniform ids, and one lookup in flight per worker, after a warm-up of 1 s. Batches of 64
use 300 workers, and 4,096 ids use 32. CPU time is that of clients and all nodes, with the check of every row.

## Each change by itself

One run of 1.2 or 1.5 s per cell, in µs per 4 KiB row. Identical runs differed by 1% on 64 ids and 15% on 4,096, and
the variants were not repeated, so only large differences mean anything.

| First VM, before the symbol cache | 64 ids | 4,096 ids | Kept |
|---|---|---|---|
| No change | 80.1 | 17.5 | |
| Reno instead of BBR; the rows below include it | 86.7 | 17.6 | no |
| All nodes in the workers' session | 62.3 | 16.7 | for servers |
| All nodes in one other session | 77.8 | 15.3 | no |
| Servers under `SCHED_BATCH` | 66.2 | 17.2 | yes |

| Second VM, with the symbol cache and servers in the workers' session | 64 ids | 4,096 ids | Kept |
|---|---|---|---|
| No change, first and last run | 61.4, 61.9 | 17.4, 15.1 | |
| `sendmsg` from the symbol cache | 55.5 | 12.4 | yes |
| LTO, `-fno-plt` and no PIE | 52.8 | 14.4 | with PIE |
| Servers under `SCHED_BATCH` | 55.9 | 14.8 | yes |
| ... and clients too | 56.4 | 13.7 | no |
| ... or servers also at nice 10 | 62.1 | 14.6 | no |
| Servers call `sched_yield` after input | 58.7 | 14.4 | no |
| ... and clients too | 54.5 | 14.1 | no |
| ... or servers in a session other than the workers' | 59.4 | 14.2 | |
| Servers sleep 1 ms after input | 60.1 | 15.0 | no |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 55.5 | 15.1 | no |

**Sessions.** `cluster up` called `setsid` for each node. With autogroup scheduling, each server was then a scheduling
group with the weight of all 300 workers together, while Redis and the roofline ran in one group. Servers now stay in
the launcher's session, in their own process groups and with SIGHUP ignored. Coordinators and etcd keep their own
sessions, so that the servers cannot starve them. This concerns local clusters only. The price is that a busy process
in another session now competes with all servers as one.

**`SCHED_BATCH`** keeps a woken server from preempting the client that has 63 more requests to send. It applies only
without a read budget, because rounds must be punctual. Redis gets the same policy. A library should not change the
policy of its thread, and it gained nothing on small batches.

**Sending from the cache** skips the copy into the output queue, the queue's chunk and the flush timer. The kernel
copies during the call, so the cache may change afterwards. `vmsplice` would save that copy too, but eviction could
then change pages in flight; it was not built. If more input waits on the connection, replies are queued as before,
so that they merge.

**LTO** applies to the executable only; the objects are fat, so tests link without it. PIE stays, because a network
server should keep address randomization. The three options were not measured separately.

## Wrong guesses

- BBR's pacing timers were the first suspect. Reno was no faster.
- Yielding, sleeping and `nice` were to let a server answer several requests per wake-up. But a server gets only about
  1,100 requests per second, so useful merging needs delays of several milliseconds. Yielding on both sides was no
  clear gain over `SCHED_BATCH`, and with it gave 55.1.
- The gains do not multiply: together they reach 51 µs, where their product predicts 43.
- Huge pages for the heap looked like 10%. On top of the other changes, three runs gave 51.6, 49.1 and 49.5 against
  50.6, 51.8 and 51.2, and a server of a small cluster got no huge page at all.
- About 5 of 32 cores stay idle on 64-row batches, which suggested that the two leaders are the limit. Two I/O threads
  per coordinator gave 500, 514 and 489 thousand rows/s against 486, 523 and 509. The cause is still unknown.

## Result with TCP alone

Three alternating runs of 3 s, 4 KiB rows:

| | `baseline` | commit f42b8d6 | plain sockets |
|---|---|---|---|
| 64 ids, thousand rows/s | 350, 374, 378 | 486, 523, 509 | 738, 835, 781 |
| 64 ids, µs per row | 82.1, 77.4, 76.1 | 54.5, 50.3, 52.3 | |
| 4,096 ids, thousand rows/s | 1,596, 1,664, 1,669 | 2,374, 2,579, 2,594 | |
| 4,096 ids, µs per row | 17.7, 17.1, 17.1 | 12.5, 11.6, 11.7 | |

The difference includes the symbol cache. Against Redis, at commit b5f14d5, in three alternating runs of 1.5 s:

| µs per row | batchstore | Redis | Rows per CPU-second, relative to Redis |
|---|---|---|---|
| 4,096 ids, 4 KiB | 11.6, 11.4, 12.5 | 14.9, 14.7, 14.1 | 1.28, 1.29, 1.13 |
| 4,096 ids, 512 B | 6.3, 6.2, 6.2 | 7.2, 7.0, 7.0 | 1.15, 1.14, 1.12 |
| 64 ids, 4 KiB | 50.6, 51.8, 51.2 | 49.5, 49.2, 47.2 | 0.98, 0.95, 0.92 |
| 64 ids, 512 B | 47.1, 47.7, 47.0 | 42.8, 42.6, 42.2 | 0.91, 0.89, 0.90 |

Large lookups reach three times the rate of plain sockets. The other targets are missed: 64-row batches reach 63% to
66% of plain sockets. Twice Redis would be 7.3 µs per 4 KiB row. But 4,096 ids are only 9 rows per server, so at 41 µs
per request and reply the messages alone cost 4.5 µs per row, and Redis's minimal client alone takes 5.6.

With eight batches in flight per worker the rate falls to 408 to 475 thousand rows/s, and 6% to 11% of the reads are
hedged. The likely cause is that queueing exceeds the longest hedge delay. Not tried: `io_uring` for a client's sends,
receiving into the caller's buffer, static linking, function ordering, and an executable without libcurl.

## Datagrams

From here on, the clients deduplicate, as they do by default. That saves 4% of the reads on 4,096 ids, and the Redis
client does not do it. Figures are µs per row, clients and servers together.

A bare prototype, with 450 servers and no plans, hashes or heartbeats, compared transports on an 8-core VM:

| Two runs | 64 ids | 4,096 ids |
|---|---|---|
| TCP | 38.2, 42.9 | 7.6, 7.8 |
| UDP | 23.5, 22.8 | 5.8, 5.6 |
| TCP, read straight into the output | | 7.5, 7.3 |
| TCP with `vmsplice` and `splice` | | 9.8, 10.3 |

So reads use UDP where the replies fit in one packet (`docs/formats/wire.md`). There is no IP fragmentation and no
retransmission; hedges cover losses. `sendmmsg` is not used, since entering the kernel is cheap beside 10 µs per
message. UDP GSO was not built. Loopback's MTU of 64 KiB lets 15 rows of 4 KiB share a datagram. At 9,000 only 2 do,
and at 1,500 none, so **loopback overstates the gain on large lookups**; the last table measures by how much.

| The product on the 8-core VM, single runs | 4,096 ids | 64 ids |
|---|---|---|
| Before; on 64 ids a hedge storm, with 2.17 tokens per row | 13.2 | 186 |
| + UDP | 11.0 | 69 |
| + a hedge delay that follows queueing (hedges fell from 39,358 to 289, and from 3,573 to 0) | 11.2 | 62 |
| + `MADV_HUGEPAGE` for the symbol cache | 11.2 | 51 |
| Experiment: + heartbeat intervals four times as long | 9.3 | 39 |
| ... and servers sleep 16 ms after each turn with datagrams | 7.4 | 33 |
| ... and clients also sleep 4 ms | 7.6 | 36 |
| ... or only the clients sleep | 9.8 | 49 |
| Redis | 13.6 | 59 |

Prefetching a request's cache lookups cut `find_symbol` from 4.8% to 1.9% of the profile. Heartbeats cost about 0.9 of a
core, but their interval bounds failure detection, so it stays. The sleeping servers became *input moderation* (commit
a15865d): each request stated a tolerated delay, and a busy server slept for the smallest recent one.

| 32 cores, three alternating passes of 2 s; the host disturbed the first | 4,096 ids | 64 ids |
|---|---|---|
| All of these changes | 12.2, 9.4, 10.1 | 56.2, 40.0, 39.6 |
| Without UDP | 13.7, 11.6, 12.3 | 76.2, 55.3, 55.6 |
| Without moderation | 12.2, 10.3, 10.5 | 51.8, 38.6, 40.0 |
| Without huge pages | 11.7, 10.8, 10.7 | 43.2, 41.7, 40.2 |
| Without PIE | 10.5, 10.5, 10.8 | 42.1, 39.9, 39.7 |
| Redis | 15.5, 13.4, 14.1 | 62.0, 48.4, 49.9 |

On 64 ids that was 440, 673 and 747 thousand rows/s, against 789, 834 and 813 for plain sockets.

## The floor on 32 cores

Twice Redis is 6.7 to 7.8 µs per 4 KiB row in most passes, and 3.4 to 4.3 at 512 B. To see whether that can be reached,
the prototype ran on 32 cores with the benchmark's table size. It scattered the rows into the output and read them back
once, like the benchmark's check.

| Bare prototype, 4,096 ids, runs of 1.2 s on two VMs | 4 KiB | 512 B |
|---|---|---|
| TCP, with a sequential copy to the output | 11.9, 11.0, 11.4, 11.8 | |
| UDP | 10.6, 10.4, 10.6, 10.3 | 3.7, 4.1 |
| UDP, one system call per request instead of `sendmmsg` | 11.0, 10.1, 10.5, 10.4 | |
| UDP, non-temporal stores to the output | 9.4, 9.0, 9.0, 8.6 | |
| UDP, at most 16 outstanding requests | 10.2, 10.1, 10.1, 10.1 | 4.1, 4.6 |
| UDP, at most 64 | 10.7, 10.4, 10.6, 10.5 | |
| UDP, replies drained after every 8 requests | 10.0, 9.8, 10.2, 9.9 | |
| UDP, servers sleep 8 ms | 10.0, 9.8, 10.4, 9.9 | 3.1, 3.3, with huge pages |
| UDP, huge pages for symbols and output | 10.9, 10.5, 11.1, 10.3 | |
| UDP, non-temporal stores, huge pages, at most 4 outstanding | 8.7, 8.9 | |
| UDP, non-temporal stores, huge pages, sleeping servers | 8.5, 8.5, 8.6, 8.3 | |

| A third VM, all with non-temporal stores | 4 KiB |
|---|---|
| TCP | 9.7, 9.9, 10.2 |
| TCP, one `sendfile` per row from a memfd | 9.1, 9.5, 9.3 |
| TCP, rows spliced from a memfd into a pipe, then one `splice` to the socket | 8.4, 8.4, 8.2 |
| UDP | 8.7, 8.8, 8.0 |
| UDP, whole symbols prefetched before the send | 8.5, 8.8, 8.3 |

**No variant reached twice Redis at 4 KiB**, although the prototype plans and hashes nothing. The part that grows with
the row size is over 6 µs on 32 cores, more than the whole cost on 8, so memory bandwidth is the likely limit. Zero-copy
TCP only equals UDP, and would let the cache change pages in flight. The kernel refused `splice` to a UDP socket with
`EOPNOTSUPP`. A small window was expected to keep packets in the CPU's caches; it gained 3%, and lost 12% at 512 B.

## Non-temporal stores and deferrable reads

**Non-temporal stores.** A direct read is verified in the receive buffer, then written past the caches if the lookup's
output has 4 MiB or more. At 2 MiB they gained nothing.

**Deferrable reads** replace input moderation. That gained little, probably because the smallest tolerance among all
clients was below two arrival intervals. Raising it would have delayed fast clients, writes and heartbeats, as the
whole server slept. Now a client whose reads take 8 ms anyway marks its datagrams, a two-instruction BPF program steers
them to a second socket on the same port, and a busy server polls only that socket, every 4 ms.

**Fewer pieces.** A reply is two `iovec`s instead of three, and the first 576 bytes of each symbol are prefetched. This
was not measured alone. At 512 B, "without deferral" against "before" suggests about 3%.

| Three alternating passes of 1.5 s | 4,096 ids, 4 KiB | 4,096 ids, 512 B | 64 ids, 4 KiB |
|---|---|---|---|
| Before, with input moderation | 10.5, 10.4, 10.3 | 4.71, 4.53, 4.75 | 39.8, 38.9, 40.2 |
| All three | 9.5, 8.9, 9.2 | 4.07, 4.13, 4.16 | 40.4, 37.6, 37.0 |
| Without non-temporal stores | 11.0, 10.5, 10.2 | 4.18, 4.10, 4.18 | |
| Without deferral | 9.3, 9.0, 9.0 | 4.60, 4.46, 4.48 | 41.5, 37.0, 41.2 |
| Every read deferrable | | 4.27, 4.08, 4.11 | |
| Polling every 8 ms; not kept, for its latency | 8.6, 8.8, 9.4 | 3.88, 4.12, 3.92 | |
| Redis | 14.4, 14.8, 15.6 | 6.73, 7.17, 7.26 | |

Deferral gains 9% at 512 B, where it also cuts the p99 from 41 to 44 ms to 32 to 34. At 4 KiB it gains nothing. The 20%
that sleeping gave on 8 cores did not carry over.

## Result

At commit 4aa9de2, in three alternating passes of `benchmarks/report.py --suite cpu`; the host disturbed the second.
The last two columns are runs of 1.5 s on new clusters in the same passes.

| | batchstore | Redis | Relative to Redis | `datagram_bytes=8944` | `baseline` |
|---|---|---|---|---|---|
| 64 ids, 4 KiB | 43.6, 47.4, 48.3 | 51.3, 59.1, 51.2 | 1.18, 1.25, 1.06 | 45.8, 47.6, 46.3 | 81.6, 85.8, 75.6 |
| 8 x 64 ids, 4 KiB | 40.6, 35.0, 39.7 | 40.9, 42.5, 37.9 | 1.01, 1.22, 0.95 | | |
| 4,096 ids, 4 KiB | 10.2, 11.0, 10.5 | 15.4, 18.3, 15.7 | 1.50, 1.67, 1.50 | 11.6, 11.4, 11.1 | 17.2, 18.1, 17.2 |
| 65,536 ids, 4 KiB | 6.6, 6.8, 6.4 | 10.7, 12.5, 10.2 | 1.62, 1.84, 1.58 | | |
| 8 x 64 ids, 512 B | 30.8, 32.1, 31.2 | 34.0, 36.4, 35.9 | 1.10, 1.13, 1.15 | | |
| 4,096 ids, 512 B | 4.47, 5.05, 4.49 | 8.01, 8.52, 8.16 | 1.79, 1.69, 1.82 | 6.43, 6.74, 6.15 | |

Twice Redis is missed at both row sizes. Batches of 64 match Redis, and reach 85%, 93% and 72% of plain sockets with one
in flight, and 73%, 97% and 69% with eight. On 65,536 ids of 50,000 rows, deduplication leaves 0.58 symbols per row, so
per symbol there is no lead.

**A lone client pays for non-temporal stores**, probably because its 16 MiB of output would have stayed in the L3 cache.
One worker read 186, 184 and 210 thousand rows/s with them, and 192, 208 and 222 without, alternating on a busy machine.
On the idle VM it was 319, 308 and 289 against 374, 314 and 339, but that second build also had the outlier rule below.
They stay: a training host runs several workers, and under contention they gain 13%.

**Healthy servers are judged slow.** Under uniform saturation, heartbeat round trips vary by more than the margin of
`find_slow_members`, and coded reads replace direct ones. That is 4 to 11% more symbols on 64 ids, and it outlasts the
load: in the suite, 4,096 ids took 1.04 to 1.06 symbols per row, against 0.96 on a new cluster. An outlier rule, three
interquartile ranges above the upper quartile, gave 1.01, 1.02 and 1.01 on 64 ids against 1.04, 1.08 and 1.04, and 1.00
with eight in flight in two runs on a busy machine. Its CPU time was within the noise: 40.7, 45.7 and 43.1 µs against
43.8, 44.2 and 40.6. The rule is in commit c22f511 and was not kept: the slow machines for which
the margin was chosen also widen the quartiles, and it has not run on them.
[server-stalls.md](server-stalls.md#which-members-are-slow) has the rule that replaced it.

[A variant of it](server-stalls.md) was kept later.

## Several lookups in flight

Plain sockets gain a third with eight batches in flight, because TCP merges the requests of one turn. Datagrams left one by one,
and a counter showed that 17% of them followed another to the same server in the same turn. A client that awaits another plan now
holds its datagrams until the end of the turn, and merges those at one snapshot.

| 8 x 64 ids, thousand rows/s; three alternating passes of 2.5 s, no slow members | before | merged | plain sockets |
|---|---|---|---|
| 300 workers | 850, 756, 861 | 804, 868, 936 | 932, 1,101, 1,017 |
| 16 workers | 656, 654, 683 | 707, 800, 770 | 397, 539, 509 |
| 1 worker | 72, 64, 79 | 85, 122, 112 | 56, 58, 57 |

These were not kept:

| option | result |
|---|---|
| Servers defer reads for 16 ms instead of 4 | 8.9 to 9.6 µs on 4,096 ids, against 8.9 to 9.5 above, on another VM. |
| Clients also poll their sockets | 33.7 against 34.5 µs on 8 x 64 ids, and 30.5 with 16 ms on both sides; single runs on a busy machine. It adds up to 32 ms. |
| Non-temporal stores into the worker cache | One worker's uniform 4,096-id lookup took 12.1 to 13.4 ms, against 11.3 to 12.4. |
| 64-byte non-temporal stores (AVX-512) | 11.8 to 13.2 ms. |

Filling the worker cache costs a lone client about 30% of its rate on large uniform lookups (240,000 against 350,000 rows/s in one
run on a busy machine).

With merging and the outlier rule, the suite gives 1.30 times Redis on 64 ids, 1.43 with eight in flight and 1.63 on 4,096, against
1.18, 1.01 and 1.50. That is another VM, on which Redis too is 30% cheaper on large lookups, so only the ratios compare. A first run
of it showed Redis three times as efficient as before: a change to `report.py` had dropped its servers' CPU time.

## With a read budget

105 encrypted servers at a budget of 500, 66 workers and 33,000 rows/s at Zipf 1.1, on a 32-core VM that other work kept busy.
Identical runs differed by 10%. The executable had no LTO.

| per row | nodes, µs | their wake-ups | workers, µs |
|---|---|---|---|
| `network_floor`, with 0.6 replies per row | 15.7, 13.2 | 0.60 | 13.5, 9.8 |
| batchstore, with 0.72 | 56.1, 51.9 | 1.03 | 24.6, 23.4 |
| ... with the heap in huge pages | 51.0, 53.9 | 1.02 | 22.9, 23.6 |
| Another pair of runs | 58.8, 56.1 | 0.98 | 23.7, 22.5 |
| ... with reads deferred for 4 ms | 62.6, 60.9 | 1.05 | 23.9, 23.0 |
| ... for 8 ms | 55.9, 57.9 | 0.74 | 27.6, 24.2 |
| A third pair | 56.7, 56.6 | 1.04 | 22.2, 22.4 |
| ... with early reads from the bucket's top 4 tokens instead of 1 | 46.3, 49.5 | 0.89 | 19.3, 20.9 |
| ... top 8 | 50.6, 49.3 | 0.89 | 20.6, 22.2 |

A server handles one read per wake-up, with three system calls, so `sendmmsg` and `recvmmsg` have nothing to merge. The kernel takes 54% of its time. The
rest is flat: no function of ours exceeds 2%, and AES-GCM takes 5%. That suggests cold caches and TLBs, and so the number of wake-ups is what counts.
Three quarters of a worker's time is in the kernel, mostly in waking the servers.

Deferral was expected to save a third. It did remove wake-ups of servers, but spread the replies, so the workers woke 0.5 times per row instead of 0.2,
and the median latency rose from 6 to 11 ms. It was not kept. Serving more reads ahead of their round removes timer wake-ups, and shortens the median too.
Not tried: ordering the hot functions, static linking and huge pages for the code.

## Polling ticks

The scale model took 112 µs per row at 150,000 rows/s and 200 updates/s. A row needs 0.75 requests and replies, two copies of 4 KiB in the kernel and one
hash. The bytes cost about 2 µs, and bare UDP with a wake-up per request 24 to 29. But the servers' protocol threads woke 189,000 times a second, at 47 µs
each, and nearly a third of the workers' time went to waking them. The profile was flat, and the VMs have no performance counters.

**Cheaper wake-ups** were the first guess. One run each on an idle 32-core VM, without LTO:

| | servers' protocol threads, ms/s | their storage threads | idle protocol threads |
|---|---|---|---|
| No change; the host disturbed this run | 9,667 | 2,818 | 631 |
| mimalloc | 9,446 | 2,599 | 586 |
| jemalloc with huge pages | 9,337 | 2,717 | 598 |
| glibc's heap in huge pages | 9,372 | 3,025 | 650 |
| Code in huge pages; `MADV_COLLAPSE` failed, so probably no change | 9,275 | 2,745 | 606 |
| No address randomization | 8,799 | 2,740 | 573 |
| Each server pinned to a core | 7,479 | 1,498 | 750 |

The allocators are within the noise, and 5% does not pay for address randomization.

**Fewer wake-ups.** The earlier deferral failed because each server polled in its own phase, which spread a lookup's replies, and stopped polling after any empty
poll. Now all servers poll at multiples of one period on the wall clock. One run each on another idle VM, with 50,000 rows:

| | 150,000 rows/s: µs per row | p50, p99, ms | hedges | 290,000 rows/s: µs per row | p50, p99, ms | hedges |
|---|---|---|---|---|---|---|
| No ticks | 112 | 9.3, 17 | 51 | 83 | 15, 42 | 5,050 |
| **Ticks of 8 rounds** | 80 | 19, 31 | 3,359 | 55 | 22, 37 | 1,411 |
| + `SCHED_BATCH` | 79 | 19, 31 | 3,304 | 55 | 22, 35 | 2,545 |
| + **clients defer replies** | 73 | 18, 30 | 3,218 | 52 | 21, 35 | 3,184 |
| ... and pinned servers | 70 | 19, 31 | 3,608 | 49 | 22, 43 | 3,332 |
| ... or ticks of 4 rounds | 83 | 14, 22 | 16 | 59 | 16, 32 | 47 |

The two in bold were kept. They double the median at moderate load, and lower the p99 near the token roofline. `token_burst = 8` gives ticks of 4 rounds. The 3,300
hedges are 0.4% of the reads; their cause was not traced. Pinning would expose a server to any busy process on its core.

A rule on the arrival rate would let a few closed-loop clients keep a server polling, and slow themselves down. So the rule counts different senders. Likewise a
client defers by a quarter of its queue delay and not of its latency, so that a long path costs nothing; the table's prototype used the latency.
The simulator models neither.

Without a budget, encrypted lookups of 64 ids took 54.1 µs per row, 48.5 with deferred replies, and 44.5 with the deferrable queue polled every 8 ms instead of 4.
The rate rose from 512 to 612 and 651 thousand rows/s. Pinning (45.7) and no address randomization (46.6) added nothing. AES-GCM is 4% of that profile, so
the cipher was left alone.

**A measurement error.** `scale_model.py` read `/proc/stat`, which the kernel samples on its own tick. With polling ticks it reported 6,093 ms/s for a machine whose
servers alone used 7,058. It now sums the processes' CPU clocks. The tables above use each thread's `schedstat`.

**Result.** The gate's own input deferral was then deleted; that was not measured alone. Alternating runs on a third idle VM, without LTO and with all other changes since bffcc56:

| | bffcc56 | now |
|---|---|---|
| `scale_model.py reference --seconds 8`, µs per row | 127, 126, 122 | 91, 94, 81 |
| ... p50 and p99, ms | 10; 19 to 23 | 20 to 21; 32 to 35 |
| The idle cluster with its coordinators and etcd, ms/s per server | 2.3, 2.4, 2.3 | 2.4, 2.3, 2.1 |
| Encrypted lookups of 64 ids without a budget, µs per row | 55.6 | 55.9, 55.0 |

Valkey with TLS took 84.5 µs, so the ratio stays at 1.5. **The gain without a budget did not repeat.** Either the single runs above were noise, or the change from
latency to queue delay lost it: in a closed loop that saturates the machine, the base latency may already include the queue. All three targets are missed.

## Against 0.4.0

Every ratio to Valkey was lower than that of 0.4.0, which another VM had measured. These are encrypted lookups without a budget, in three alternating
passes on one VM. Its host disturbed the last two.

| | 0.4.0 | b00b29d | b00b29d without gateways |
|---|---|---|---|
| 64 ids, µs per row | 59.9, 68.6, 73.0 | 59.4, 71.9, 67.4 | 60.2, 56.9, 58.0 |
| ... thousand rows/s | 482, 385, 354 | 439, 309, 342 | 426, 471, 475 |
| 4,096 ids, µs per row | 15.0, 15.2, 15.5 | 15.9, 18.3, 17.1 | |
| ... thousand rows/s | 1,999, 1,802, 1,746 | 1,655, 1,295, 1,420 | |

On 64 ids the CPU time had not regressed: gateways add 4 µs, and the other processes save as much. On 4,096 ids it had, by 4 to 6% in the calm
passes here and below. The closed loop's rate was lower on both, because more cores are idle. That cause was not found; without gateways they are idle too.

## Where a row's time goes

A profile of 48 µs per row on 64 ids: servers 45%, clients 43%, gateways 6% and coordinators 5%. The two `sendmsg` calls take 37%, since loopback delivers
inside them, and receiving 9%. AES-GCM is about 5%, or 7% on a CPU without AVX-512. With warm caches, 4 KiB take 0.4 µs and a key's expansion 0.13. There were
25 context switches per lookup, of which polling every 8 ms explains 7.

Identical runs differed by 20%. So a scratch build read its options from shared memory, and one load switched among them every 0.4 s, in random order.
Each variant had 16 slices, and the standard errors are 1 to 2%.

| change | CPU time per row | kept |
|---|---:|---|
| Urgency from the mean latency, with polls every 16 ms | -12% | yes |
| *Each of the following by itself, on top of that:* | | |
| A polled socket leaves epoll; with an empty event mask, its senders still took epoll's locks | -3% | yes |
| Clients defer replies for up to 8 ms instead of 4 | -4% | yes |
| Gateway ticks of 4 ms instead of 1 | -3% | no: it delays every lookup |
| A client's requests in one `sendmmsg` | -1% | no |
| Prefetching the channels of received datagrams | 0% | no |
| ... with 16 datagrams per `recvmmsg` instead of 4 | -2% | no |
| `UDP_SEGMENT` on single packets, so that the kernel zeroes no 8 KiB buffer | -2% | no: older kernels refuse it without checksum offload |
| All but the ticks and `UDP_SEGMENT` | -8% | |

With five slices each, these gained nothing: a server's replies in one `sendmmsg`, `sendto` from one buffer, polls aligned to 1 or 8 ms, and gateways that read
only at their ticks.

**Wrong guesses:** that system calls or the cipher were the cost, and that a saturated cluster defers all its reads. One batch below 16 ms made the next
immediate, and the plan's delay did not count. The *mean rule* uses the mean of both, less the longest reply deferral. The table's version began to defer at 12 ms instead of 16,
which cost 75 workers 9% of their rate.

Whole builds without LTO, in three alternating passes. The host disturbed the second heavily, and the third somewhat.

| µs per row | 0.4.0 | before | mean rule, reply deferral of 8 ms, and leaving epoll |
|---|---|---|---|
| 300 workers, 64 ids | 45.9, 169, 57.9 | 45.8, 73.2, 56.6 | 41.6, 46.7, 44.1 |
| ... thousand rows/s | 617, 117, 455 | 558, 267, 407 | 568, 474, 518 |
| 32 workers, 4,096 ids | 10.8, 22.6, 12.7 | 11.3, 18.6, 13.2 | 10.5, 12.1, 11.7 |
| ... thousand rows/s | 2,745, 798, 2,080 | 2,340, 1,057, 1,837 | 2,379, 1,871, 1,970 |
| 75 workers, 64 ids | | 58.9, 97.6, 65.0 | 55.0, 75.4, 66.0 |
| A lone client's p50, ms | | 1.67, 2.42, 2.14 | 1.38, 2.53, 2.04 |

Valkey with TLS took 72.3 µs in the first pass, so the ratio rose from 1.58 to 1.74. Twice Valkey is 36 µs, of which the kernel's UDP path alone takes about 22.

# Large replies over a reliable stream inside the session

## Problem

400 new clients at 3 M rows/s had a p99 of about 1 s, against 20 ms warm. On 4 cores, 50 new clients of 49 servers took 3.9 CPU seconds more than warm ones, for 2,450 connections.
That is 1.6 ms each, two thirds of it on the server. At the start of the full load, 36,000 pairs per second would need 57 cores.

## Options

| option | verdict |
|---|---|
| TCP with the session's handshake instead of TLS | It keeps a descriptor per server, which the target forbids. Not built |
| Unreliable replies, with the client pacing its requests | A read that waits misses its round, and each lost packet costs a plan and a token. Not built |
| A QUIC library | It brings the TLS handshake back. Not built |
| **A reliable stream under the session's keys** | Chosen. The read path changed in two calls |

- **Each packet is sealed by itself.** At 1% loss, a body of 44 packets would be lost a third of the time. The cipher keeps its last expanded key.
- **A timeout sends a probe, never data,** since a client that lacks CPU time looks like a lossy path.
- **Most replies need no acknowledgement of their own.** It rides on the next request, or goes to the batched queue, which wakes no busy server.
- **Windows are static shares of the receive buffers.** A lookup asks all servers at once, so nothing would be gained by overcommitting them. Four sockets give each of 49 servers 340 KB, twice a run of 84 rows.

**Wrong guess:** that frames could be lost silently when a path stops carrying UDP, because hedges would cover them. 2 of 600 seeds timed out. The connection now fails, and its successor starts with TCP.

**Wrong guess:** that the reader could treat that failure like any other (simulator seed 1310019760 at 3244fdc8). It then avoided the one server that TCP had just reached, and its retries found the other
servers' sessions blocked, one after another. In the simulator, a lookup of one row from `simplex15` took 4.5 s or timed out after 5 s (4 seeds). It now returns to that server, and takes 1.3 to 1.7 s (30 seeds).

**Wrong guess:** that a client's own unanswered probes reveal every broken path. When a path began to drop only a server's large packets, requests, probes and acknowledgements passed,
and lookups timed out after 8 s; over TCP the slowest took 0.25 s. It now takes 1 to 2.5 s. The receiver now counts the peer's probes without data in between. Only a probe that echoes the answer to the
previous one counts, since a paused client finds many in its socket. A reset by the sender was rejected, because a congested queue also drops large packets first.

## Results

49 servers and all clients on 4 cores of a machine with a load average of 30 to 70, builds with -O2 and no LTO, lookups of 4,096 ids of 2 KiB. Each figure is one run of 3 or 4 s, so only large differences count.
CPU time is in µs per row for servers + clients.

| case | TCP | session stream |
|---|---|---|
| 50 new clients, 200,000 rows/s, p99 in ms | 92, 81, 85 | 86, 21, 31; warm clients 21 to 29 with either |
| ... encrypted, 150,000 rows/s | 135 | 30 |
| ... and an MTU of 1,500 | 128 | 33 |
| Warm, 4 clients, encrypted, CPU time | 2.50 + 2.33 | 1.40 + 1.43 |
| ... and an MTU of 1,500 | 2.41 + 2.11 | 1.48 + 1.64 |
| Warm, **not encrypted**, CPU time | 0.93 + 1.20, 1.09 + 1.38, 1.00 + 1.30 | **1.14 + 1.20, 1.31 + 1.28, 1.24 + 1.22** |
| ... and an MTU of 1,500 | 1.12 + 1.43 | **1.29 + 1.40** |
| One client, MTU 1,500, netem drops 1%: p50 / p99 in ms | 50 / 96 | 17 / 28 |
| One client, 1 Gbit/s with a queue of 128 KB | 89 / 287 | 106 / 205 |
| Two clients, UDP dropped from the start | 21 / 37 | 17 / 31, over TCP |

On 32 idle cores, three alternating runs of `slice-3M` with new clients had p99s of 1,827 to 2,966 ms before, and 60, 37 and 25 ms after. The servers' CPU time in `slice-closed`, which is not encrypted,
rose from 2.3 to 2.85 µs per row. Both comparisons include other commits, and precede the prefetch below.

On the 4 cores, the first run after a cluster's start was slow with both transports; the cause was not traced.

## Cleartext costs the servers more

TCP sends a row from the cache to the kernel in one copy. The stream must keep it until it is acknowledged, in memory that has left the CPU's caches, and then copies it into a packet.
Copies took 20% of all CPU time, against 12%. The ratio of the servers' to the clients' CPU time, which the other load disturbs less, is 0.78 with TCP.

| variant | ratio |
|---|---:|
| Send after each 64 frames | 1.15 |
| Prefetch the source | 1.21 |
| Prefetch the source and the destination | 1.07 |
| `rep movsb` | 1.10 |
| Send each full batch at once | 1.08 |

A second series had three alternating runs, in which TCP had 0.80, 0.91 and 0.81:

| variant | ratio |
|---|---:|
| Send each full batch at once | 1.06, 1.21, 1.13 |
| **... and prefetch the destination** | 0.95, 1.02, 1.02 |

**Wrong guess:** that rows should go from the cache straight into the packet, with non-temporal stores for the retained copy. That gave 1.26 to 1.33, and even 1.17 with no retained copy at all.
The frames' heads still missed the caches, and the bookkeeping per row cost more than the second copy of a whole packet. It was not kept.

## Pinned rows

The stream now keeps a reference to a cached row of 512 bytes or more, and only the frame's head is copied. The cache counts the pins in the entry's header: its hand skips a pinned entry,
and a fold gives the row a new one. A row is thus copied once in user space, into its packet, while the next row is prefetched.

49 servers and 16 clients in a closed loop on 4 cores of a busy machine, -O2, 200,000 rows of 2 KiB, not encrypted. Three alternating runs:

| | the servers' µs per row | ratio to the clients' |
|---|---|---|
| 96442837, over TCP | 1.72, 1.47, 1.88 | 1.12, 1.08, 1.07 |
| 3154416e, with the retained copy | 1.88, 1.65, 1.89 | 1.24, 1.20, 1.18 |
| **Pinned** | 1.74, 1.52, 1.74 | 1.09, 1.15, 1.10 |
| ... and 64 bytes prefetched at the cache lookup, instead of 576 | 1.75, 1.62, 1.82 | 1.15, 1.12, 1.11 |

**What failed.** The first version owned the cache's memory through a `shared_ptr`, and gained nothing. Its atomic instructions waited for each entry's cache miss in turn, so pins and their release took 15% of the servers' time.
With a plain count the release takes 5%.

The cache lookup then took 13 to 15%, half of it at the first prefetch of a row, which suggests TLB misses. With the first accesses in a loop of their own, lookup and pin took 9% in one profile. The table precedes that.

**What remains.** The copy takes 12 to 14%. A row that was not cached is still copied twice.

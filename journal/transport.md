# Transport: epoll, one send per connection and turn, optional I/O threads

## Problem

A read is a 50-byte request and a 4,130-byte reply, and a batch of 64 rows goes to about 64 different servers. XOR
and hashing are small beside the kernel's cost per message, so that cost limits the product. One machine must also
hold 480 servers and 300 clients, with about 235,000 connections.

All figures are from one 32-core AMD EPYC VM on loopback, with `transport_benchmark`. The machine ran compilers at
the same time. Replies per second varied up to threefold between identical runs, so the tables give CPU time per
reply (clients and servers, user and kernel), which varied much less. Every completed run is listed.

## epoll or io_uring

The two bare backends move the same bytes with no framing, authentication or copies. The io_uring one uses multishot
receives, a buffer ring, `DEFER_TASKRUN` and one `io_uring_enter` per turn. It is in commit 0c252c6.

| CPU µs per reply | `Network` | bare epoll | bare io_uring |
|---|---|---|---|
| 480 servers, 300 clients, 1 batch of 64 in flight | 41.7, 45.3, 43.6, 42.0 | 38.3, 40.6, 41.0, 40.4, 46.8 | 33.0, 37.7, 40.1, 38.1, 38.9, 38.6 |
| the same with 8 in flight | 31.8, 29.0, 32.6 | 26.6, 26.2, 29.1 | 26.2, 24.5, 28.3 |
| 64 servers, 16 clients, batches of 2,048 | 3.91, 3.78, 3.57 | 3.45, 3.09, 3.38 | 3.18, 3.00, 3.14 |

At the medians io_uring saves 5%, 2% and 7% of bare epoll's CPU time. It removes system call entries, but not the
work in TCP or the wake-ups. Its replies per second were higher by more than that (14% to 18% on large batches),
which we could not separate from the competing load. Containers often block io_uring, so it would be a second
transport beside epoll. We kept epoll only.

`Network` reaches 95%, 84% and 89% of bare epoll's replies per CPU second. The last row is the larger lesson: 32
replies per send cost a tenth as much each. `append_frame` therefore only queues, and the loop sends once per
connection at the end of its turn.

A wrong turn: the benchmark first used fixed ports, and runs that followed an io_uring run died at start-up. The
likely cause is that a ring releases its listening socket some time after the process has exited. The kernel now
picks the ports.

## Datagrams on a bad network

Reads moved to UDP for its [CPU cost](lookup-cpu-cost.md). The risk was a network that loses or blocks it. We considered
retransmitting a request, but its grant is spent if only the reply was lost, so a loss is handled like a slow server.
The first flow control on paper counted bytes per client socket. Reserving one packet per connection, and opening another
socket when a receive buffer is fully reserved, needs no shared count and works with any `rmem_max`.

49 servers at a budget of 2,000 in a network namespace, 8,000 rows/s in batches of 16, runs of 4 s on a busy machine.
nftables dropped packets of both protocols. No lookup failed.

| network | reads over UDP | p99, ms | p99 with `datagram_bytes = 0` |
|---|---|---|---|
| MTU 1500 | 0% | 7.2 | |
| MTU 9000, as in the rows below | 98%, 99% | 7.6, 6.3 | |
| 0.1% loss | 92%, 92% | 67, 25 | 123, 63 |
| 1% loss | 56%, 55% | 231, 162 | 155, 161 |
| UDP blocked from the start | 0% | 7.8 | |
| UDP blocked during the run | 48% | 289 | |

In the last row every server is late at once, so hedges are withheld and each connection pays one loss timeout.

## I/O threads

A coordinator cannot merge replies, because each goes to another client. With `io_thread_count`, threads own the
accepted sockets and exchange one batch of frames per turn with the loop thread, through a swapped buffer.
`--servers 1 --clients 64 --batch-size 1 --request-bytes 600 --reply-bytes 1200`:

| I/O threads | replies per second |
|---|---|
| 0 | 46,900, 40,800, 38,800 |
| 2 | 76,600, 83,400, 81,600 |
| 4 | 136,200, 142,700, 148,200 |

The server does no planning here. The option is off by default, since a storage server has no spare cores and each
message would cross threads twice. An I/O thread blocks once 256 KiB await the loop thread, so overload queues in
the clients' sockets and does not delay heartbeats.

## Timers

Rounds are 200 µs, so `epoll_wait`'s milliseconds are too coarse. Lateness of 3,000 waits of 200 µs, three runs:

| | median, µs | p99, µs |
|---|---|---|
| `epoll_pwait2` | 95, 100, 95 | 191, 285, 252 |
| `timerfd` | 43, 43, 44 | 204, 122, 142 |

The difference matches the default timer slack of 50 µs, which does not apply to a `timerfd`. A `timerfd` also
follows `CLOCK_BOOTTIME` and works before Linux 5.11. Its price is one `timerfd_settime` when it has expired or the
earliest deadline moves earlier. It is edge-triggered and never read. Postponing a timer leaves its heap entry where
it is, and takes 5 ns with 1,000 timers.

## Memory

An idle connection owns no buffer. Reads go to one 256 KiB buffer per thread, and only a frame that spans reads is
copied. Output is a list of pooled, uninitialized chunks of growing size, so it is never moved. With 300 connections
and one batch in flight per client, a whole server process has 1.0 MB of anonymous memory; with eight, up to 4.4 MB.

When a total limit is exceeded, the largest consumer is disconnected. Refusing the allocation that crosses the limit
would be simpler, but 16 half-sent frames of 16 MiB would then break every other connection.

## Libraries

An empty C++ program linked to each candidate; the median of three means of 100 starts:

| | CPU ms per start | anonymous KiB | resident KiB |
|---|---|---|---|
| nothing | 2.7 | 196 | 3,028 |
| libsodium | 3.2 | 212 | 3,300 |
| OpenSSL's libcrypto | 4.9 | 612 | 4,696 |
| libcurl, with 29 further libraries | 12.2 | 1,352 | 9,132 |

The handshake uses libsodium. Only coordinators need libcurl, but all nodes are one executable, so 480 servers on one
machine pay about 4.6 CPU seconds and 540 MiB for it. A second executable or `dlopen` would save that, and complicate
installation. We have done neither.

## Compare-and-swap over HTTP

libcurl sends a request again, unasked, when a reused connection closes without a response. If etcd had applied the
first copy, the second fails its comparison, and the caller is told that nothing was written. With default options
the test `SwapWithoutResponseIsNeverSentAgain` sees two copies arrive. A swap therefore gets a new connection, and
moves to another endpoint only if libcurl never began to send it. Swaps are rare, so the extra handshake is harmless.

## clang-tidy

Version 22 does not match inside system headers. With the same checks it took 2.7 s and 3.0 s on two files for which
version 19 took 8.8 s and 14.6 s, which is what lets a 2-core machine lint the whole tree.

## One link class

Clients, a server's peers and the coordinators' other links had three classes with their own reconnection rules. Only the client's had a backoff.
The others relied on a failure report after every lost message, so a backoff that silently dropped messages would have stalled them
until their timeouts. `LinkPool` therefore reports a failure for a message during the backoff too. The leader's `ServerLinks` remains, because its
silence is the failure detector's measurement.

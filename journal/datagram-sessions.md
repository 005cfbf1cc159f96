# Reads without a TLS handshake

## Problem

A client opened TCP and TLS to each of 480 servers: 0.65 ms in the client and 1 ms on the server's protocol thread. 300 new clients
cost 240 CPU seconds, and heartbeats waited behind them. Hot copies opened thousands more connections between servers.

## Options

| option | why not |
|---|---|
| Only move TLS to another thread | The CPU time stays. We did it too, for the streams that remain. |
| Keys from a ticket and the server's incarnation, with no round trip | A client must learn each incarnation from the leader. A server could never forget a client without accepting its replays, and would answer an unverified source with 4 KiB. |
| An ephemeral X25519 exchange per pair | It keeps forward secrecy, but adds two exchanges to each of 144,000 sessions. Not built. |
| **One UDP round trip, with the pre-shared key from a ticket** | Chosen. The acceptor's nonce replaces the incarnation, and also validates the source address. |

The price is forward secrecy: whoever records reads and later steals the node secret can decrypt them. A client file without the nodes'
public key would also lose its protection from other administrators, so it keeps TLS.

The acceptor sees a session and its initiator's stream as two connections. Binding them would have needed a proof on the stream, and a
common id across I/O threads. No read needs it: a reply to a datagram may be lost anyway.

A refusal carries no cause and is not authenticated. It only makes the initiator open the stream, whose handshake has all the error
messages. The same path serves a closed port and blocked UDP. The first timeout must be short for a network that blocks UDP, but under load
a late welcome must not start 480 TLS handshakes. So a process that has seen any welcome repeats its hello, and one that has only
seen timeouts stops waiting.

The first version put the ticket in the welcome. But the hellos of a first lookup, or all 480 of `open_connections`, leave before any welcome
arrives, so each cost its server a key exchange. The ticket now follows the TLS handshake with the leader.

## Result

A 32-core VM with a load average of 50 to 120 from other work, so wall times say little. 105 encrypted servers; 40 Python clients each
connect and make ten lookups of 64 rows. CPU milliseconds per client, three alternating runs:

| | 0.4.0 | sessions |
|---|---|---|
| Client, first lookup | 26.7, 27.8, 35.7 | 4.8, 6.1, 6.8 |
| Client, next nine | 42.6, 45.9, 52.5 | 20.0, 21.3, 22.1 |
| All nodes, with the 640 rows | 165, 160, 160 | 69, 65, 62 |
| Client's descriptors | 118 | 13 |

On 480 servers, 300 forked clients made their first lookup at one instant, three times. Each took 18 to 20 ms of CPU time; a profile on 105
servers showed mostly page faults after the fork, Python, and TLS to the coordinators. The nodes took 2.8 to 5.0 s more. The last lookup ended after 0.84, 1.18 and 2.08 s,
and a running client's slowest took 0.44, 1.8 and 2.8 s. No server was evicted.

In a network namespace with an MTU of 1,500, all reads of 49 servers used UDP. Killing and restarting one of them failed no lookup, and the slowest took 11 ms.

## Control traffic

A turn of the event loop used to serve up to 256 connections with 256 KiB each. It now ends after 1 ms, keeps the rest of its events for
the next turn, and polls the prioritized descriptors in between. Leaving the rest to epoll would starve them, because epoll reports the
served descriptors first again. A second epoll instance for priority would cost every wake-up; `poll` runs only during a backlog.
Clients have no prioritized descriptor and are not cut off, so their timeouts still see all input that is ready.

## 300 starts beside a running client

The running client's slowest lookup took 250 to 500 ms. To find where it waited, it got a core of its own (`client_start.py --reserve-core`), and in other runs the nodes
got 15 cores and the new clients 16. 480 encrypted servers at a budget of 500, on one 32-core VM without LTO, in three alternating runs; times in ms.

| | f1f1fd6 | now |
|---|---|---|
| A new client's CPU time | 31.8, 29.9, 30.3 | 22.1, 23.6, 23.5 |
| ... of which `open_table` | 17.0, 16.0, 16.1 | 9.2, 10.0, 10.1 |
| All nodes' CPU time in that second, idle cost included | 7,540, 7,353, 7,087 | 5,527, 5,967, 6,013 |
| The last first lookup | 575, 516, 534 | 395, 401, 418 |
| The running client's slowest lookup, on shared cores | 438, 239, 241 | 159, 264, 327 |
| ... on its own core | 90, 90, 83 | 181, 75, 92 |
| ... with the nodes on 15 cores; earlier single runs | 937, 566 | 185 |

So most of the delay is the running client's own wait for a core among 300 runnable processes, and no change moved that. On its own core, 10 runs of builds with the cheaper start
took 75 to 181 ms, and 6 of them met the bound of 100. The 19,200 rows of the first lookups are also 40 rounds of tokens, or 80 ms, so a faster start makes a denser burst.

**Wrong guess:** that separate cores for the nodes would help most. 480 servers get 38,000 hellos and reads within a few hundred milliseconds, at about 70 µs each, which
saturates 15 cores. Their profile is flat, and no protocol thread has slow work.

| in a profile of one start | ms | change |
|---|---:|---|
| The layout's tables | 7.7 | Recovery sets are listed per position on first use. Holders come from XORs of the generator's rows instead of 230,000 insertions. |
| OpenSSL's initialization and six handshakes | 8.7 | The connection that found the leader is kept, which leaves four. |
| Parsing a `cluster.toml` of 480 servers | 5 | None. A [client's file](../docs/configuration.md#a-clients-file) has no servers. |
| A socket per session, to ask for its route | 1.6 | Both ends cache routes by host. |
| Hellos and reads | 4.5 | None |

These changes were not timed separately.

### Where the running client waits

In the 0.7 s from the common start, the running client's threads ran for 123 to 132 ms, and waited for a core for 370 to 474 (`schedstat`). The new clients take 63% of
the burst's CPU time: 22% on the main thread, largely for parsing `cluster.toml`, 14% in OpenSSL, and 26% on the protocol thread. Page faults are over a quarter of that.
Servers take 20%, and coordinators and gateways 16%.

| variant, three runs each | slowest lookup, ms |
|---|---|
| No change | 267, 276, 212 |
| Servers under `SCHED_BATCH`, so that a request does not preempt its sender | 178, 249, 131 |
| The running client in a session of its own; it then waits 20 ms for a core | 105, 90, 144 |
| A client's file, and OpenSSL initialized before the fork | 232, 185, 270 |
| ... and a session of its own | 110, 124, 199 |
| No change, in another series whose third pass was disturbed | 232, 283, 710 |
| ... time slices of 0.1 ms (`sched_setattr`) for the clients' protocol threads | 251, 259, 521 |
| ... and for the nodes' | 289, 250, 335 |

**Wrong guess:** that a cheaper start would help. Removing its two largest avoidable parts changed nothing, because hundreds of processes are still runnable in the running
client's scheduling group. Nothing was kept. With `SCHED_BATCH`, the scale model at 290,000 rows/s had p99s of 56, 51 and 68 ms against 56, 40 and 59. Pacing the coordinators'
handshakes would spread the burst, but also slow every reconnection after a failure; it was not built.

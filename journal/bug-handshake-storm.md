# Simultaneous first lookups cause a handshake storm (open)

**Found by** an independent tester (a model).

**Symptom.** 15 servers and 1,200 new clients shared 2 cores. 1,198 of their first lookups failed, after 66,070 TCP connections. In batches of 100, none failed.

**Cause.** A client whose hellos or reads are late opens TLS streams, whose handshakes delay the others. Its silence timer closes a connection after 2 to 4 s, even during the
handshake, and the retry opens another. Nothing limits the handshakes in progress.

**Failed attempts.** One run each, on cores that other jobs used too.

| change | failed lookups | connections |
|---|---|---|
| 8 times the silence timeout for servers | 1,190 | 38,667 |
| The same for all nodes | 1,194 | 55,210 |
| 8 hellos before the first stream | 1,195 | 58,439 |
| 8 hellos, and no stream after late reads | 1,193 | 27,673 |
| 9 hellos, no stream after late reads, and the longer timeout for all nodes | 1,182 | 32,985 |

Each would also slow the recovery from a partition or from blocked UDP, so none was kept.

Two later attempts kept a connection open during its TLS handshake, and repeated late hellos and reads as datagrams. The unchanged build had 1,194 failures and 74,315 connections.

| change | failed lookups | connections |
|---|---|---|
| One fallback to a stream per client in 8 s, unless a handshake has just been fast | 1,200 | 57,236 |
| No fallback after late hellos or reads | 1,073 | 30,199 |

So those fallbacks are not the only source of connections; the others were not traced. In the unchanged build, the clients' I/O threads took 41% of the CPU time, TLS handshakes 27%,
and the nodes' event loops 23%. That run also evicted one running server.

**Test.** tests/python/test_handshake_backlog.py is expected to fail. It shows the restarted handshakes, which are only one part of the cause.

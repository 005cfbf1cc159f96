# Simultaneous first lookups starved the servers

**Found by** an independent tester (a model).

**Symptom.** 15 servers and 1,200 new clients shared 2 cores. 1,198 of their first lookups failed, after 66,070 TCP connections. In batches of 100, none failed.

**Cause.** Several timers of a waiting client ran at fixed rates. A server is one thread among 1,200 runnable ones, so it got almost no CPU time, and the clients kept waiting.
Late hellos and reads opened TLS streams, and the silence timer closed connections during their handshake.

**Failed attempts.** Seven earlier ones lengthened the silence timeout, sent more hellos, or limited the fallback to streams. At best 1,073 lookups still failed, after 27,673 to 58,439 connections.
Each removed one source of load, and any other suffices. Counting the probes of all clients found them.

## Steps

One run each, on cores that compilers used too. The clients were threads of 12 processes, each with its own `Client`, and each looked up 64 rows with a timeout of 30 s. 3,600 of the connections are to the coordinators.

| change, added to those above | failed of 1,200 | TCP connections | what the counts showed next |
|---|---:|---:|---|
| [Session streams](session-streams.md), and a lateness probe that slows down from 5 ms | 1,187 | 27,301 | 59,058 silent links were closed, so each welcome answered a hello that had been given up |
| A link outlasts its session's handshake | 1,180 | 38,854 | TLS overtook the queue of hellos, which moved all of a client's servers to TCP |
| A slow TLS test proves nothing; 64 hellos per turn | 1,145 | 7,029 | 900,000 checks of late reads, and 300,000 hedges |
| A check waits a quarter of the time waited so far | 479 | 18,940 | 290,000 stream probes, and three retries per row |
| Hellos and probes back off fourfold from the measured handshake; no read is lost while most servers are in theirs | 0 | 6,620 | The last lookup ended after 10.4 s |

4,096 clients that also connected at once, on 4 cores with 15 servers: no failure and no eviction, and the last lookup ended after 23 s. One step earlier, 3,994 failed.

**Wrong guess:** that TLS was the cause. With the handshakes down to 7,029, as many lookups failed as before.

## A retry waited for the wrong handshakes

**Symptom.** With UDP dropped and TLS handshakes of 8 s, a lookup of one row from three servers timed out after 15 s, in 6 of 16 concurrent runs of test_handshake_backlog.py.

**Cause.** The row's own server is tested first, and its connection opens after 8 s. By then its read had counted as lost, and the retry's plan had avoided that suspect.
Both servers of the new recovery set were in their handshake, so the last rule above withheld every hedge and retry, although their tests had not even started.

| rule for withholding hedges and retries | result |
|---|---|
| Count only the servers of the rows' own positions | 16 of 16 passed, but 4 took 4 to 7 s longer. A single row never waits under this rule, so its retries were in their backoff when the connection opened |
| **Count the late servers as before, and require a direct read among those that wait** | 24 of 24 passed, within about 2 s of each other. The retry hedges back to the row's own server, and then waits |

**Wrong guess:** that the transport discarded the opened connection. Its rule is unchanged, so without UDP, a lookup that needs several servers still waits for their slow TLS handshakes one after another.

## What is left

With 49 servers and 512 ids per lookup on those 4 cores, 569 to 1,760 of 4,096 lookups timed out in three runs of similar builds, and no server was evicted. That is 200,000 sessions and 2 M rows.
TLS still took 22 to 27% of the CPU time, for about five tests per client. A node could delay clients' TLS handshakes while hellos are queued; that is not built.
And nearly every row was requested twice, because its read had expired while it waited for the handshake.

**Tests.** tests/python/test_handshake_backlog.py, `LazyConnectionTest.OpensFewStreamsToANodeThatLacksCpuTime`, `OnlyTheDirectHandshakeEnds.*` and `DatagramRead.IsNotRepeatedWhileMostServersAreInTheirHandshake`.

## First reads expired on their way

With 1,024 clients and 49 servers on one core, a server answered after seconds, but a first read kept the lifetime of a fast path, so the server dropped it. The client also took it for lost as soon as it had waited
as long as the handshake, although the reply needs another such round trip. A read to a server that has not answered yet now lives as long as its call, and is not late before four times the handshake.

In one run each, datagram reads for 524,288 rows fell from 1,789,258 to 555,667, and hedges from 16,585 to 31. **But 1,019 lookups still failed,** against 1,024, and there were 9 evictions, against 22. The longest phase became the plan:
the nodes got about a third of the core. The clients' I/O threads took 40%, the load generator's idle polling 15%, and the clients' threads that watch the secret file 5%.

On 4 cores of a machine with a load average above 500, there is a cliff. 600 clients finished within 2.8 and 5.0 s without that change, and 3.5 and 3.9 s with it. Of 1,024, 997 failed without it, 1,010 to 1,015 with it,
and 942 at 3154416e. So it does not move the cliff. Beyond it, the clients' I/O threads take 62% of the cores, in timers, checks of late reads and retries, and each row costs 1.6 to 2.5 tokens.

**The cliff came from retries at a fixed rate.** The checks of a retry slowed down only after an unanswered read, not after a disconnection, and a retry's own delay stopped growing at the backoff's limit.
Both now take a quarter of the time that the call has waited. The two changes were measured only together. 1,024 clients on the 4 cores then finished without a failure, within 5.5 and 5.4 s, and took 9 CPU seconds instead of 85.
The control run after them failed 1,019 lookups. **2,048 clients still collapse,** with 2,042 failures and one eviction.

**That wait could outlast the call** (simulator seed 100258 at 4fac3159). With all datagrams lost, three hellos took 1.1 s before the client used TCP. The first reads then got no reply, and four times the handshake left no time
for a retry within 5 s. The wait after a handshake is now at most a quarter of the call's timeout. The storms above were not measured again.

# The load generator

## Problem

Every performance claim rests on `batchstore bench`. It has to check each row at a small fraction of the client's
cost, see staleness across 300 clients, stay honest under overload, and find a goodput in seconds. All figures here
are from one 32-core VM that other work kept at a load average of 50 to 250, so they are pessimistic and noisy. They
motivate the design and are not results.

## Checking content

| Option | Outcome |
|---|---|
| A hash of the content inside the row | Not built. It needs the same pass over the row, plus a multiplication per word. |
| The same word repeated | Not built: it accepts data shifted by whole words. |
| A fixed random pattern XOR a per-row word | Not built. It is linear, and the failure that matters most here is a wrong XOR of valid rows. |
| A tag, then an arithmetic sequence with start and step hashed from (id, tag) | Chosen. One addition and one XOR per word, no table. |

`load_generator_benchmark`, per row: content check 186 ns at 4 KiB and 31 ns at 512 B, Zipf 1.1 draw 47 ns (uniform:
4 ns), version lookup 49 ns. That is 0.28 µs, against 24 to 34 µs of worker CPU time per row at 480 servers. It matters
more on cache hits, where the client only copies the row.

Buffers are reused, so a client that failed to fill one would leave a valid row behind. The verifier overwrites the
first 16 bytes of each row after checking it.

## Checking freshness

The first idea was a counter per row, stored in the row. It is wrong with two concurrent writers, which the store may
order either way, and on a reused table, whose counters are unknown. Allowing one writer per row would have removed the
most interesting races. So the order comes from the versions that the client returns: a shared table holds each row's
newest returned version, and a call notes it before it starts.

That alone would trust the version label: old bytes under a new version would pass. A second table binds each (id,
version) to the first tag seen with it. Both are insert-only hash tables in shared memory, with no locks. A dense array
would be simpler, but reading 2 billion entries at random allocates their pages.

Across machines there is no shared memory. Logging every read would be 1.5 million records a second. But a stale read
exists exactly if, for some version, the last read that returned it started after a newer version was first returned.
So two timestamps per (row, version) suffice, and they fit in the second table.

## Processes

300 workers need 135,000 sockets. Packing workers into processes by the file limit needs arithmetic on the cluster's
size, and threads in one process share an allocator and a descriptor table. One process per worker has neither problem.
It costs about 3 MiB each after connecting.

Warming up connections with random reads would take about 3,000 reads per worker to touch 450 servers. It would also
spend tokens, show up in audit logs, and warm the caches that a trace needs cold. `Client::open_connections` sends each
server a status request instead.

## Overload

Requests are generated lazily, and a worker holds a bounded number of buffers. A request beyond that waits, with its
latency still counted from its scheduled time. At 600,000 rows/s offered for 8 s to 480 servers (budget 500), the run
took 22.6 s and reported 213,000 rows/s, a p99 of 15.5 s and 66,917 BUSY replies. The workers' anonymous memory rose
from 1.8 GiB to 3.8 GiB within the first 6 s, and was 3.9 GiB 11 s later.

## Finding the goodput

- **One process per point was too slow.** Starting 300 workers takes about 8 s, and one search took 21 s in all: over
  40 minutes for the matrix. With `--then`, the workloads of a layout share their workers. Together with aborting a
  trial once 2% of its batches are late (5% before), a search takes 8 to 13 s.
- **Short trials hide overload.** In 1.5 s, 6% of overload builds less backlog than the 100 ms bound. So the goodput is
  the verified rows over the real duration, drain included, and not the offered rate.
- **A floor of 20 batches per trial reported a goodput of 0** for 7 servers with 0.3 s trials, because the floor (4,267
  rows/s) was above their capacity. Trials at low rates are now extended instead; the same point gives 2,260.
- **Bisection trusts every failure.** In one search 60,084 rows/s failed with a p99 of 161 ms, and 58,406 then passed
  with 25 ms: a stall had capped the result. Repeating every failed trial would bias all results upward, so a rate is
  repeated only when the one just below it passed within half the bound, and every trial is reported.

## References

`socket_roofline` against the prototype that the design's figures came from, alternately, 480 servers and 300 clients:
446,000 against 513,000 rows/s with one batch in flight, and 696,000 against 638,000 with eight. The differences have
opposite signs and are within the noise of that machine.

The Redis client does not use hiredis, which allocates and copies each reply. Row sizes are known, so `readv` can put
them straight into the output. A peer that is slower than it needs to be would make the comparison worthless.
Its first version sent each lookup separately even with several in flight, while batchstore's client merges all
messages of one event-loop turn. It now does the same.

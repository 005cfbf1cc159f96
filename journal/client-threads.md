# Several threads for one client's large lookups

## Problem

One thread received, decrypted, verified and copied every row. At 0c3975b a client read a third of the rows per second of Valkey's, and the target is twice.
Beside a lookup of 2^20 ids, the same client's lookups of 64 ids took 9 to 17 ms at the median instead of 2.

Unless stated, figures are from 4 cores of a 32-core AMD EPYC VM with a load average of 50 to 600, and builds with -O2 and no LTO. Runs of one second alternated. Only CPU times and large differences count.

## The limit of one thread

From a profile of encrypted lookups of 4,096 rows of 4 KiB on 49 servers, which took 3.1 µs per row. On 7 servers they took 1.4 to 1.7.

| pass over a row | µs |
|---|---:|
| The kernel's copy from the socket | 0.32 |
| AES-GCM, in place | 0.44 |
| XXH3 | 0.11 |
| The copy to the output | 0.13 |
| **Sum, and without encryption** | **1.0 and 0.56** |
| The benchmark's own check | 0.15 |

System calls are no part of the limit: one `recvmmsg` returns up to 60 rows. Without the check and encryption, a client takes 1.0 µs per row, which is 1.7 times the limit. Valkey's takes 0.8 to 1.1 with the check,
and 0.22 to 0.29 at 512 B, where this client's bookkeeping alone takes more. So no single thread reaches twice its rate, except encrypted at 4 KiB, where OpenSSL takes 4.5 µs.

## Options

| option | verdict |
|---|---|
| Receive into the output | It saves the last copy, 0.13 µs, and only without encryption. Servers answer out of order, so a packet's destination is unknown before it is read. Not built |
| Threads that decrypt, verify and copy for one protocol thread | That thread keeps two thirds of the work at 512 B, and still delays small lookups. Not built |
| A core per thread, with the ids divided by position | It keeps runs long, but each plan would load a few servers, and the leader would answer with larger recovery sets. Not built |
| ... with slices of the ids | A repeated id would be read once per slice. Not built |
| **... with the ids divided by a hash** | Chosen. The protocol and the simulator do not change: to the cluster and the cache, each thread is another client |

**Shares cost CPU time,** since each sends a request to every server. 15 servers, two lookups of 4,096 ids in flight, µs of the client per row in three runs:

| shares | 512 B | 4 KiB |
|---|---|---|
| 1 | 0.48 to 0.56 | 1.28 to 1.41 |
| 2 | 0.61 to 0.69 | 1.48 to 1.50 |
| 4 | 0.80 to 0.82 | 1.56 to 1.63 |
| 8 | 0.92 to 1.12 | 1.88 to 2.02 |

So a share must have many rows per server, concurrent lookups get fewer shares, and threads start only for a client that uses 60% of a core on a host with idle ones.
That share is of the wall time, not of the time with a lookup in progress. The latter would also speed up a trainer's occasional lookup, but 400 lightly loaded clients would then multiply their sessions.

**A wrong guess:** that threads would suffice. On an idle machine, four were 40% busy. `bench` checked each lookup on the I/O thread, which delayed the start of the other one, so both ran together and were checked
together. In one run on a noisy host, 512 B reached 1.27 M rows/s with the check, 2.3 M without it, and 3.7 M with eight lookups in flight; one thread reached 0.87 M. `bench` now checks large lookups on the callback thread.
With two in flight, the rate follows the latency: a lookup has two round trips and four hand-offs between threads, and Valkey's has one round trip.

**A bug on the way:** of a lookup's several calls, the first error won. `kUnwrittenRow` promises that the other rows are valid, so it could hide another call's timeout. That was possible before, in a `get_many` of several pools or widths.

## Small beside huge lookups

`benchmarks/mixed_lookups.py` on 7 servers, one run each. Cells are p50 / p99 of the small lookups in ms. The servers share the 4 cores, and the huge lookup had one thread.

| budget | alone | beside 2^20 ids, before | on a lookup thread |
|---|---|---|---|
| None | 1.8 to 2.3 / 8 | 16.8 / 30 | 3.5 / 16 |
| 50,000 | 1.8 to 1.9 / 7 | 8.5 / 32 | 3.0 / 18 |

## Less work per row

At 512 B, the client went from 0.54 to 0.59 µs per row to 0.45 to 0.46. The changes were not timed separately; the shares are from the earlier profile.

| change | share |
|---|---:|
| `bench` permuted uniform ids, and probed an empty filter. **This is the load generator's gain, not the product's** | 15% |
| Each row compared its server's address twice | 3% |
| Each reply updated the window; vectors grew by calls | 4% |
| Later: the prefetch of the output waited for the target, whose own prefetch had just begun | 3 to 6% |

The rest is flat: no function has over 7%. In lookups of 64 ids, the kernel has 63% of the client's time, for a datagram per server each way, and no function of the client has over 1.1%. Nothing was changed there.

## Many tables

A `get_many` whose elements are pairs of a table and an int64 vector is now prepared in C++. With 1,000 tables of one id, the calling thread took 2.1 and 2.8 ms, against 4.0 and 5.1; one table takes 0.2.
The I/O thread still takes 0.9 to 1.4 ms more than for one table. [The allowance](lookup-waits.md#many-tables) is 1.6 ms in all, so the target is still missed.
What remains is two NumPy buffers per table, and cache misses on the table's handle, binding, entry and placement, of which none has over 5%.

# CPU time per update

## Problem

An update with 64 holders took 16 ms of CPU time, or 250 µs per holder, against a target of 5 ms. At 2,000 updates/s that alone fills
the scale model's 32 cores.

`benchmarks/update_cost.py` gives each server the lookups and PREPAREs of one in the scale model, and subtracts a run without updates. The
machine was shared, and a wake-up costs far less when no core is idle: one binary took 7.6 ms per update at a load average of 8, and 3.6 at 30.
So only variants that ran at the same time are comparable, and each figure is one run of 5 s. At 93 updates/s the subtraction is within the noise.

## The floor

In the first profile, on tmpfs, 41% of the samples were in the scheduler and its inter-processor interrupts. The rest was flat, because each
wake-up starts with cold caches. A PREPARE caused three: the event loop, the log thread, and the event loop again.

A bare program of 48 processes, each writing 8 KiB with `O_DIRECT | O_DSYNC` 40 times per second, took these µs per write in two runs:

| | process | kernel workers | total, less the timer's |
|---|---:|---:|---:|
| Only the timer's wake-up | 43; 41 | 13; 15 | |
| Handoff to a thread | 265; 262 | 41; 38 | 250; 244 |
| Linux AIO | 114; 112 | 106; 112 | 164; 168 |

So one wake-up costs about 40 µs here, and one sync 165 to 250. With a sync per PREPARE, 64 holders need 13 to 19 ms on this disk, and 2.6 ms plus
their messages on tmpfs. **The target can be met only if PREPAREs share wake-ups and syncs**, which they cannot at 28 per second and server.
On an idle machine, 200 updates/s on disk took 24 to 26 ms each, kernel threads and interrupts included, while the log used AIO.

## Steps

| step | case | before | after |
|---|---|---:|---:|
| The event loop writes and reads a tmpfs itself | 32 holders, tmpfs, context switches per update | 96 | 34 |
| | Busy cores at 930 updates/s, in separate profiles at load averages of 7 and 28 | 7.9 | 4.9 |
| PREPAREs and replies as datagrams | 16 holders, tmpfs, 870 updates/s, ms per update | 2.02; 1.94 | 1.83; 1.78 |
| Those datagrams are read every 16 ms | The same, against streams | 1.96 | 1.41; 1.39 |
| | Its median write latency, ms | 1.6 | 17.5 |

With all steps, 32 holders at 930 updates/s on tmpfs took 2.2 ms and 23 context switches per update, at a load average of 77. Twice that would meet the
target, but a busy machine flatters it, and the scale model was not run at that rate.

The final code ran once beside 0.4.0, with 32 holders, while other work saturated the cores and the disk. It shows no gain on disk, where a PREPARE now takes 8 KiB
instead of 4.6. The higher lookup p99 on tmpfs is unexplained; the lookups' flow control differs too.

| | ms per update: 0.4.0, now | lookup p99, ms | write p99, ms |
|---|---|---|---|
| tmpfs, 930 updates/s | 2.45, 1.79 | 301, 1,319 | 356, 459 |
| Disk, 93 updates/s | 9.6, 10.5 | 107, 62 | 114, 76 |
| Disk, 930 updates/s | 2.43, 2.38 | 528, 391 | 803, 1,638 |

- **Datagrams** are only for single-row calls. Those of a large call would reach a holder from all primaries at once, and overflow its socket.
- **The 16 ms** trade latency for CPU time and syncs, and start at 125 PREPAREs per second and server. They apply from 32 holders; the
  runs above lowered that bound. One writer that waits for each write to one row can so be held to about 125 writes/s.

## Not kept

| option | result |
|---|---|
| Log writes through Linux AIO (commit 34dd211) | Context switches on disk fell from 79 to 43 per update, but with it the scale model had a write p99 of 205 to 436 ms on an idle machine. The likely cause: the kernel finishes each sync on the CPU of the device's only interrupt. In the bare program that one CPU took 94 µs per sync, against 23 with threads, and the model needs 12,800 syncs/s. A killed process also closed its sockets after 62 to 90 ms instead of 1. |
| Share the lookups' deferrable socket, with its 4 ms | No fewer context switches. Lookups with a read budget are not deferrable, and 230 PREPAREs/s are too few for 4 ms. Polling from 250 per second gave 1.66 ms. |
| Wait for the last holders for a third of the quorum's time, since a skipped holder refuses reads | 0.717 tokens per row against 0.716, and 3 ms more latency. |
| One message per pair of servers and tick | A primary has 4 updates/s, so there is nothing to merge. The sharing must be at the holder. |
| Poll at the same instants on all servers | Not built: it helps only on one machine. |

## Large calls

Their cost is cache misses: the ledger had 21% of the samples, and the allocator 15%. The chains now lie in one array, each batch is prefetched in
passes, a PREPARE's deltas share one record and one allocation, and slots less than a block apart share a write. These were not measured separately.
`benchmarks/bulk_writes.py` on tmpfs, beside 0.4.0 at a load average of 70, in µs per row:

| | 0.4.0 put; add | now |
|---|---|---|
| `simplex7,simplex7` | 440; 321 | 222; 243 |
| `replica3` on 6 servers | 85; 65 | 46; 48 |

An earlier run of the old code on the nearly idle machine took 222 and 248, so these say only that the gain is 1.3 to 2 times under contention. Ten times
0.3.0 needs 2.1 to 2.6 times, and was not shown. Valkey takes 12 µs per row, so twice its rate is out of reach. The profile is flat: the kernel has 35%, the ledger
13% and the allocator 8%.

## Device bytes

This disk has 4 KiB physical sectors, so a PREPARE takes 8 KiB again, and ext4 without a journal adds the inode's block. That is 786 KB for 64 holders
before any fold, against the target of about 550. Only shared syncs go below it.

## Links without TLS

Servers opened TLS connections to their rows' holders in advance, although single-row PREPAREs are datagrams. They now open datagram sessions, and a
stream on first use. Layouts with w = 0 send no datagram PREPAREs, and keep their streams.
One run each of `scale_model.py --seconds 8 tenfold_updates` on tmpfs, on a 32-core VM, with 2 s of profiling:

| | idle cores | rows/s of 150,000 | lookup p99 | write p99 | failed lookups | steal time, of the busy time | samples in TLS handshakes |
|---|---:|---:|---:|---:|---:|---:|---:|
| bffcc56 | 2.0 | 69,000 | 5.1 s | 5.0 s | 3,914 | 17% | 6% |
| Sessions, and the other commits since | 1.3 | 73,000 | 5.1 s | 3.4 s | 1,780 | 4% | 9% |

Both are bound by CPU time and miss the target, and their steal times differ too much to show a gain. The handshakes' share rose, probably because late
PREPAREs, fetches and coded reads open streams during the overload. The kernel's `post_alloc_hook`, which prepares new pages, had 10% in both.

On disk, with 32 holders on a busy machine, the storage threads took 36% of the nodes' samples, and writing the log's inode 10%.

## The collapse at 2,000 updates/s

A PREPARE that shares the lookups' tick costs two datagrams, 4 KiB of encryption and hashing, a share of a log write and half a fold: about 40 µs by
calculation, or 2.6 ms for 64 holders. On another 32-core VM, where the lookups alone took 9.6 cores, f1f1fd6 did not collapse at 2,000 updates/s: new
clusters had a lookup p99 of 56 ms, and 100 ms in their first 2 s, on 23.5 cores. It collapsed at 5,000. The runs differed in two ways.

**The handshakes were the clients'.** A healthy run opened 1,300 to 1,700 connections per second. Each of 300 workers needed a TLS stream to each of 450
primaries, so most updates paid for one. The guess that the servers opened them holds only during a collapse.

**New memory is slow on these VMs.** The guest reports free pages to its host, which must fault them in again. The logs on a tmpfs take 0.8 to 1.3 GB per second
until their first checkpoints, and the heaps 0.1 to 0.6. `post_alloc_hook` had under 0.2% of the samples in a run that had no trouble, and 8 to 22% in those that collapsed,
with the same allocation rate. The leaders then starve first, since each needs 0.4 cores and gets one thread's share.

One run each on a new cluster, on tmpfs:

| build | busy cores | ms per update | lookup p99 | write p99 | connections/s | tmpfs growth, MB/s |
|---|---:|---:|---:|---:|---:|---:|
| f1f1fd6, 12 s | 23.5 | 6.9 | 56 | 91 | 1,295 | 846 |
| Single-row requests as datagrams, 6 s | 18.9 | 4.7 | 36 | 35 | 2 | 1,318 |
| Also 512-byte log batches on tmpfs, and allocations of a quarter of the log instead of all of it, 6 s | 17.8 | 4.1 | 35 | 35 | 2 | 775 |

Two further runs with datagram requests did collapse, both with slow pages: one without [pacing](write-flow-control.md#pacing) and beside other
programs, and one with a gentler pacing, which recovered after 3 s. A `checkpoint_log_bytes` of 2 MB did not prevent that.

A refused attempt settles a write only if no copy of it can arrive later. The transport's replay window guarantees that, so it is now part of `Network`'s
contract, and the simulator duplicates every datagram but these.

Fewer folds were not built. By estimate, a retention of 4 s instead of 1 would save a fifth of them at Zipf 1.1, and needs four times the new memory.

Three alternating runs of `TMPDIR=/dev/shm benchmarks/scale_model.py tenfold_updates --seconds 8` on an idle 32-core VM:

| build | busy cores | lookup p99, ms | write p99, ms |
|---|---|---|---|
| f1f1fd6 | 25.1; 19.7; 19.7 | 134; 35; 35 | 239; 37; 37 |
| be170e8 | 16.5; 16.7; 16.8 | 34; 35; 34 | 34; 34; 34 |

Only the first run, which was the old build's, had a fresh VM's memory.

On disk the target is still missed, since at 200 updates/s each PREPARE has its own wake-ups and sync. In three runs of `scale_model.py updates reference --seconds 6`, an update
without lookups took 30 to 33 ms, and the write p99 was 41 to 47 ms without lookups and 87, 97 and 233 with them. In the only run of f1f1fd6 whose host withheld little CPU time, these were 35, 131 and 255.

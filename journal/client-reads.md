# The client's read path

## Problem

A lookup is a plan from each group's leader, then one or more symbols per row from up to 225 servers. The client
must turn 64 or a million ids into that traffic at the cluster's speed, survive stalled servers and leaders well
inside a second, and never turn overload into more overload. It is also the hot path of the product.

All timings here come from one 32-core VM that other jobs shared, at load averages of 40 to 150. Rates moved by
2x between identical runs, so CPU time per row is the figure to trust, and only roughly.

## Structure

A *target* is a row to read, an *attempt* is one recovery set for it, and a *batch* is one plan request with its
attempts. Retries, hedges and cache misses are all just new batches, so there is one path from plan to row. A
symbol's tag is (batch id, index), and batch ids are never reused: a late reply finds no batch. The alternative,
a slot and a generation counter, saves one small tree lookup but wraps around within hours.

Callbacks never run inside the engine. Finishing a call detaches its buffers at once and queues its callback for
later in the same turn of the event loop, which removes every reentrancy case at no added system call.

`GroupReader` first did all of this in one class of 900 lines, and finishing a call released batches under the running method.
It is now split into admission, a batch that owns its transitions, a sender, a retrier and a pure retry policy. Calls are reached only
through `ReadSink`, and stop at the end of the turn. hedging.md replaces the delay and budget that are described below.

## Window for large lookups

Options: a fixed window, AIMD on BUSY, or a window that follows the backlog. A fixed window cannot suit both 7
and 225 servers. BUSY comes only at the scheduler's horizon, so a BUSY-driven window would hold every other
client's latency at that horizon. Plans already carry the backlog, as round offsets, so the window grows while the
mean offset is under 8 rounds. The first plan of a call bypasses the window, so small lookups never queue behind
a large one. Only this design was built. On 49 servers at 500 symbols/s (24,500 tokens/s), uniform ids, cache off:

| clients x ids per lookup | tokens/s | of the budget | BUSY replies |
|---|---|---|---|
| 1 x 4,096 | 22,300 | 91% | 0 |
| 1 x 65,536 | 23,200 | 95% | 0 |
| 8 x 4,096 | 24,100 | 98% | 0 |

### At 480 servers

500 symbols/s, so 225,000 tokens/s for the default code and 240,000 for `replica3`. 200,000 rows of 512 B, closed loops of 2 s with
one lookup per worker, and 200 uniform updates/s, whose folds may take 6% of the code's tokens. The cache has 5.3 MiB and a 1 s
warm-up. Cells are thousands of rows/s, then the share of all tokens: the range of three runs for the code and two for `replica3`,
on a busy machine. The first run of each preceded the change below.

| workers x ids, Zipf | code | code, cache | `replica3` | `replica3`, cache |
|---|---|---|---|---|
| 32 x 4,096, 0 | 199-214, 91-98% | 207-223, 92-99% | 233-240, 96-99% | 245-246, 98% |
| 32 x 4,096, 1.1 | 512-539, 92-98% | 952-1,072, 86-98% | 588-612, 96-100% | 1,169-1,232, 95-100% |
| 4 x 65,536, 0 | 206-225, 81-88% | 230-241, 89-94% | 249-254, 89-90% | 250-259, 88-91% |
| 4 x 65,536, 1.1 | 834-893, 82-89% | 1,153-1,203, 83-87% | 946-952, 86% | 1,160-1,382, 76-90% |

Removing repeats makes a large lookup nearly uniform, so `replica3` wins here by its 30 more servers. Without updates, 32 x 4,096
used 99% of the code's tokens in six runs, and 8 x 65,536 used 94 to 96%.

**One worker is bound by its I/O thread.** A plan has 256 rows, about one per server. Datagram reads sent a packet for each, where
the stream merges the plans of one turn; `sendmsg` took 77% of the client's time. Parallel plans of one lookup now use the stream.
Thousands of rows/s for one worker and the code, one run each:

| ids, Zipf | datagrams | stream | stream, target backlog 16 |
|---|---|---|---|
| 4,096, 0 | 47 | 114 | 112 |
| 4,096, 1.1 | 129 | 180 | 176 |
| 65,536, 0 | 100 | 190 | 216 |
| 65,536, 1.1 | 338 | 577 | 610 |

With 32 workers, alternating runs showed no difference between datagrams and the stream. The larger target was not kept, because
every small lookup would wait behind that backlog.

## Hedges

A hedge could replace the late attempt or race it. Replacing needs no second buffer, but under overload it throws
away work that is about to finish, and a hedge that gets BUSY leaves the row with nothing. So they race: the first
attempt decodes in the caller's buffer, the hedge in scratch memory, and the winner delivers.

Three rules keep hedges from amplifying a general delay, and each has a scripted test:

- A budget earns one hedge per ten reads, plus 20 per second. With 1,000 reads all stalled, the client hedges none
  in the first 250 ms and at most 100 in the next second.
- If more than f servers and more than half of a batch's servers are late, it waits for the eviction timeout.
- A timer that itself fires late means that the client was paused, so it hedges nothing on that firing.

A test found that the interval between checks, which grows with the delay, could postpone a withheld hedge to
400 ms. It is now capped at 50 ms, or half the hedge delay if that is longer.

Exclusions are of two kinds. *Suspects* (late or disconnected servers) apply to all plans for 500 ms. A server
that lacks one symbol is excluded only for the rows that it failed. The union over a batch would be simpler, but
on 7 servers a few damaged symbols on different servers would make every row undecodable, including the rows that
repair needs. An undecodable row drops the suspects first and its own exclusions second.

## Finding the leader

Re-sending plans to another coordinator on a timeout would double the load on a leader that is merely slow.
Instead a silent leader keeps its requests while all coordinators get a ViewRequest, at most one unanswered each.
The requests move only when another one answers as leader, at most 100 ms after it has taken over.

On 15 real servers with a budget of 2,000 symbols/s, at 3,000 rows/s and 100 updates/s (one run each, no failed
call, no wrong or stale row):

| fault | slowest lookup | slowest write |
|---|---|---|
| leader paused | 528 ms | 509 ms |
| leader killed | 529 ms | 459 ms |
| one server paused | 27 ms, with 20 hedges | 294 ms |

## CPU per row

On 4,096-id lookups, `perf` showed the reply handler costing as much as the kernel's copy of the 4 KiB row. Nearly
90% of its samples sat on three dependent loads: read, attempt, target. Replies arrive server by server, so they
walk those arrays with a large stride, and the rows passing through evict them. The fix links each server's reads
and prefetches one level per reply, plus the first 512 bytes of the next output row.

The first version gained nothing. The wrong guess was that the loads were waiting behind store misses. In fact
`objdump` showed no prefetch instruction: GCC treats a function that only prefetches as having no effect and
deletes the call. With `always_inline`, user-space time per row, relative to the benchmark's own row check in the
same profile, fell from 2.49, 2.56 and 2.76 to 1.78 and 2.03 (a third profile lost its `memmove` symbol and is not
comparable). Prefetching the whole output row measured the same as 512 bytes.

15 servers (`simplex15`, no budget, cache off), 2 clients, 4 KiB rows, three alternating runs, in CPU
microseconds per row. The client's figure includes the benchmark's check of every row.

| ids per lookup | system | client | servers |
|---|---|---|---|
| 4,096 | batchstore | 2.1, 2.2, 2.5 | 5.3, 5.5, 5.6 |
| 4,096 | Redis, 15 nodes, MGET | 1.5, 1.5, 1.2 | 6.1, 6.6, 5.2 |
| 4,096 | bare sockets, a message per row | 10.9, 7.3, 5.2 | 15.1, 10.1, 7.4 |
| 64 | batchstore | 7.1, 6.6, 6.5 | 14.8, 12.8, 14.1 |
| 64 | Redis, 15 nodes, MGET | 4.5, 6.6, 6.0 | 14.1, 16.9, 16.0 |
| 64 | bare sockets, a message per row | 9.8, 9.5, 14.4 | 13.2, 12.8, 19.2 |

So the system beats unmerged sockets but only equals Redis; the target of 2x is missed. Even a client that cost
nothing would reach 1.4x, so the rest must come from the servers. What remains in the client is the kernel's copy,
one copy into the caller's buffer, and the hash. Receiving straight into the caller's buffer would save the second
copy, about a quarter of the client's user time, but the transport would have to parse frames before it reads
them.

## Import

The encoder picks, like Prim's algorithm, the symbol that is cheapest given those already computed: 209 XORs for
the 209 parity symbols of the default code, on all 225 patterns. Encoder threads were planned and not built. One
thread imported 100,000 rows of 4 KiB into 15 servers at 535 MB/s of symbols, sync included, while
`dd conv=fdatasync` wrote 319 MB/s on the same disk just afterwards. At 2.7 CPU-seconds for 1.5 GB, 80% of them in
the kernel, threads would have to share the sending, not the encoding. The import runs on the caller's thread with
a core of its own, which also keeps a slow `RowSource` away from lookups.

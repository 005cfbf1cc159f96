# Callbacks run on a thread of their own

## Problem

`on_complete` ran on the I/O thread. An `exit` inside it took that thread away from the queued writes, and a blocked callback stopped its client.
Successive fixes added a `thread_local` exit hook, a nested event loop, a wait graph for cancellations, and suspensions of the main thread.
Five known issues remained, and two of them were caused by those fixes (`bug-exit-in-callback-*.md`, `bug-client-hangs-in-dlopen.md`).

**Invariant: the I/O thread runs no application code, and no call or wait depends on a callback.** A callback is then an ordinary thread of the
application, and `exit` inside it is like `exit` on any other.

## Options

Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| Where do callbacks run? | One thread per client, started by its first callback. | One per process: a blocked callback would delay other clients. An executor: more API, and it still needs a default. |
| Does `wait` wait for the call's callback? | No. | It would keep callbacks with captured locals safe, but a static destructor that joins a waiting thread would still hang an exit inside a callback. |
| Does the last handle's destructor? | Yes, outside a callback. It is the one exception to the invariant. | Without the join, an object that owns a client and captures `this` would be used after its destruction. The join can hang only on a blocked callback, as the join of the I/O thread did. |
| What keeps a write from sending a buffer that `exit` has destroyed? | A copy, in asynchronous writes. Blocking ones copy once the process has a callback thread. | Cancelling in an `atexit` handler: `thread_local` objects, and statics that are newer than the handler, are destroyed before it. |
| A write that another thread queues after the final drain? | `enqueue_writes` drains it before it returns. | Suspending that thread was one of the hangs. |
| The load generator and Python? | `InternalCallback` declares a callback that runs on the I/O thread. Its writes are not copied. | The second thread would add a context switch to each measured call. |

The drain has two steps, as before: an `atexit` handler waits, and a destructor function reports the errors that no static destructor has received.

## What the narrower contract costs

- A program that relied on the callback having run when `wait` returns now has a data race, which the library cannot detect.
- During an exit inside a callback, the main thread keeps running. If it returns from `main`, only the destructor of that client's last handle stops it.
  With a static handle, or one that the callback owned, 13 of 200 such runs crashed inside glibc 2.36's `exit`, and 3 had the status of `main`. No queued write was lost.
- A lookup can write to an output buffer that the exit has destroyed. The caller has to cancel it first.

## Measurements

One client on one core, and `replica3` on three servers that share a second core, with rows of 4 KiB and no cache. Built with `-O1`, on a machine with other load.
Eight runs of each version, alternating. Each cell has the median and the range of the runs' medians.

| call | before | after |
|---|---|---|
| `bench --batch 1 --in-flight 1` | 179 µs (164 to 183) | 174 µs (162 to 196) |
| Python, `get` of one row | 196 µs (169 to 248) | 189 µs (169 to 208) |
| Python, `await prefetch` | 195 µs (183 to 201) | 201 µs (173 to 249) |
| C++, `get` | 172 µs (143 to 187) | 166 µs (156 to 231) |
| C++, `get_async` until its callback has set a promise | 164 µs (156 to 191) | 168 µs (145 to 236) |
| C++, `put_async` of 16 MiB, with the copy | 458 ms (431 to 487) | 468 ms (420 to 487) |

No difference exceeds the noise. An earlier single pair of runs had 170 and 209 µs for `bench`.
The copy needs as much memory again as the write, until the write completes. Its share of the time will be larger on a faster cluster.

## A late client in catalog calls

Only lookups checked whether the I/O thread had been late. A client at nice 19, beside four busy processes on its core and with a timeout of 0.1 s,
got "no leader that answers" from 8 of 8 calls of `open_table`. `ClientThread` now applies the same check to the calls that are not on rows, and all 8 name the
client. The check is not in `CatalogCall`, which cannot see how long the call waited for the thread.

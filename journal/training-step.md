# The client's part of a training step

## Problem

A click model's step (batch 2,048; 26 tables of 2^36 rows with hashed ids and 8 to 64 elements; 16,200 distinct rows; Adagrad; 2,048 frozen rows of 4 KiB)
took twice as long as on Valkey with three synced copies. The target is half of Valkey's step.

All figures are from 4 cores of a machine that others were loading, shared by the trainer and 3 `replica3` servers on tmpfs, at -O2, with one OpenMP thread
unless stated. Compilers took up to a third of those cores, so CPU times are more reliable than elapsed ones.

## Where the time goes

In ms per step. "After" also has the servers' first batching and staged folds, which are not part of this entry.

| | before | after | Valkey | local tables |
|---|---:|---:|---:|---:|
| Elapsed | 406 to 610 | 318 to 371 | 202 to 213 | 47 to 51 |
| Of that, the lookup of the trained rows | 52 to 64 | 29 to 37 | 33 to 37 | 4 |
| Of that, the update | 283 to 491 | 240 to 262 | 123 to 141 | 15 to 16 |
| CPU: the trainer's Python thread | 49 | 48 | 81 | 48 |
| CPU: the client's I/O thread | 55 | 27 | | |
| CPU: servers | 1,130 to 1,190 | 680 to 770 | 152 to 164 | |
| CPU: coordinators | 43 | 52 | | |
| Elapsed, with the native write call removed | 72, 90 | 59, 62, 66 | | |

The last row is the limit that the client sets. The rest of the model takes about 28 ms of it, as with local tables. **The target is missed:** it leaves about 40 ms for the update,
so about 10 µs of CPU time per row for the servers, which take 45. Their profile is led by cache misses in the bucket summaries of sparse tables. With consecutive ids they take 34.

## Each change by itself

| change | before | after |
|---|---|---|
| Batches instead of a map entry, timer and window charge per row. Client CPU µs per row of an add of 100,000 x 256 B | 1.81, 1.44, 1.12 | 0.71, 0.71, 0.78 |
| The same, per single-row add | 153, 175, 145 | 140, 112, 144 |
| No cache for rows that are trained. I/O thread's ms per step, without writes | 23, 24 | 10, 10 |
| NumPy's `unique` instead of torch's, ms per step | 2.4 | 1.4 |
| Native sums of bags, and gradients through DLPack. Python thread's ms for the tables' forward pass, backward pass and step | 21.7, 14.5 | 16.0, 13.4 |
| The same with 4 OpenMP threads: elapsed ms of the lookup; of the backward pass | 411; 376 | 65; 121 |
| Row arithmetic on the stack, at the CPU's vector width. ns per row of 64 float32: add, SGD, Adagrad, row-wise Adagrad | 13, 82, 137, 153 | 7, 38, 77, 78 |
| The same for 512 elements | 88, 333, 809, 847 | 26, 116, 417, 287 |

A step already was one native call for all tables, and after a few steps the window holds all of it. A request still covers one table: a step sends about 80 of 200 rows each, and one request for all tables was not tried.

## Batches

A batch is a call's rows with one primary and consecutive request ids. It has the state that each row had. A written row is only marked, so replies in any order split nothing.
Another result splits its run of rows off, and a change of the in-sync set splits batches by their new primaries. The rules for doubt and retries thus stayed as they were.

## The cache

The cache cost 0.8 µs per row on the critical path, for entries that the step then invalidates. A lookup now declares per table whether it uses the cache. The cost, which was not measured:
ranks of one host no longer share their reads of a popular trained row, and neither do the passes of an accumulated gradient.

## OpenMP

With torch's default of one thread per core, 84% of the trainer's samples were libgomp's spinning. Each parallel region waited about 7 ms for a thread that another process had preempted, and
`embedding_bag` starts one per table however small it is.

| option for the bags | ms per step, forward and backward | verdict |
|---|---:|---|
| `embedding_bag(sparse=True)` and `to_dense` | 7.6 | Remains for other modes, dtypes, weights and padding. |
| The dense backward pass; `index_add_`; `embedding_dense_backward` | 9.9; 8.4; 8.0 | No gain. |
| A native sum per table | not timed alone | The lookup still took 272 ms with 4 threads, because `new_zeros` and `cat` are parallel too. |
| One native sum into the collection's output | see above | Chosen. Its gradient is the same function with the indices exchanged, which gives second derivatives too. |

## Wrong guesses

- The optimizers' arithmetic took 0.14 of the servers' 70 µs per row, so its gain does not show in a step.
- Moving its arrays to the stack first made wide rows slower: a byte store could alias the array's own size, so the loops no longer vectorized. Spans fixed that.
- Software prefetching of the strided gradient changed nothing (5.3 against 5.4 ms), and was removed.
- Clang refuses `flatten` beside `target_clones`, so only GCC builds get the wider vectors.

The CUDA path has still not run on a GPU.

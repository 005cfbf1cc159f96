# Tables as PyTorch weights

## Problem

In 0.3.0 a module kept the rows' gradient in a private attribute. Everything in PyTorch that walks `parameters()` missed it, so
ordinary code stored wrong rows: NaN after `model.zero_grad()`, -6553.6 instead of -0.1 under `GradScaler`, sums instead of means
under `DistributedDataParallel`. The goal is one rule: the same result as `nn.Embedding(sparse=True)`, or an error before any write.

## What the parameter is

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| No parameter; override `zero_grad`, `requires_grad_` and so on | A parent module calls none of its children's overrides. Clipping cannot be reached. |
| A dense parameter that holds the rows of this step | Clipping and scaling work. But `weight[ids]`, a tied output layer, an L2 term and a manual `p -= lr * p.grad` run and are wrong. |
| A full-shape tensor with stride 0, guarded by `__torch_function__` | C++ callers bypass the guard; the broadcast of `DistributedDataParallel` would allocate the whole table. |
| A wrapper subclass without storage, with a sparse gradient | Chosen. Every operator reaches `__torch_dispatch__`, which raises by default, so a use that nobody thought of is an error. |

torch cannot clip sparse gradients, so `weight.grad` is a subclass that runs norms, scalar products and clamps on the values.

## Decisions

- **A step no longer clears the gradient, and using one twice raises.** Clearing differs from torch. Accumulating as torch does
  would silently change 0.3.0 programs that never call `zero_grad`. Only the error is never wrong.
- **`torch.optim.Adam(model.parameters())` beside `SparseSGD`** was the documented example, and now holds the weight. Removing the
  weight from its groups would break `load_state_dict`, so a global step hook hides the gradient instead. Two consequences needed
  code: `GradScaler` visits the gradient once per optimizer, and that optimizer's `zero_grad` may precede the table's step.
- **State dicts hold rows up to 2 GiB.** Raising above that would fail a long run at its first checkpoint, so the entry is a
  reference, and loading it raises. A frozen module never writes, or an evaluation job could roll back a live table.
- **`DistributedDataParallel`** can reduce sparse gradients only for subclasses of `nn.Embedding` and `nn.EmbeddingBag`. A module
  registration hook adds the weights to its ignore list, and two `all_gather` calls serve all tables. Each rank cannot simply
  send gradient / ranks: Adagrad is not linear, and clipping and overflow checks must agree on all ranks.
- **Optimizer state is a hidden table with the parent's placement.** Wider rows would make every lookup carry the state, and would
  not work on existing tables. Client-side state needs a compare-and-set per row, which fails on exactly the hot rows.
- **Queued writes order later calls by row**, with one hash set per queued write. One map from row to its last writer would be
  cheaper, but forgets the earlier writer when a later one times out.
- **CI installs PyTorch from PyPI**: 5.7 GB and 2 minutes beside the builds. conda-forge's CPU build is smaller, but would need a
  second package manager on every machine.

## Speed: the targets are missed

The targets for the DLRM step were 1.5x the local time on replica3, 2.5x on the code, and half of Valkey's time. With 49 servers
and the trainer on 8 cores (0d9c710, medians of 3): local 40 ms, Valkey 108, replica3 151 (3.8x), simplex7,simplex7 370 (9.2x).

On replica3, a step makes 3,367 rows x 2 (row and state) x 3 holders = 20,000 deltas to log, retain and fold. In a -O1 build on a
loaded machine the servers spent 600 ms of CPU time, 13,000 write calls and 24 MB of disk writes per step, which is 75 ms on 8
cores. The profile is flat: no function of the server exceeds 3%. The budget for 1.5x is 20 ms, so the cost per delta must fall
about fourfold, or the servers need cores of their own.

Prefetching with asynchronous steps was expected to hide the servers' time. It costs 25% instead (189 ms; 434 on the code). Probably
this is because no core is idle, and the rows that consecutive batches share are read twice. So the example needs `--pipeline` to use it.
It has not been measured with remote servers.

The first Valkey backend took 944 ms per step: after one `WAITAOF`, it waited for the replicas' report of each second. It now polls.

## Agreement of the losses

Largest difference of the full-size DLRM's losses, with one thread:

| Pair | 50 steps | 100 | 150 | 200 |
|---|---|---|---|---|
| batchstore and torch's sparse Adagrad | 3e-7 | 9e-6 | 1.5e-4 | 8e-4 |
| torch's sparse and dense Adagrad | 2e-7 | 5e-6 | 5e-4 | 1.3e-3 |
| batchstore, synchronous and pipelined | 0 | 0 | 0 | 0 |

So 1e-4 over 200 steps is below this model's rounding noise. The small DLRM of the tests meets it. As a control, untrained tables
differ by 0.17 over 200 steps, but by only 9e-5 over 20, so the example's short resume test compares the rows too.

## What failed

| Attempt | Result |
|---|---|
| Compiled graphs support no sparse gradient, so a proxy tensor stands for the weight. It first had 0 rows. | `aot_eager` was right, but Inductor removed the operator with the empty result, and the table got no gradient. The proxy has 1 row. |
| A backward operator without a call number | For `e(ids) + e(ids)` the compiler merged the two equal calls: gradient sum 0.8417 instead of 1.6834. |
| `start_lookups` as a method of the native client | Dynamo called the bound method without its instance, so `table.get` failed inside a compiled function. It is a module function. |
| Averaging once per forward pass | By reading: an `autograd.grad` before `backward` would use up that one time. It is once per autograd task. |
| `creation_id` as a field of `TableInfo` | Broke structured bindings of that struct. It is a method of `Table`. |

## The DLRM step in release 0.4.0

A step of the DLRM example has 512 samples and about 3,400 distinct rows of 512 bytes in 26 tables, with Adagrad. These figures are from release 0.4.0. The trainer
and all 49 servers share 8 cores of an AMD EPYC VM, so the servers' CPU time adds to the step.

| Tables | ms per step: median (range) of 3 runs | With prefetch and `asynchronous` |
|---|---|---|
| Local, holding only the rows used | 40 (40 to 45) | |
| Valkey: one primary, 2 replicas, every write synced on all three, Adagrad in the one trainer | 108 (105 to 109) | |
| `replica3` | 151 (145 to 160) | 189 (187 to 190) |
| `simplex7,simplex7` | 370 (339 to 376) | 434 (368 to 463) |

    PYTHONPATH=examples taskset -c 0-7 python benchmarks/dlrm_step.py --steps 35 --valkey-server valkey-server

The losses differ from those of local tables by at most 1e-5 over 100 steps, and 8e-4 over 200, as training amplifies rounding.
torch's own sparse and dense Adagrad differ by 1.3e-3 over 200 steps.

## The DLRM step at fc7857b

The same command on an idle VM, built without LTO. The targets are still missed.

| Tables | ms per step: median (range) of 3 runs | With prefetch and `asynchronous` |
|---|---|---|
| Local | 50 (48 to 52) | |
| Valkey | 120 (111 to 127) | |
| `replica3` | 163 (155 to 173) | 197 (186 to 245) |
| `simplex7,simplex7` | 337 (332 to 398) | 397 (389 to 449) |

In a profile of bffcc56 with `replica3` and one torch thread, on a busy machine, the servers had 71% of the samples, the trainer 21% and the client's I/O thread 4%.
Per step, all processes made 11,100 write calls, 6,800 read calls and 26 MB of disk writes. Half of the servers' time was in the kernel, and the
optimizer's arithmetic was not among the 50 largest functions. 1.5x leaves 25 ms on 8 cores, or 10 µs of CPU time for each of the 20,000 deltas, lookups included.

## Why the losses differ from torch's

One Adagrad step on random gradients shows three differences in rounding, with torch 2.14:

| Operation | torch | batchstore | Elements that differ |
|---|---|---|---|
| Sum of a repeated id's gradients | `coalesce` | `to_dense` | 3% |
| w - lr d | Fused multiply-add | Two roundings | 28% |
| Square root of uniform values | Not correctly rounded | Correctly rounded | 20% |

Over 200 steps of the full model, the losses differ from torch's by 0.0013, and by 0 from local tables that round like batchstore.

## Leads that are too small

From a profile of the servers with `replica3`, on a busy machine, where they took 800 to 900 ms of CPU time per step and wrote 50 MB.

| Lead | Result |
|---|---|
| One request per primary instead of one per table and primary | Not built. The frames of one turn already share a system call, and the request's handling is not among the 50 largest functions. |
| Load the optimizer state beside its row | Not built. Without a read budget both loads run in the same turn of the event loop. |
| `TableDirectory`'s B-tree, and the search for a bucket's summary | 1.3% and 1.1% of the samples. Both were replaced, for a gain below the noise. |
| Fewer syncs | Not built. Syncs and their direct writes have under 9%. |
| `OMP_WAIT_POLICY=PASSIVE` | torch's spinning threads had 47% of all samples of the benchmark. The setting cut the trainer's CPU time per step from 1,870 to 480 ms, but not the step: 390 and 401 ms, one run each. |

Wake-ups have 18%, sending 16% and the allocator 8%. A step of 75 ms on 8 shared cores leaves the servers about 200 ms, so no sum of these leads reaches it.
One run of 25 steps afterwards, on a slower day, gave 71 ms locally, 198 with `replica3` (2.8x) and 514 with the code (7.3x).

## The step with huge pages and fold sweeps

Three runs of 30 steps on 8 cores of an idle VM, with LTO and the [cheaper bulk writes](bulk-writes.md#huge-pages-sweeps-and-flat-write-batches). All three targets are missed.

| Tables | ms per step | With prefetch and `asynchronous` |
|---|---|---|
| Local | 47; 54; 53 | |
| Valkey | 113; 116; 126 | |
| `replica3` | 160; 155; 161 | 196; 200; 194 |
| `simplex7,simplex7` | 298; 298; 306 | 351; 272; 296 |

One run on a slower VM, by phase, in ms:

| Tables | Wait for rows | Rest of the forward pass | Backward pass | Tables' step | Dense step |
|---|---:|---:|---:|---:|---:|
| Local | | 16 | 26 | 13 | 0.6 |
| `replica3` | 36 | 37 | 48 | 46 | 13 |

The dense step is the same code in both, so the servers' background work probably delays torch's parallel regions. With `OMP_WAIT_POLICY=PASSIVE` it took 3 ms,
but the whole step 235. Without torch, the lookup of 26 tables takes 28 ms and their update 33, and the client's process uses 31 ms of CPU time.
So the lookup alone takes the 26 ms that 1.5x leaves.

The losses were compared again, with one thread:

| Largest difference | 50 steps | 100 | 150 | 200 |
|---|---|---|---|---|
| batchstore and torch | 7e-7 | 3e-6 | 7e-4 | 1.3e-3 |
| torch, and torch with each initial element larger by one unit in the last place | 3e-7 | 6e-6 | 2e-4 | 6.5e-4 |
| batchstore, and local tables with Adagrad in NumPy | 0 | 0 | 0 | 0 |

# The Python binding

The problem: give Python the C++ client's speed with no copy of the rows, and keep it correct under Ctrl-C, fork,
dropped futures and interpreter exit. Options without numbers were rejected by reasoning, not by measurement.

## Where the conversions live

| Option | Verdict |
|---|---|
| `nanobind::ndarray` arguments | Implicit conversion would truncate float ids and fill a copy of `out`; without it, the errors name no cause. |
| Python checks, then the plain buffer protocol | Chosen. One code path for NumPy and torch, and no torch headers. A request without `PyBUF_FORMAT` also works for bfloat16. |

The price is about 4 µs per call. A cached lookup of 64 ids costs the calling thread a median of 8.5 µs of CPU time
through the native class alone, 12.8 µs through `get` and 12.7 µs with `out=`. Validating `out` takes 0.9 µs,
allocating an output 0.4 µs, finding the native table 0.4 µs and checking int64 ids 0.2 µs. An uncached lookup of 64
ids takes about 550 µs, so moving these checks to C++ would gain under 1%.

`Tensor.numpy()` shares the memory and also marks the storage as not resizable. That prevents `out.resize_()` from
freeing memory that the I/O thread is filling, which holding a reference to the tensor would not. `prefetch` copies
the ids, 8 bytes per row, because the client reads them after validation and callers reuse id buffers.

NumPy converts `[2, True]` to int64, and `astype` wraps uint64 and overflows float16 to infinity. Each has an explicit
check. 16-bit integers are refused for bfloat16 tables, as they could be values or bit patterns.

## Waiting

The I/O thread never takes the GIL. Releasing the buffers in a completion callback would need it, and would deadlock
with a client destructor that joins the thread. Instead the operation object owns the buffers, and its destructor
cancels first. An interrupted blocking call cancels explicitly, because the traceback keeps the operation alive.

Reads and writes wait in slices of 50 ms and check for signals in between. Catalog calls, imports and exports have no
asynchronous form, so each runs on a detached thread that owns its arguments.

During finalization, Python before 3.14 ends a daemon thread that asks for the GIL with `pthread_exit`. That unwinds
through `noexcept` frames, such as the destructor of `gil_scoped_release`, and aborts. `run_without_gil` catches the
unwinding and blocks the thread until the process exits.

## Fork and pickle

`Client` and `Table` hold only plain data. The native handles are in a weak dictionary that an at-fork hook clears,
so default pickling works, a child connects on first use, and there is no lock for a fork to leave held. A table is
reopened by name, and refused if its options differ. A table that was dropped and created again with the same options
is not detected: the public C++ API exposes no table id.

## Training

Applying the update inside `backward` needs no optimizer, but rules out gradient accumulation and raises network
errors from autograd. `SparseSGD.step` is explicit instead. Gradients are summed per id after each backward pass, in
float32 for 16-bit tables. The example's loss falls from 0.240882 to 0.000075, with batchstore and with a local table.

## PyTorch for the tests

| Option | Verdict |
|---|---|
| PyPI's torch | Depends on gigabytes of CUDA wheels. |
| conda-forge's pytorch-cpu | Current, but needs a second package manager. Run once by hand: the tests pass on 2.10. |
| Debian's python3-torch 1.13 | Chosen: 147 MB of archives. It is built against NumPy 1, so it has its own environment, which also covers the oldest supported NumPy and bfloat16 without ml_dtypes. |

## Build time

The wheel contains the whole executable. The first build hit nothing in ccache and took 18 CPU minutes, because
ccache hashes the working directory under `-g` and the compiler's name, and the paths were absolute. With the release
preset's flags, the same directory depth, `CXX=c++`, `CCACHE_BASEDIR` and `CCACHE_NOHASHDIR`, 192 of 209 compilations
hit, and the build takes 53 CPU seconds. The test that installs from a git URL uses the same settings.

## Measuring on a loaded machine

Five rounds of 0.7 s at a load average of 100 on 32 cores gave medians from 74% to 104% of C++, and `out=` appeared
slower than allocating, which the CPU times above contradict. Sixty rounds of 0.15 s, compared round by round, gave
91% to 96% at a load average of up to 350; single rounds ranged from 37% to 176%. Forty more rounds gave 93% to
103%. With all rows cached, three rounds gave medians from 52% to 120%, which supports no conclusion.

## Lookup rates before release 0.5.0, beside redis-py

`benchmarks/python_client.py` looks up uniform random ids of 4 KiB rows from one thread, one batch at a time, with
the cache off, on 7 loopback servers (simplex7 with no read budget, or Redis 7.0 in cluster mode with redis-py 8.2
and hiredis). The figures are medians of three passes with `--rounds 10`, on an idle 32-core AMD EPYC VM. A pass gives
the median of 10 alternating runs of 0.15 s, which vary by a factor of up to 2. Percentages are medians of the per-round
ratios to C++.

| Rows/s | 64 ids | 4,096 ids |
|---|---|---|
| C++ client, reused buffer | 138,000 | 757,000 |
| `table.get(ids)` | 130,000 (94%) | 708,000 (91%) |
| `table.get(ids, out=out)` | 125,000 (90%) | 749,000 (95%) |
| redis-py, `mget_nonatomic` | 47,900 (35%) | 67,500 (9%) |
| redis-py, pipelined GET | 43,400 (31%) | 53,000 (7%) |

The Python layer costs about 4 µs per call. Pass ids as an int64 array to avoid their conversion.

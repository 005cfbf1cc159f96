# One weight and one gradient per table

## Problem

The design of [pytorch-training.md](pytorch-training.md) kept flags beside torch's gradient (unscaled, applied, averaged, skipped),
and kept them in step through global hooks. An independent check found 14 ordinary programs that stored wrong rows or raised. For
example, a fused dense optimizer under `GradScaler` stored -6553.6 instead of -0.1, and importing the package broke compiled autograd.
State dict entries were copies, so every library that loads in place restored nothing.

## A torch optimizer that is given the weight

`Adam(model.parameters())` is documented, but Adam refuses sparse gradients. Only the last option was built.

| Option | Verdict |
|---|---|
| Hide the gradient in a global step hook (0.4.0) | `GradScaler` visits the weight once per optimizer, before any hook. The hidden gradient escapes `zero_grad`. |
| Present a dense gradient, and absorb the optimizer's operators | A manual `p.data.add_(p.grad)` would be absorbed too. It is still unscaled twice. |
| Replace the weight in the group by a frozen alias | `get_state_dict` and TorchRec look parameters up by identity. |
| Remove the weight from the group when it is added | Chosen. One invariant covers fused optimizers, scaling and closures. A hook on that optimizer loads state dicts that have the weight. |

torch does not tell a parameter who adopts it. `find_method_call` therefore looks for `add_param_group` on the call stack when
`is_leaf` is read, and for `DistributedDataParallel.__init__` when `named_modules` runs. This relies on torch's internals in two places,
but touches only the adopting object, and if a release changes them, the adopter reaches the elements and raises.

Two flags remain, only for a weight that a torch optimizer was given. Programs call that optimizer's `zero_grad` alone, and also
before the table's step (`for o in optimizers: o.step(); o.zero_grad()`). No stateless rule serves both, so the call is deferred.

## One weight per table and client

Per process was the first plan. But a frozen teacher would have frozen or converted the trainer's weight, trainer threads would have
shared a gradient, and closing one client would have broken the modules of another. So only trainable modules of one client share.
One step on two weights of a table raises.

## Ranks

Lightning runs the backward pass inside the forward call, so averaging is now triggered by accumulated gradients, not by outputs.
A step compares checksums of the ranks' gradients in the collective that was its barrier, so no flag says "averaged".

Without `DistributedDataParallel`, a rank may hold the whole gradient (after `all_reduce`) or its own (FSDP, independent trainers).
Tracking tensors through collectives cannot be complete. Making every step collective would hang independent trainers. So a step
raises if the process started a collective since the lookup, unless `process_group` says what is meant.

## Views

Entries are now storage-less strided views that read and write the table. A real tensor with write-through was rejected: it goes stale,
and `Accelerator.prepare` would still write old state back. Loading a view into itself does nothing. The 2 GiB limit and its warning
are gone, because `state_dict()` costs nothing, and saving either writes the rows or raises.

## Adam's step count

With moments shared and counts private, four trainers moved a row by 2.39 instead of 4.0.

| Option | Verdict |
|---|---|
| Count each row's updates | One trainer would differ from `torch.optim.SparseAdam`, which counts steps. |
| One counter per table | Needs a fetch-and-add, and a round trip before each step. |
| t = max(t + 1, the trainer's count), per row | Chosen: equal to torch with one trainer, and 4.0 with four. |

The wider state is a new `OptimizerKind`, so the catalog and backup formats are unchanged, and old states keep working without t.

## CPU time of the Python side

The trainer thread's CPU time for the DLRM example's 26 tables alone (forward, backward and Adagrad step), in ms: medians of 35 steps,
three alternating runs on a busy machine.

| Tables | Runs |
|---|---|
| Local, sparse | 10.5, 17.3, 13.0 |
| 0.4.0 | 15.9, 19.5, 20.0 |
| Now | 14.8, 16.2, 18.5 |

The changes were measured only together: bags take torch's sparse backward pass, which does not sort; a gradient with ascending ids is not
coalesced again; and the step checks NumPy arrays. The profile is otherwise flat, and led by `cat`, `embedding_bag` and `unique`. So Python
accounts for about 5 ms of the 111 ms by which a step on replica3 exceeded the local one, and batching `unique` across tables was not built.

## The wheel beside other libraries

Renaming only the symbols of Protocol Buffers was not enough: TensorFlow 2.20 also exports BoringSSL, and every TLS handshake failed.
The wheel now prefixes all symbols of its bundled libraries. Debian's `libprotobuf.a` has thread-local relocations that a shared object cannot use.
One function, `condition_variable::wait`, needed GLIBCXX_3.4.30, also in Debian's spdlog, so the binaries are bound to its older version.

## What the tests found

| Finding | Cause |
|---|---|
| 4 of the first 150 random programs raised in `zero_grad(set_to_none=False)` | The step had passed the gradient's values to NumPy, after which torch cannot resize them. |
| `async_save` raised | It deep-copies the attributes of each tensor. |
| A gradient that the program had assigned and then scaled was applied unscaled | Reading `.grad` had replaced it by a coalesced copy. It is now converted in place. |
| Accelerate refused `set_to_none` | It inspects the signature of `zero_grad`. |
| After a restore, the step could not tell a new state from the dropped one | States have no creation id. It reads from the old handle instead. |

A later trial of 160 hand-written idioms on PyTorch 2.14 found four silent differences:

| Finding | Fix |
|---|---|
| With `maximize`, Adam's first moment had the opposite sign, so a checkpoint trained differently in torch | Negate the gradient, not the learning rate |
| A `_foreach` operator on two column ranges of a view kept only the last | Raises |
| A loop over the modules that have `reset_parameters` skipped the table | The method exists, and raises |
| torch ignores a group's `initial_accumulator_value` | Raises |

Two differences were left, because a local sparse weight is the one that misbehaves: it ignores `grad.data.mul_`, and its gradient changes with a reused id buffer.

Of 26 programs on two ranks, one stored wrong rows: a communication hook that sums, which never sees the table. Hooks other than torch's averaging
ones now raise. One failed needlessly, because `checkpoint_wrapper` renames parameters. A rank that loads a state dict while another still evaluates changes that
rank's outputs. Only a collective load could prevent that, and it would hang programs that load on rank 0 alone.

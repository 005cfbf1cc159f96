# No tensor aliases a table

## Problem

State dict entries were [storage-less views](pytorch-one-gradient.md#views) that read and wrote the table. PyTorch 2.16's `async_save` stopped calling the overridden
`data_ptr()`, saved uninitialized memory, and a load then overwrote the table: row 0 was [1e-14, 5e-41] instead of [1, 2]. Any release could do that again.
To order the views' writes between ranks, the layer parsed Gloo's flight recorder, and it searched the call stack in eight places.

## Entries

| Option | Verdict |
|---|---|
| Always a snapshot's name, as a non-tensor | safetensors and transformers cannot store it. `torch.distributed.checkpoint` replaces the dict's value, which nobody sees. |
| Plain copies, unmonitored (0.4.0) | In-place loaders restore nothing. |
| A subclass with real storage that writes through | Still depends on how each release treats subclasses, and writes outside a step or load. |
| Plain copies with a version counter and checksums | Chosen. |

Neither check suffices alone. The counter misses `.data` and NumPy. Checksums miss a loader that writes the saved values into the old copy from which they were saved.
The monitor must not keep the memory alive: a NumPy array owns it, whose finalizer takes the last checksum, and an empty tensor shares the version counter.
A changed copy that equals the table is no error, which covers frozen tables and broadcasts without special rules.

TorchRec's keyed optimizers load by `copy_` into `optimizer.state` and call nothing afterwards, so those copies are stored by the next step instead.

`Accelerator.prepare` loads an optimizer's own state dict, which with copies would erase a stored state. The first rule skipped any load with the checksum of the last
state dict. The random programs showed that it also skipped a deliberate reset to zeros. It now needs the same tensor, or its move to a device.

## Tables that do not fit

`state_dict()` is also called for templates, on each rank, and again by the optimizer, and only the newest snapshot can be restored.

| Option | Verdict |
|---|---|
| Restore, after dropping the newer snapshots | Destroys later checkpoints, and a model's load would change the optimizer state. |
| Drop the snapshots that were never serialized | A tensor does not show whether it was. |
| Copy back the rows that an incremental backup lists | Chosen. It works for any snapshot. An empty list takes 0.25 s on a table of 2^36 rows, and also proves that a snapshot can be reused. |

The cost is a load that is proportional to the rows written since, on each rank. A native call that lists only the ids would save the temporary file.

## Ranks

[A declared group](pytorch-collective-loads.md) has replaced this design.

| Option | Verdict |
|---|---|
| Every load is a collective | Hangs a load on rank 0 before `DistributedDataParallel`, and pairs with unrelated collectives. |
| Collective only under a wrapper | One rank can change what another is evaluating, as in Lightning's `test`. |
| Count the collectives since the last read (before) | `gather`, `send` and asynchronous collectives are no barriers. |
| Each rank publishes what it has loaded, and a load waits for the ranks that use the table | Chosen. It needs no barrier, and lookups and steps no longer query the store. |

A pure "last value" status deadlocked on paper when a fast rank made two loads before a slow one started, so the status lists the loads since the last step.

### What an independent test changed

| Failure | Cause | Change |
|---|---|---|
| After a restart of torchrun on two nodes, no load waited | The keys had the restart count, which was 0 on one node and 1 on the other | Each rank registers a random id, under which it publishes |
| A slow rank's load reverted a later `put` | A load returned after its own writes | It also waits for the other ranks' writes |
| Ranks referred to different snapshots of the same rows | A process remembered outdated snapshots by name, also after a load that wrote nothing | It compares up to 16 rows that it has written, and otherwise exports the changes |
| A rank that started two loads late raised in `state_dict()` | The table held the later load | See below |

| Option for the late rank | Verdict |
|---|---|
| Require a barrier | The program is right with local weights. |
| A second load waits for all ranks | Hangs a rank that loads alone, and a subgroup. |
| Wait for a limited time | Still fails with enough skew. |
| The late rank reads its own copy of a skipped load | Chosen. It costs one copy, only until that rank has caught up. |

Two cases remain. A killed rank's status counts until its successor creates a module, because torch has no hook for a new group and no id of one that all nodes share.
A repeated load after a `put` does not wait: telling it from a harmless repetition needs a count that all ranks agree on, and on paper each variant hung a late rank.

## The call stack

| Use | Replacement |
|---|---|
| Adoption by a torch optimizer, `DistributedDataParallel` or a state broadcast | Wrappers of those three functions. The hook for module registration was considered, but the reducer's placeholder then needs a private method that 2.16 has renamed. A global step hook comes after `GradScaler` has seen the weight. |
| `torch.save` or `pickle` | One rule for both. A frozen module formerly gave rows to one and a handle to the other, so it must now declare `save_rows`. |
| `GradScaler.step` | It reads `_step_supports_amp_scaling`. If a release stops that, the step raises. |

`grad.coalesce()` imitated when torch copies, which depends on the ids and the device, and was wrong in two cases. It now always copies, and a lost change raises.

## Cost

Three alternating runs on 3 cores of a busy machine, with `replica3` servers on the same cores and a build at -O1:

| | Views | Copies |
|---|---|---|
| `torch.save` of 500,000 x 64 float32 and one lookup, s | 1.69, 2.32, 2.13 | 2.23, 2.28, 2.15 |
| Trainer's CPU time per Adagrad step of 26 tables, ms | 22.4, 26.1, 23.4 | 26.2, 27.7, 19.6 |

The differences are within the noise. The package shrank by only about 650 lines, where the estimate was 1,500: that assumed a state dict with only
a snapshot's name, whereas copies need the monitor, the memory limit and the check for an inherited optimizer state.

# A load is a collective of a declared group

## Problem

The layer inferred which ranks a load had to wait for, from a published history of each rank's lookups, steps and loads
([pytorch-copies.md](pytorch-copies.md#ranks)). A `put` is not in that history, so a rank that repeated the last load wrote
while another was reading. A killed rank's history made a load wait for 30 minutes. A step likewise inferred that the ranks
were independent, from torch's private count of collectives.

## Contract

A rank writes only while all ranks of the group are inside a load of the same values. The group is the default one unless the
program declares another, or `False`. A step's group comes from its optimizer or its `DistributedDataParallel`, and with several ranks it raises without one.

| Option | Verdict |
|---|---|
| Add puts and restores to the history | Other processes' writes would still be missing. |
| `all_gather` of the checksums on the group | If one rank does not load, it pairs with an unrelated collective, which Gloo answers with an abort or wrong data. NCCL also needs a device. |
| Store keys with a count of loads | One timeout desynchronizes the counts for good, and torchrun keeps the keys of killed ranks. |
| Store messages that repeat a random id of the receiver's call | Chosen. No state outlives a call. |
| The group as an option of each module | Loading once on rank 0, and later on all ranks, would mean changing an attribute of every module twice. A context manager covers modules and optimizers. |
| Only the first rank writes | The others need the ids to outdate their prefetches, and the time would not shrink with the ranks. Each now compares and writes a share, where before each did all rows. |

A rank that times out withdraws its vote by compare-and-set. If the first rank has already counted it, it waits for the result, because the others may be writing.

`Accelerator.prepare` loads an optimizer's own state, which must write nothing. Ranks can disagree on whether a load is such a round trip, so it votes too, and is skipped only if all say so.

## Cost

A load on rank 0 alone that a barrier follows now needs `declare_load_group(False)`, and so do independent trainers that share a process group.
The histories, a late rank's copy of skipped loads, the count of collectives and two barriers in the wrapper's constructor are gone. Lookups and steps no longer call any of this code.

## What a test of failures changed

- `if rank == 0: load`, followed by `DistributedDataParallel`, is torch's usual way to initialize replicas. It blocked for the group's timeout, and the other ranks then failed first, with Gloo's error.
  A rank that is about to receive rank 0's state reads nothing, so it now votes `joined` until all ranks do. That costs each constructor one rendezvous, in which a dead rank shows only as a timeout.
  A key that marks the constructor, without a wait, would outlive a killed rank. A barrier of the program is not visible in the store, so that variant still needs the declaration.
- A timeout after the first write raised the error that otherwise means that nothing was written. It is now `OutcomeUnknownError`.
- The slow rank's last vote then met the others' repetition, which failed with "different values". They now vote again.

# An import's list of shards is declared

## Problem

An import guessed which digits of its paths counted shards. That took 583 lines after [six rounds of fixes](bug-missing-shards.md), and two known issues
remained: one gave rows wrong ids, and one refused complete lists. No rule on names can [tell a counter from a hash](bug-missing-last-shard-before-random-suffix.md),
or see that the last file is missing.

It also ignored the offsets in PyTorch's sharded `.safetensors`. The second rank's file imported with row 4 as row 0. A complete list was refused with the advice
`--order given`, which turned two column shards of an 8 x 4 tensor into 16 x 2.

## What PyTorch 2.16 records

From the source of `HuggingFaceStorageWriter`, and the files that two and four Gloo ranks wrote:

| save | files | offsets | whole shape, or number of ranks |
|---|---|---|---|
| `save_distributed=True` | `shard-R-model-I-of-N`; no index | In `DCP_SHARDING_INFO` | Nowhere. N counts groups of tensors. PyTorch's reader takes the largest end as the shape. |
| Consolidated | `model-I-of-N`, and an index | None | The header's shape |
| Undistributed, one process | The same | Zeros | The header's shape |
| Undistributed, several ranks | The same, and the ranks overwrite each other's | Those of the last writer | Only the index's `total_size`: 48 bytes, where the file had 24 |

An uneven split leaves a rank a tensor of shape (4, 0), and a rank need not have every tensor.

## Options

| option | result |
|---|---|
| More rules on names | Each earlier rule brought a regression, and the last shard stays undecidable. |
| Accept `part-0` to `part-11` if no number is skipped | The most convenient, but an interrupted copy gives a shorter table with no error. It is what `--order numeric` does, where the caller asks for it. |
| Take a checkpoint's shape from its largest offsets, as PyTorch does | Rank 0's file alone is then a table. |
| Take a smaller last shard as proof of the end | True of `DTensor`, but not of `ShardedTensor`, and it fails for even splits. |
| **Require a declaration** | Chosen. A list that used to import now needs one more argument, which the error prints. |

A declaration is a template, `I-of-N`, an index, a shape or an explicit order. Offsets always win over the order. The shards must tile the matrix exactly, so
rows, columns, grids and TorchRec's irregular blocks need no separate rules.

The suggested template is still derived from names, but it is only printed if its expansion equals the list, and a wrong one can only cause a refusal.
`--order numeric` uses the same test, because it promised to refuse gaps. It no longer accepts row offsets as numbers.

## Cost

Three imports each of 400,000 rows of 128 float32 into `replica3`, from the page cache, with the cluster and the importer on the same 2 cores and an `-O1` build:

| input | seconds |
|---|---|
| One `.npy` file | 1.5 to 1.7 |
| A template of 2,000 `.npy` files | 1.6 to 1.9 |
| 8 row shards with offsets | 1.4 to 1.6 |
| 8 column shards | 3.3 to 3.6 |

Rows are read in stripe order, so each row takes one `pread` per column shard. The refusal of the 2,000 files, with their template, takes 0.08 s.

A fixed bound of 128 open files made every read reopen a file once a row had more column shards. The bound is now 128 times the widest band, up to half of the descriptor limit.
A bound of half the limit for every input was rejected: row shards gain nothing from it, and two concurrent imports of them could exhaust a process's descriptors.
Three alternating imports each of 20,000 rows of 520 float32 into `replica3`, with an `-O1` build on a loaded machine:

| column shards | 128 files, seconds | 128 bands, seconds |
|---|---|---|
| 104 | 1.9 to 2.6 | 1.9 to 2.6 |
| 130 | 14.7 to 18.8 | 2.5 to 3.2 |

With a hard limit of 256 descriptors, 130 shards still take 17.5 s (one run). Removing that needs a `RowSource` that reads several rows per call.

## Wrong guesses

- The first design refused an undeclared shape before it looked for gaps. For the second rank's file alone, it then advised `--shape 8,4` instead of naming rows 0 to 3.
- A file named `model-I-of-N` with zero offsets seemed to be whole, until two ranks saved without `save_distributed`.
- The first matching template seemed safe to suggest. But host numbers or the last digits of hashes can also count the files, in another order, and the digits in the directory's
  name decided which came first. All candidates are now expanded, and two orders are refused.
- One `glob` per number read the directory once per file: 10,000 hashed names took 31.6 s. With one `glob` per template they take 0.8 s. A wildcard before the range still compares every pair of names.

## What stays undecidable

A rank's file that the input omits is of another save if it overlaps the input. If it lies beyond the input, it can be missing or stale, and the error names both causes.

Files of two checkpoints with equal shardings look like one checkpoint. So do the remaining files of one whose last rank is gone, if the caller gives an order instead of a shape.

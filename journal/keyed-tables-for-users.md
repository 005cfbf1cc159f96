# Keyed tables in Python, PyTorch and files

## The problem

A trial of 0.5.0 could not load its Parquet files, whose rows have hashed 64-bit ids. Its `put` loop was not atomic, and folding 5 million keys into 2^36 ids merged 173.
Keyed tables remove the folding. This page covers what had to change around them.

## Raw keys in autograd

A sparse gradient has indices below its size, and a key may be any int64.

| option | outcome |
|---|---|
| Map keys to small indices per process | Not built. Accumulation needs one mapping across batches, and the ranks would have to exchange keys and map again. |
| The keys are the indices, and the size is the expected key count | Not built. torch does not check indices, so `grad.to_dense()` would write outside its memory. |
| **The keys are the indices, and the size is 2^59 / dim** | `to_dense()` fails to allocate. Coalescing, accumulation, clipping, `torch.compile` and the exchange between ranks needed no change, and the tests that need no PyTorch 2.4 pass on 1.13 too. |

## State dicts

The first plan was to refer to a snapshot always, since a copy has no fixed shape. But a table with a snapshot cannot migrate, so any framework's default checkpoint would have blocked
the move to the code. The default is therefore a copy. It is one uint8 tensor with the keys inside: a second entry for the keys would have to travel through the optimizer's state too,
and keys stored as floats would not survive `.half()` or NaN handling.

A new optimizer's entry at first had no rows, because no state is stored yet. In-place loaders such as TorchRec's could not fill it. It now has the table's keys with initial values.

## Parquet

An import reads its rows in the order of the keys' hashes, and Parquet has no random access to a row. So Python streams the two columns to a raw file, validating them on the way, and
C++ imports that like any matrix. That costs temporary disk space. It gives the command line `--keys` for free, and a bad file fails before anything is sent.

pyarrow holds a whole row group unless `buffer_size` is set: for one group of 268 MB, its pool peaked at 282 MB without it and at 23 MB with it.

For the S3 tests, moto was rejected as a mock, and SeaweedFS because Debian has no package. Ceph's gateway starts in 1.3 s on an OSD in memory. Installing the OSD's package pulls in LVM,
smartmontools and sudo, so `./run` only unpacks it.

## Backups

A keyed table's stored rows contain versions, so a backup is logical. An incremental one lists deleted keys. Two cases needed care, and the test fails if either rule is removed:

- A key that was deleted and created again has no optimizer state, but the base has its old one. The incremental section stores zeros for it.
- The base's state of a deleted key must not be restored, because putting a state creates the row.

## What the property test detects

Each of these changes to the core made `test_a_keyed_table_equals_a_dict` fail within 17 s:

| removed rule | symptom |
|---|---|
| A row refuses writes below its fence | An acknowledged row read as missing |
| A new key's optimizer state is reset | Wrong sums of squares |
| A lookup compares the row's key | A deleted key read as another key's row |

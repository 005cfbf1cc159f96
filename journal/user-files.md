# Reading what users supply

Trials with ordinary input found results that were wrong without an error. Each section is one kind.

## Numbers

`--rows 0100 --dim 064` created a table of 64 x 52. CLI11 2.1 calls `strtoull` with base 0. Its source showed more: `-1`
wraps for a 64-bit unsigned option, 2^64 saturates, an empty value is 0, and `nan` passes `CLI::Range`. An unset shell
variable in `cluster restart --host "$H"` would have restarted every host.

A helper per option would be forgotten at the next option. One pass over the finished parser instead adds a transform to
every option by its type. Hexadecimal was never documented and is now refused.

## Shard order

`part-*.npy` with 12 shards gave the order 0, 1, 10, 11, 2.

| option | why not |
|---|---|
| Always sort | Silently changes a deliberate order, which the manual promised to keep |
| Sort only a list that is in text order | Misses `glob.glob` and `find`, and guesses wrongly for a typed `part-10 part-9` |
| Refuse descending numbers, and offer `--order` | Chosen |

Numbers count only if the same character follows both, so two random temporary directories are rarely taken for a sequence.

## Parts with different files

The parts of an import compared only shapes.

| option | why not |
|---|---|
| Compare paths | Equal paths on two machines can differ, and different mount points can be equal |
| Compare a sample | Two checkpoints of an embedding table differ in few rows |
| Every part hashes everything | 150 parts would read 8 TB each from one file system |
| Compare file identities, and hash everything only if they differ | Chosen: no cost on a shared file system, exact for copies |

The registry keeps the conflict for every part. Otherwise the part that learns of it first disconnects, and the others
report only a missing part after their timeout. The test changes one element of 600,000.

## Descriptors and memory

Raising the descriptor limit does not help at a hard limit, and mapping the files turns a truncation into SIGBUS. At most
128 shards are open, and all Fortran-order shards share one temporary copy. 2,000 shards import under a limit of 256.

A 40 MB header of `[` exhausted memory in the JSON parser. A first pass that stores nothing now stops at 16 levels or 2^20
values. A text file's size is checked before it is read.

## IPv6

There were three causes:

1. Debian builds civetweb, the HTTP server of prometheus-cpp, without IPv6 (`mg_check_feature(8)` is 0), so every node failed
   at its metrics port. libmicrohttpd replaces it, and takes a socket from the same code as the other listeners.
2. etcd rejects a peer whose source address is not in its certificate. A host listed by IPv4 address reaches an IPv6 peer
   from an unlisted address. Loopback hid this, because there the source is a listed address; three network namespaces on
   a bridge showed one member that never joined. The check is now off. It adds nothing here: the authority signs only this
   cluster's certificates.
3. For a name with both address kinds, a node listened on one and its peers connected to the other.

## Plans

`cluster plan` refuses a remote `http://` etcd, and a host with as many servers of a group as the code's distance. For
replicas that bound is conservative, since the host may share no whole pattern. It is the same bound that the plan prints,
and a spare can later move any position to that host. The overrides exist for trials on one or two machines.

## Other text files

Copies of host lists (67), a trace (11) and a cluster file (29) with other line endings, encodings, delimiters and damaged
cells were each read correctly or refused with the line and the cause.

## Missing and repeated shards

Only the names show that a shard is missing. Each number in which the paths differ must count from 0 or 1, or be a row offset, and `I-of-N` fixes the
count. That also refuses dates and other sparse numbers, which need `--order given`; a wrong refusal costs one option, and a wrong import shifts every later
row. Without a declared count, a missing last shard, or a missing shard 0, cannot be seen.

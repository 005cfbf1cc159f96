# Backups whose size follows the data

An export stored every row, so a mostly unwritten table of 8 TB gave 8 TB. Importing it made every row written, lost the seed,
and failed outright for `unwritten_rows = error`.

## The file

| option | why not |
|---|---|
| Records of (id, row) in a format of our own | Simplest to stream, but no other tool could read a backup |
| Two .npy files and a manifest | Not replaced atomically, and easily separated |
| One .safetensors file per part | Chosen |

The row count is unknown until the end, so the header has a fixed size and is rewritten, and the ids wait in a second temporary
file. A checksum per file would have to be verified by a whole pass before the import, by some part. A checksum per row costs 8
bytes and lets any process verify exactly what it reads. A file has 1,024 bytes plus 16 per written row beyond the rows.

## Finding the written rows

Release 0.4.0 looked up every id, because a lookup already has the freshness promise. A backup of 1,000 rows among 2^32 extrapolated to 36 hours.

| option | finding |
|---|---|
| List the used buckets, and look up their rows | A bucket has up to 4,096 rows, so 1,000 scattered rows cost 4 million lookups |
| Compare the bucket digests of two snapshots | A snapshot has no digests of its own; it shares the table's symbols |
| Ask every holder | Needs no argument about skipped holders, but sends each id 64 times |
| **One holder lists each row** | Chosen. The plain holder is exact, and another one adds the rows that share its symbol |

The list only has to contain the right rows: ordinary lookups still read them and decide by version. It is complete because the holder has applied the
commit index of a fresh view, and a majority has seen no later term. For an increment, a snapshot's own symbols are exactly the changed ones.

Files need ascending ids, but servers list by stripe. So the client keeps the lowest 4 million ids, and repeats the list for the rest. A server skips
a bucket outside that range in constant time.

The first version also listed deltas from before the base snapshot that had not been folded: 2,062 symbols read for 10 changed rows. The backup above now
takes 0.37 s on 7 servers (one run, on a loaded machine).

A lookup used to stop at the first unwritten row of an `error` table. It now completes and then reports the error, so no new
option had to pass through the client.

## Restoring

The bulk import writes every stripe, and readers of an imported table reject version 0. It serves a backup with every row
written. Any other is put into a staging table, which is then renamed, so no reader sees a partial table.

The import registry was not reused for the parts, because it drops everything when one part fails. Puts are idempotent, so a
table with one progress row per part is enough, and gives resumption too. Each row holds the staging table's creation id:
without it, dropping the staging table and repeating the command would have skipped rows.

The first version used plain puts. A process that was paused, and continued after a second run had finished, could then overwrite
newer updates with one batch. The second made each row a compare-and-set from version 0, but optimizer states have none, and reading their versions
first left a gap between two calls. Now the puts name the staging table by its name as well as its identity, so the primaries refuse them after the
rename. Before it, all attempts put the same values. That covers the states too, and puts whole batches again.

## The snapshot of an export

| who frees it | verdict |
|---|---|
| The exporter alone | A SIGKILL leaves a snapshot that grows and blocks restores |
| The import registry, by connection | Its state is lost with group 0's leader, and an export runs for hours |
| A lease in the catalog entry | Release 0.4.0. Each renewal wrote a view in every group |
| **A lease in the memory of group 0's leader** | Chosen. Each part repeats its whole state, and a successor starts every lease anew |

Parts that join a shared snapshot whenever they start could all succeed with different snapshots, which the user would learn at the
restore. So each part waits until all hold the same one.

A reader is refused a temporary snapshot, which pauses writes and fills disks. A degraded cluster cannot take one, and that is when
an export is needed most. So in 0.4.0 a plain export warned and went on, which gave rows of different instants with exit status 0. Now it fails, and names `--no-snapshot`.

The first command-line version never took a snapshot: CLI11 sets a flag's `std::optional<bool>` to false when the flag is absent. The
test with a concurrent writer read 8 in the first row and 12 in the second.

## Incremental backups

Rows are compared by version. No row becomes unwritten between two snapshots, since a restore cannot go back past an existing one.

Applying an increment to a table in place was rejected: readers would see half of it, and nothing shows that the table still equals the
base. The importer merges the chain by binary search instead, which keeps the bulk import for dense tables. A corrupt id could hide a
changed row from that search, so a miss verifies the rows on both sides.

Putting an optimizer state also writes its row, so a part puts a row before its states.

## Builds for the upgrade test

A second full build would double CI's compile time. The stand-ins compile only the patched schemas and their mappings, or one file for the
wire version, and link the rest. They found that `cluster restart` reported incompatible nodes as down, and that a refused coordinator logged nothing.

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

The export looks up every id and keeps those with a version. The servers could list their stripes instead, which would make the
time follow the data too. That list must cover unfolded deltas and holders that a commit skipped, across view changes, and a
mistake would silently drop rows from a backup. It was not built: a lookup already has the freshness promise. The cost is
about one token per id, as for any export.

A lookup used to stop at the first unwritten row of an `error` table. It now completes and then reports the error, so no new
option had to pass through the client.

## Restoring

The bulk import writes every stripe, and readers of an imported table reject version 0. It serves a backup with every row
written. Any other is put into a staging table, which is then renamed, so no reader sees a partial table.

The import registry was not reused for the parts, because it drops everything when one part fails. Puts are idempotent, so a
table with one progress row per part is enough, and gives resumption too. Each row holds the staging table's creation id:
without it, dropping the staging table and repeating the command would have skipped rows.

The first version used plain puts. A process that was paused, and continued after a second run had finished, could then overwrite
newer updates with one batch. Each row is now a compare-and-set from version 0, and a mismatch means that it is already restored.

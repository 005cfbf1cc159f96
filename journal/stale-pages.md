# Stale pages and damaged stores

## Problem

A server was restored from a file-by-file copy that was taken while it ran: older symbol files under a newer checkpoint.
Each slot had a valid checksum, and the digests came from the checkpoint, so catch-up found no difference. 100 of 700 rows
read stale, and the next `add` built on them. Only the scrubber compared a slot with its tag, once a week.

Separately, one missing log file made a server delete all its symbols before it had asked anyone.

## Telling the last image from an older one

A server has 62 million symbols and 256 MB, and should read the device once per symbol. The options without figures were
rejected by reasoning.

| Option | Verdict |
|---|---|
| Scan all symbols after a start | 267 GB before the first read, and misses a write that is lost later |
| All tags in memory | 496 MB |
| An 8-bit fingerprint per symbol | 62 MB, and passes one stale slot in 256 |
| One hash per 8 symbols, read together | 31 MB, but 34 KB per read |
| A 4-bit write counter per symbol, as in encrypted memory | 31 MB, twice during a checkpoint. After a restore, two histories reach one count with different content, so slots also need a timeline id. Saturates after 15 writes. |
| Read the bucket's tags before every slot | Exact, but two reads unless they are cached |
| **The same, except for symbols that were written once** | Chosen. One more bit per symbol. |

The summary in memory verifies the index page, and the page the slot, as in ZFS. A symbol that was written only once has no
other image, so its checksum suffices. "Once" first meant "imported". That is wrong: an import, a crash that forgets it, and
a second import give two images. The rule is now that the process which drew the table's random instance wrote it, which
also covers a rebuild. Originals use another checksum salt, so a newer slot under an older checkpoint fails too.

On the simulated disk, with no page cache, 1,024 imported symbols take 1,024 device reads, and 1,028 once all are rewritten.
The weak case is uniform reads of a fully rewritten table, or of one from format version 1, with more than two million
symbols and no free memory. That takes up to two reads per symbol.

The first version logged the loss of a bucket's tags as soon as a read found the page damaged, as before. Now that reads
depend on the page, one transient read error would have destroyed 256 symbols. Only a write, which has the replacement in
hand, declares the loss. A packed bucket then gets new slots, and the old ones stay unused until the table is dropped.

With lookups alone, the restored server's coded symbols stayed stale for a scrub period. Each corrupt symbol now buys 4,096
unpaced scrubs, which sustains itself exactly when damage is widespread.

In 300 simulator seeds with mixed copies and lost writes, 51 found a stale index page, and none a stale slot under a current
page: in small tables both share a block. A scripted scenario and the store's random test cover that case.

## Keeping a damaged store

| Option | Verdict |
|---|---|
| Refuse to start | One flipped bit would need an operator |
| Rename the damaged files aside | The operator's file would be put back into the new store, where it is damage again |
| Build the replacement under other names, and rename it at the end | Open files reopen themselves by path for direct I/O |
| **Build it under other names, and keep those** | Chosen. The oldest intact store wins. |

Three further cases destroyed data although nothing was deleted:

- A log file of zeros or other bytes had no valid batch, so it was an empty log, and the open replaced the checkpoint that
  the real file needed. Log files now have a header. Truncating a file to exactly that header then passed for an empty log,
  until the minimum size covered the first batch header.
- With a symbol file missing, replay wrote the logged symbols to a new file and discarded the log. Putting the file back
  lost them. A missing symbol file now counts as a damaged store.
- An older checkpoint beside a compacted log looked current. The log header names the lowest generation that it continues.

A server that moves to another position still drops its tables at once. It was out at its old position, so f + 1 others hold
those rows, and an evicted member's symbols never count again without a catch-up. Tables are otherwise dropped only by a
catalog that descends from the server's own.

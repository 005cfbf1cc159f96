# Parallel import

## Problem

One client encoded and sent all 14 times of the table's bytes. On small VMs that was 4,100 rows/s, the limit of one
machine's network, so 2 billion rows would take 5.6 days.

## Who knows that all parts are done

These options were rejected by reasoning, not measured.

| Option | Verdict |
|---|---|
| A list of finished parts in the catalog | Changes the format in etcd and in every server's log, and each part would cost a view change in every group. A finished part of yesterday's attempt could complete today's. |
| Each server counts the parts that synced | N checkpoints per server. Nobody learns that different parts left out different servers. |
| Servers encode, and clients send only rows | Moves the same bytes between servers, and needs a second flow control there. One client still sends 8 TB. |
| **Parts repeat their state to one leader; part 0 asks each server for its symbol count** | Nothing new is stored. A new leader knows everything after one poll. |

The last step is what keeps it small. A server's index counts distinct symbols, so "all N parts arrived and no restart
lost any" is one comparison, and the servers that fail it are the union of those that any part left out. From there on,
part 0 is an ordinary import. The price is that all parts run at the same time, and that a failed part restarts all.
Resuming one part would be safe only if its files were unchanged: two contents at version 1 make a stripe that is no codeword.

A part is a contiguous range of each group's stripes. A range of the whole table would give it one group, and so every
second row of its file ranges. The parts' windows share 16 MiB per server, since a server refuses imports above 64 MiB.

The registry also replaced "drop the table when its creator's connection closes". That rule failed a long import at one
connection reset, and kept the table for ever if that coordinator had crashed first.

## A lost table on one server

With parts in the workload, seed 458 found a bug that was already there. A server received its symbols, and was left out
before the last request. Catch-up found them equal to its peers', repaired nothing, and logged the table as complete. But
imported symbols are durable only after a checkpoint. After a power loss the server had a complete table with no symbols,
served them as never written, and a peer rebuilt a wrong symbol from one. Catch-up now syncs imports first.

## Rate

`benchmarks/storage/compare_import_with_fio.sh`, at a load average of 100 to 260. fio wrote 1,000 to 1,470 MB/s between
these single runs. `docs/storage.md` has the figures from an idle machine.

The first guess was the encoder, whose 60 MB of request buffers exceed the caches. The profile showed 5% in XOR, and over 30% in
copying requests into output chunks that `malloc` mapped, faulted in and returned each time.

| Change, by itself | Case | Before | After |
|---|---|---|---|
| Send from the request buffer | 480 servers, 1 part, under `perf` | 9,400 rows/s | 19,000 rows/s |
| | Client's peak memory | 137 MiB | 82 MiB |
| Write back finished buckets only | 15 servers, 1 part | 1,285 MB/s | 1,354 MB/s |
| | 4 parts | 913 MB/s | 1,517 MB/s |
| | 100 parts | 554 MB/s | 1,190 MB/s |

Before the second change, more parts were slower than one. Writeback of the whole file every 512 KiB cut each part's
current bucket into small writes, and rewrote its page of tags each time.

### On an idle machine

Its disk was twice as fast, so the import that had reached 82% and 99% of fio now misses the target of 70% on 480 servers.

| One part, three alternated pairs | Before both changes, MB/s | After | fio |
|---|---|---|---|
| 480 servers | 874; 848; 890 | 1,265; 1,323; 1,212 | 1,740 to 3,110 |
| 15 servers | 1,411; 1,253; 1,239 | 1,610; 1,286; 1,230 | 1,750 to 4,010 |

One part is bound by its thread, near 1,300 MB/s. On 15 servers more parts pass that; on 480 they do not, and the cause is
not known. The guess that 450 files are slower than one was wrong: fio wrote 450 files at 2,490 to 2,930 MB/s. Two known costs
remain. An import of one row takes 0.6 to 0.8 s on the busy machine, against 5 s for these runs. And this table's buckets have
15 stripes, so 32 parts give each server pieces of 450 KB. A profile of four parts on a fast disk is the next step.

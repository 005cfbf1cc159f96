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

## One part on several threads

A timeline of `/proc/diskstats`, the loopback device and the client's CPU time showed three limits on 480 servers.

1. One part keeps its thread busy while the disk's queue often empties. `sendmsg` takes 58% of it: 20% wakes the receiving
   servers, 13% allocates and zeroes socket buffers, and only 3% copies. With 512-byte rows on 15 servers, one `pread` per row
   takes about 40%.
2. The end takes 0.5 s on the idle machine: about 10,000 small writes for 450 checkpoints, log files and catalog records.
3. Four parts, on the shared machine, were bound by the disk. They made 91,000 device writes where one part made 31,000, and
   their shared windows were full for 250 ms at a time.

Wrong guess: that writeback starts only at the final sync. Dirty pages stay below 200 MB throughout.

Running parts as threads was rejected: it multiplies the connections and buffers, and has limit 3. Instead the calling thread
only encodes. The transport's I/O threads, which coordinators already had, do the socket work, and `StripeReader` reads and
hashes rows ahead. The protocol logic stays single-threaded, so the simulator still covers it. The reader's threads need
`RowSource::is_thread_safe`, because the manual promised that a source runs on the calling thread.

Idle machine, three alternated rounds, MB/s written to the device, before the reader's threads existed. fio wrote 9 GB at
1,301; 1,922; 1,897, and 3 GB at 1,644 to 2,640. Only the first row is the first import of its cluster.

| Variant | 480 servers, 9.2 GB | 15 servers, 7.9 GB |
|---|---|---|
| One thread | 1,050; 1,497; 1,462 | 1,624; 1,632; 1,554 |
| Staggered requests alone | 1,335; 1,342; 1,380 | |
| Four I/O threads alone | 944; 976; 1,086 | |
| **Both** | 1,810; 1,831; 1,883 | 1,826; 1,832; 1,887 |

I/O threads alone were slower, and their system time was 9 s against 5 s. One stripe fills all 225 request buffers of a group,
so 33 MB enter the mailboxes in one turn, far above what they retain.

The whole change, with `compare_import_with_fio.sh` on a new cluster each time, alternated. It also has the reader's threads
and a three-operand XOR in place of a copy and an XOR.

| Case | Before, MB/s (share of fio) | After |
|---|---|---|
| 480 servers, 4 KiB | 697 (20%); 1,381 (55%); 1,296 (63%) | 1,863 (54%); 1,472 (65%); 1,367 (63%) |
| 480 servers, 512 B | 1,107 (35%); 1,124 (54%); 1,099 (49%) | 1,520 (50%); 1,393 (68%); 1,269 (63%) |
| 15 servers, 4 KiB | 1,417 (35%); 1,535 (74%); 1,398 (72%) | 2,061 (82%); 1,689 (93%); 1,654 (80%) |
| 15 servers, 512 B | 856 (30%); 866 (39%); 938 (41%) | 1,782 (76%); 1,738 (77%); 1,395 (80%) |

The cost is 35 to 65 MiB of memory, and half again as much CPU time in the client. 480 servers still miss 70% in this script.
On the shared machine the disk's queue now never empties while symbols are sent, but the disk is nearly idle for the first
0.25 s, and does only small writes for the last 0.5 s. Fewer syncs per checkpoint were not tried.

The last two changes by themselves, on the shared machine with 15 servers, alternated, in MB/s:

| Change | Case | Without | With |
|---|---|---|---|
| Reader's threads | 512 B rows | 820; 763; 921 | 1,189; 1,075; 1,000 |
| | 4 KiB rows from an uncached file of 80 MB | 364; 321; 321 | 538; 506; 690 |
| Three-operand XOR (b626dd9), since removed | 512 B rows | 1,098; 1,095; 1,132 | 1,189; 1,075; 1,000 |

## Export

From 480 servers, the client's I/O thread spent most of its time waking servers: a lookup of 4 MiB reads two rows from each.
The disk was also idle until the final `fsync`. Idle machine, three alternated rounds, MB/s:

| Lookups in flight, size | Early writeback | 480 servers, 0.6 GB | 15 servers, 2 GB | Peak memory, MiB |
|---|---|---|---|---|
| 8 of 4 MiB | no | 355; 309; 365 | 1,832; 1,297; 1,902 | 56 |
| 8 of 4 MiB | yes | 395; 472; 440 | 2,386; 2,298; 2,520 | 56 |
| 3 of 32 MiB | no | 700; 518; 716 | | 132 |
| 3 of 32 MiB | yes | 849; 920; 1,025 | 2,146; 1,789; 1,168 | 132 |
| **4 of 16 MiB** | yes | 829; 835; 811 | | 90 |
| 2 of 64 MiB | yes | 879; 828; 896 | | 184 |
| 3 of 64 MiB | yes | 760; 699; 735 | | 247 |

16 MiB is a compromise, since small clusters prefer small lookups. In the script, the export of 0.44 GB from 480 servers rose
from 281; 314; 309 to 385; 609; 576, and that from 15 from 1,550; 1,241; 1,191 to 1,911; 1,630; 1,714. The one export of 2 GB from
480 ran at only 306, and the import before it at 871. That run was the first to touch 30 GB of the VM's memory. On the shared
machine, the first touch of page cache pages took a third of an export's CPU time.

So `POSIX_FADV_DONTNEED` replaced `sync_file_range`: it also starts the writeback, and frees the written pages for reuse. On the shared
machine with 480 servers, 282; 318; 297; 354 MB/s became 502; 473; 573; 512. The cost is that the first reader of the file finds it
uncached. Servers keep their imported pages, because lookups follow.

## Final runs

Idle machine, three rounds at 561a9d4. The other rows in `docs/storage.md` are from 05a76c3, before `POSIX_FADV_DONTNEED`.

| Case | fio | batchstore | Export, MB/s |
|---|---|---|---|
| Import, 15 servers, 3.4 GB, MB/s | 2,015; 2,225; 2,016 | 1,582; 1,774; 1,626 | 1,624; 1,634; 1,767 |
| Import, 480 servers, 15 GB, MB/s | 1,547; 1,997; 2,847 | 1,345; 1,356; 1,176 | 482; 485; 445 |
| Uncached reads/s, mean of two phases of 7 s | 102,552; 95,573; 84,371 | 96,075; 63,761; 55,606 | |

The guess that a longer import would amortize the fixed costs and pass 70% was wrong, so they are not the whole cause. The runs near
1,840 MB/s followed a dropped table of the same size, and these are first imports. The first touch of page cache pages may
therefore limit the servers as it limited the export.

Direct writes and preallocation were tried with fio only, as 450 processes that write 12 MiB each in pieces of 512 KiB. Neither
beat the present method on the busy machine, so neither was built:

| MB/s, two alternating runs | growing files | preallocated |
|---|---|---|
| Buffered with early writeback, as the servers write | 1,615; 1,869 | 1,673; 1,863 |
| Direct | 900; 989 | 1,005; 975 |

The store's reads are bound by its one thread: the rate is the inverse of the CPU time per read, which was 11, 17 and 20 µs.

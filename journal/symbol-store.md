# The symbol store

## Problem

A server holds up to 62 million fixed-size symbols in under 256 MB of memory, reads each with one device
read, and syncs a log record for every update while 449 other logs share its disk. A lost symbol must not look
unwritten, and a power loss may tear the same slot on all 64 holders at once.

All figures come from a 32-core VM that other work kept at a load average of 25 to 460. Only alternated runs
are comparable. Options without figures were rejected by reasoning, not measured.

## Layout

| Option | Verdict |
|---|---|
| RocksDB | Measured: a third of the import rate, 6 times the memory while importing, twice the CPU per read. Its 64 threads read somewhat faster than our two. See `docs/storage.md`. |
| Out-of-place writes | Needs an index entry per symbol: 250 MB at 4 bytes each |
| Slots padded to 4 KiB multiples | A 4,240-byte symbol would take 8 KiB |
| **Packed slots at computed offsets, full images logged first** | No allocation state. A read touches two pages, rarely three, in one request. |

Existence is one bit per symbol in the checkpoint, not a property of the slot. That is why a zeroed range or a
deleted file is corrupt rather than absent.

ext4 mirrored the holes between held buckets in its physical layout (`filefrag` showed 267-block extents at a
533-block stride). The import still matched fio with 1 MB buckets. With 13 KB buckets of 28-byte symbols it
fell to 83 to 114 MB/s of symbols, or 3 to 4 million symbols/s.

## Tags

A write must update the bucket's digest at once, so it needs the old tag, and all tags would take 496 MB. The
store tries its write buffer, then the bucket's cached tags, then the header of the slot read last, and only
then blocks for a read. Folds and repairs read the symbol or the tags first, so they rarely get that far.

The first version asked the slot header before the bucket's tags, to save a system call. That is wrong: after a
lost write the header has an older tag, and the repair would corrupt the digest.

The digest cannot verify the tags on disk: tags 1, 2 and 3 XOR to 0, as a zeroed block does. Each bucket has a
second, non-linear checksum, at 8 bytes per bucket.

## Log writes

`benchmarks/storage/compare_sync_methods.sh`: 450 threads, 8 KiB writes to preallocated files, closed loop.

| Method | Syncs/s, two runs | CPU of the process per sync, µs |
|---|---|---|
| `write`, `fdatasync` | 21,000; 14,300 | 183; 402 |
| `O_DSYNC` | 20,100; 13,900 | 198; 368 |
| **`O_DIRECT \| O_DSYNC`** | 25,600; 17,500 | 128; 273 |
| The same through io_uring | 23,200; 21,000 | 52; 54 |
| The same through Linux AIO | 18,800; 19,100 | 55; 53 |

Direct writes gain 22% and save 30% of the CPU time. The last two rows omit the kernel threads that do the
sync, and beat the blocking call's rate in one run of two. io_uring is often blocked in containers, so it
would be a second path, not a replacement. A blocking call on a thread also lets one job grow the file and
write. With the hand-off included, 450 stores sustain 13,050 syncs/s at a median of 2 ms. A paced comparison
of the methods is missing: fio 3.33 died of SIGFPE with `--rate_iops` and 450 jobs.

Only one batch is in flight. That costs some latency, and in return any later batch proves that an earlier one
was durable, which separates damage from a torn tail.

The first version grew a file only when a batch did not fit. A truncation at exactly an earlier file size then
dropped synced batches silently. The file now also grows when a batch would end at its end.

## Uncached reads

The guess was that queue depth needs threads. But a failed `RWF_NOWAIT` read has already submitted the device
read, so a thread only waits. With 2.1 GB of symbols under a 256 MB limit and 64 reads outstanding:

| Variant | Reads/s, two runs | CPU per read, µs |
|---|---|---|
| Probe, 4 threads (first version) | 21,500; 20,700 | 64; 68 |
| **Probe, 1 thread** | 42,800; 59,600 | 26; 22 |
| No probe, 16 threads | 46,800; 47,100 | 69; 62 |
| No probe, 32 threads | 39,000; 40,600 | 82; 85 |
| No probe, 64 threads | 43,700; 36,200 | 93; 105 |
| fio, buffered io_uring, 8 KiB | 58,200; 65,000 | |
| fio, direct AIO, 8 KiB | 95,400; 91,000 | |

Waking the thread once per turn instead of once per read gave 48,000 to 65,000 against 47,000 to 55,000 in
four alternated pairs, two won and two lost. It was dropped.

The target was 80% of fio's direct rate, and this design missed it. Even io_uring reaches only two thirds of that rate
through the page cache. Closing the gap needs direct reads, and so either our own cache for hot symbols or a
residency probe that starts no read. The next two sections add the cache and direct reads.

## The symbol cache

With 480 servers on one machine, a quarter of their time went to three B-tree lookups, `preadv2` and the checksum,
all on cold CPU caches. A hit in the symbol cache touches the hash map and the entry, whose header shares a cache
line with the symbol. `load_symbol` asks for it before it builds a callback, which also saves an allocation.

Entries of all sizes lie in one lazily touched mapping, swept by a CLOCK hand. One `malloc` per entry would not
bound fragmentation, and slabs would need rebalancing between tables. Writes update a cached entry but add none.

Server CPU time per symbol in µs, 480 servers, 50,000 rows, uniform ids, runs in alternation:

| Variant | 4,096 ids, 32 workers | 64 ids, 300 workers |
|---|---|---|
| No cache | 9.5; 10.8; 11.0 | 62; 54 |
| **Cache** | 8.0; 7.8; 7.5 | 47; 41 |
| Cache with `MADV_HUGEPAGE` | 8.1; 5.9; 6.3 | 62; 42 |

The cache alone saves 16% to 32%. Huge pages won two runs of five, cost 2 MiB in every server, and can stall the
loop for compaction. They are left out, but deserve another measurement on an idle machine.

## Direct reads

Same data and limit as above. The variants alternated within each block of rows; the blocks are not comparable.

| Variant | Thousand reads/s | CPU per read, µs |
|---|---|---|
| fio, direct AIO, 8 KiB | 90; 93; 98 | 9 to 10 |
| Page cache | 47; 49; 47 | 26 to 28 |
| AIO, one `io_submit` per turn, 512-byte alignment | 55; 53; 53 | 9 to 11 |
| The same, 4 KiB alignment | 63; 69; 75 | 8 to 11 |
| | | |
| fio | 111; 103; 98 | 8 |
| One `io_submit` per turn | 73; 69; 64 | 8 to 9 |
| One per 4 reads | 83; 97; 67 | 9 to 10 |
| **One per read** | 86; 84; 64 | 11 |

Both first guesses were wrong. Sector alignment transfers 4.7 KB instead of 8.2, and is slower on this virtual
disk. Batching saves CPU time, but the device idles while the loop handles a batch. Batches of 4 are about as fast
as single reads and need a timer. Buffers in one huge page gained nothing that showed through the noise.

Direct I/O alone wastes free memory: a page cache hit takes 2 to 4 µs. `cachestat` could test residency without
starting a read, but needs Linux 6.5, and `mincore` needs mappings of terabyte files. Neither says when to fill
the page cache. So the store routes by what it observes:

| Policy | Under the limit | With free memory, from a cold cache |
|---|---|---|
| Page cache only | 27 to 30 µs | 96% hits after 15 s |
| Direct only | 10 to 12 µs | Never caches |
| Share 2h for a hit rate h | 13 to 15 µs | Not run |
| Share h / (1 - h) | Not run | 11% hits after 27 s |
| **Page cache until a probe finds an eviction, then h / (1 - h)** | 11 to 13 µs | 96% hits after 15 s |

The hit rate alone cannot tell a cold cache from a small one. Predicting it from the symbol count would not work
either, because a fifteenth of the symbols take most reads. The probe asks directly: it reads one byte of one of
the first symbols that missed, each time the miss count has grown by a quarter.

The result is 77%, 76% and 91% of fio in three consecutive pairs while cores were idle, so the 80% target is not
reliably met. With all cores busy and the disk shared, four pairs gave 37% to 147%. In a profile, 79% of the time is
in system calls, including 11% for the share that uses the page cache and 6% for ext4's extent lookup in the
sparse file.

On three real servers the disk is the limit either way, since three loops submit reads: 49, 83 and 58 thousand
rows/s before, and 43, 66 and 70 after. The server CPU time per symbol fell from 35 to 39 µs to 20 to 23.

### Whole servers, with runs

The target is 100,000 uncached reads/s on one core, or 10 µs each. Three `replica3` servers and their clients shared 4 cores and a disk of a busy VM, at -O2 without a budget. Lookups had 1,024 uniform ids of 100,000 rows of 4 KiB,
the symbol cache had 1 MB, and a loop evicted the symbol files from the page cache every 50 ms.

| rows | the servers' µs per read | device bytes per read |
|---|---|---|
| Imported | 15.6, 16.2, 13.5 | 8,150 to 8,240 |
| After 87,000 random rewrites, within the slot map | 16.7, 17.3, 13.5 | 8,150 |
| Imported, 15 later runs | 10.9 to 15.5, median 13.2 | |
| ... alternating with 8 reads per `io_submit` | 10.0 to 15.2, median 12.8 | |

So the target is missed, at about 75,000 reads per CPU-second. A rewritten row transfers the same two blocks as an imported one. `io_submit` takes 56% of the servers' time, and sending 10%.
The batches of 8 gained less than the noise, and were not kept.

### The share at a low hit rate

With a tenth of the data in memory, 11% of the reads used the page cache. They saved 1% of the device reads, and the loop,
not the device, was the limit. Three alternated rounds, at a load average of 65 to 170:

| Variant | Thousand reads/s | CPU per read, µs |
|---|---|---|
| fio | 82; 94; 93 | 8 to 10 |
| Share h / (1 - h) | 78; 78; 87 | 13.2; 14.0; 12.4 |
| Share 1/64 | 80; 93; 94 | 12.1; 10.9; 11.1 |
| The same, one `io_submit` per 4 reads | 73; 60; 89 | 13.3; 17.3; 9.7 |
| Per 8 reads | 86; 84; 80 | 10.1; 8.8; 11.3 |
| Per 16 reads | 70; 73; 74 | 10.9; 10.7; 13.0 |

Batching lost again. A share that falls quadratically below h = 25% failed the router's test: it refilled a page cache
that had grown too slowly. The router now keeps the minimum share of 1/32 until h has doubled from its lowest value.

That version read 93, 97, 61 and 70 thousand symbols/s against 80, 76, 76 and 61 before, on the busy machine. On an idle one
it read 81, 82 and 94 against 93, 75 and 75, so its gain is within the noise. Nine idle runs gave 72, 79, 80, 82, 85, 87, 99, 102
and 128% of fio.

## Memory

A real server with 62 million symbols peaks at 84 MB with a full symbol cache, and at 140 MB with 3,000 updates/s.
Overloaded with updates it reached 318 MB, above the target. The likely cause is the checkpoint, which copies the
64 MiB of retained deltas and the index; with 32 MiB of deltas the peak was 200 MB. The fix is to share the deltas
with the checkpoint instead of copying them, which changes `StoreObserver::write_snapshot`. It is not done.

## Imports

Logging the tags of an import looked enough. But if a crash loses the log entry and keeps the slot, and a second
crash does the reverse, a valid older image sits under a newer tag. Instead, imports become durable only through
a checkpoint, which syncs the files first. An interrupted import leaves absent symbols, which catch-up notices
from the digests. The cost is a checkpoint per `sync_imports`: 16 MB at 62 million symbols.

Under heavy load on the machine the import varied from 200 to 1,300 MB/s. In a slow run, 35% of its CPU time
went to the kernel clearing new page cache pages.

Through the real client, 480 servers each receive 6 MB of a 50,000-row table. Writeback started only after 8 MiB per
server, so the disk was idle until the final sync. With 512 KiB the import took 3.1, 3.9 and 4.5 s instead of 4.6,
4.4 and 5.5 s. That is 92%, 46% and 47% of the fio run that followed each. The tail after streaming fell from
1.7 to 2.5 s to 0.4 s; what remains is streaming at 12,000 to 18,000 rows/s, on a machine with no idle core. Short
runs are not the problem: the device saw 16,000 writes of 190 KB on average. Logged slots keep 8 MiB, because the
latency of synced updates was worse with 512 KiB in two noisy pairs of three.

## Opening

`open` copies everything that it replays into a new checkpoint, and starts the log with a new salt. Syncing the
old files would be cheaper, but after a failed `fsync` Linux may mark pages clean that never reached the device,
and a new batch written over a torn one could revive it. The copy takes 0.13 s at 62 million symbols.

## The read path of release 0.5.0

| Source | How | CPU time |
|---|---|---|
| Symbol cache | One hash probe for a symbol that is already verified. `limits.symbol_cache_bytes` bounds it; eviction is CLOCK. | 0.2 to 0.3 µs, without the caller's copy |
| Page cache hit | `preadv2(RWF_NOWAIT)` and the checksum, inline | 2 to 4 µs |
| Page cache miss | The same call starts the device read, and a thread waits for it. Readahead is off. | 22 to 30 µs |
| Direct I/O | Linux AIO from the event loop, up to 128 reads at a time. io_uring is not used. | 10 to 12 µs |

A read that misses the symbol cache uses the page cache, until the store finds that the kernel evicts its pages.
From then on, all reads use the page cache while its hit rate h is at least 50%. Below that, a share of
h / (1 - h) does, at least 1/32, and the others use direct I/O. Below 25%, the share stays at 1/32 until h has
doubled from its lowest value.

Every read [verifies](../docs/formats/symbols.md#verification) that the slot is the image written last. For a symbol that has not
changed since its import or rebuild, the checksum shows that. Any other needs its bucket's index page, of 8 or 16 bytes per
symbol. A cache of half of `limits.symbol_cache_bytes` holds the pages of one to two million symbols, and the page cache the
others. A lookup that misses both takes a second device read. To avoid that on a fully rewritten table, leave the page
cache 32 bytes per symbol: 2 GB at 62 million symbols.

Folds use the symbol cache but never add to it. The scrubber reads symbols with direct I/O, past both caches.

A server that uses direct I/O takes 128 of the host's `fs.aio-max-nr` events, 65,536 by default. If the kernel
refuses them, it logs a warning and uses only the page cache. On a file system without `RWF_NOWAIT`, every read
that misses the symbol cache goes through the reading thread.

## Measurements by case

The machine is a 32-core VM with ext4 on a virtio disk. The comparisons with fio ran in alternation while it was idle,
and each percentage compares a run with the fio run before it. For the other figures it was shared with other work (load
average 25 to 200), and ranges cover three runs. Symbols have 4,240 bytes unless stated.

`benchmarks/storage/compare_with_fio.sh DIRECTORY build/release/store_benchmark` uses 2.1 GB of symbols, a
queue depth of 64, and a 256 MB memory limit for the reads. It needs the packages in
`packages/benchmarks.txt`. For RocksDB 7.8, configure with
`-DBATCHSTORE_BUILD_ROCKSDB_BENCHMARK=ON` and add `build/release/rocksdb_benchmark`.

| | Symbol store | RocksDB | fio, direct I/O |
|---|---|---|---|
| Sequential import, MB/s | 1,560 to 1,960 | 490 to 550 | 1,380 to 2,490 |
| Peak memory during the import, MB | 28 | 161 | |
| Random reads/s | 75,000 to 109,000 | 50,000 to 63,000, on 64 threads | 82,000 to 113,000 (8 KiB) |
| CPU time per read, µs | 10 to 14 | 53 to 70 | 8 to 10 |
| Device reads per symbol (the rest hit a cache) | 0.98 | 0.95 | |

Uncached reads reach a median of 85% of fio's rate, and 60% when no core is idle. A server's reference budget is 5,000 reads/s.

`benchmarks/storage/compare_import_with_fio.sh DIRECTORY build/release/batchstore SERVERS ROWS PARTS...` times
`batchstore import` into a new local cluster, from process start until the table is visible, and then exports the table.
These runs use one part, an input file in the page cache, no read budget, and a `FIO_SIZE` near the size of the symbols.
Each percentage is a share of fio's rate, which varied from 1,350 to 3,480 MB/s.

| Servers | Rows | Symbols | Runs | Import, MB/s of symbols | Share of fio | Export, MB/s of rows |
|---|---|---|---|---|---|---|
| 15 | 215,000 of 4 KiB | 3.4 GB | 6 | 1,580 to 2,060 | 79% to 93% | 1,620 to 1,910 |
| | 1,500,000 of 512 B | 3.3 GB | 3 | 1,400 to 1,780 | 76% to 80% | 640 to 830 |
| | 20,000 of 4 KiB | 0.3 GB | 3 | 700 to 830, in 0.4 s | 44% to 47% | 570 to 680 |
| 480 | 108,000 of 4 KiB | 6.5 GB | 3 | 1,370 to 1,860 | 54% to 65% | 390 to 610 |
| | 250,000 of 4 KiB | 15 GB | 3 | 1,180 to 1,360 | 41% to 87%, median 68% | 450 to 490 |
| | 480,000 of 4 KiB | 29 GB | 1 | 870 | 65% | 310 |
| | 500,000 of 512 B | 4.8 GB | 3 | 1,270 to 1,520 | 50% to 68% | 240 to 280 |
| | 10,000 of 4 KiB | 0.9 GB | 3 | 610 to 720, in 1.3 s | 31% to 33% | 110 to 130 |

An import peaks at 67 MiB on 15 servers and 163 MiB on 480, and an export at 102 MiB. When 450 servers share one disk,
their checkpoints and the table's publication add about 0.5 s to the end of every import.

The arguments below follow `build/release/store_benchmark --directory DIRECTORY`.

| Case | Arguments | Result |
|---|---|---|
| Reads from the symbol cache | `--symbols 5000 read` | 2.3 to 3.3 million/s on one thread |
| Import, one symbol per call | `--run-symbols 1 import` | 600 MB/s |
| 62 million 28-byte symbols | `--symbols 62000128 --symbol-bytes 28`, `import` then `read` | 84 MB resident during the import, and 82 MB with a full symbol cache |
| 450 stores, 13,050 synced updates/s in all | `update` | p50 1.8 to 2.9 ms, p99 10 to 26 ms |
| One store, 6,000 synced updates/s | `--servers 1 --rate 6000 --seconds 8 update` | p50 0.84 ms, p99 21 ms |

`benchmarks/storage/measure_device_bytes.py build/release/batchstore DIRECTORY` counts what a device writes per update of a 4 KiB row, on
49 servers with 16 holders per row. With 512-byte physical sectors it is 185 KB on ext4, and 237 KB without a journal; 4 KiB sectors
add about 50 KB. `benchmarks/update_cost.py build/release/batchstore` measures the CPU time per update.

These use real servers, with `batchstore bench --cache-bytes 0` or `batchstore import`, and no read budget.

| Case | Result |
|---|---|
| `simplex3`, 2.9 GB of symbols, 256 MB for the three servers together, uniform ids | 43,000 to 70,000 rows/s with 0.94 to 0.95 device reads each; fio reached 38,000 to 78,000/s between the runs |
| Peak resident memory of one server during an import of 62 million 16-byte rows | 81 MB |
| With 65 million rows under bulk puts; with four snapshots too | 168 MB; 239 MB |
| Disk space of 10,000 scattered rows of 512 and 256 bytes on 49 servers, once idle | 1.23 and 1.45 times their symbols |

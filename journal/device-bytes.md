# Device bytes per update

The target was half the bytes per update. It is missed: the gain is 16% to 22%.

`benchmarks/storage/measure_device_bytes.py` gives 49 servers the symbols and the PREPARE rate of the scale model, with Zipf 1.1,
and counts the sectors of a loop device for 120 s after 90 s of warm-up. Both builds ran at the same time, on separate devices,
once per row.

| File system | Before, KB per update (per holder) | After |
|---|---|---|
| ext4 | 237 (14.8) | 185 (11.6) |
| ext4 without a journal | 282 (17.6) | 237 (14.8) |

The first attempt summed `write_bytes` of `/proc/PID/io`, and reported 397 KB before and 456 KB after. That counter charges pages
when they are dirtied, and overstated the device's traffic by up to 93%.

The whole gain comes from padding log batches to the device's 512-byte sectors instead of 4 KiB, which takes a PREPARE from 8.2 KB to
4.6 KB. That had been [rejected](write-latency.md), because a device with 4 KiB physical sectors rewrites the end of the previous batch. But slots
already share blocks with symbols that the log does not hold, and the logs of etcd and PostgreSQL rewrite their last block too.

What remains per holder, by calculation: 4.6 KB for the PREPARE, about 2 KB of fold images, 3 KB of slots, and 1 to 2 KB of index pages and
checkpoints. Without a journal, a sync also writes the inode's block, so the PREPARE alone is about half of the old total. None of these was built:

| Option | Calculated gain per holder | Cost |
|---|---|---|
| Fold only just before each checkpoint | 1 to 2 KB | Hot rows keep thousands of deltas |
| Write folded slots out of place, with no image in the log | 2 to 3 KB | Free-space management, and an index page for every read |
| Write slots with sector-aligned direct I/O | 1 KB | A read of both boundary sectors, and no merging of rewrites in the page cache |

## The physical sector

Padding to the logical sector was unsafe. A device with 4 KiB physical sectors rewrites the end of the previous batch, and a power loss may destroy that whole sector,
with acknowledged records, on all holders at once. Batches now use 512 bytes only if sysfs reports that physical size, so the gain above applies only to such devices.

## Version 0.5.0

One shorter run on ext4 with 512-byte sectors, of 60 s after 40 s of warm-up, gave 292 KB per update for 336c6ad and 247 KB now, or 16% less. The logs
were probably still being filled with zeros.

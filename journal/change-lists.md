# Change lists at 100,000 updates/s

## Problem

Every plan reply listed the rows that had changed since the host's last reply, at 16 bytes each. With 50,000 updates/s per group and 512 hosts, that is 410 MB/s per group, by calculation.
A host that missed more than 65,536 changes, or 1.3 s, lost all its rows of the group.

## Options

Only the chosen one was built. The other figures are estimates.

| option | verdict |
|---|---|
| Remove the repeats within a reply | About half of the bytes at Zipf 1.1, and no gain for uniform updates |
| ... and send sorted, delta-coded hashes | About 13 times fewer bytes, but still hosts times updates |
| The leader tracks which host caches which row | A write to shared memory for every planned row, and a test of every change against every host |
| Validate each hit by its stamp, and delete the lists | A successor knows no earlier changes, so every takeover would empty all caches, even of a frozen table |
| **Lists while the log grows slowly, and stamps otherwise** | Chosen |

A missing list is no longer an error. The cache records where the gap ends, and lists each older entry with its own cursor. The same rule covers an entry whose hash slot has changed,
so the cache's hash collisions cost no token any more. A restore used to appear as a gap, and is now declared in the reply.

- **The token bucket counts the log's growth, not the listed changes.** Eight clients of one host each get an eighth of the changes, so a limit per connection would not bind.
- **The leader needs a longer memory than its log.** An entry's stamp does not advance, so with 65,536 changes every cached row would be read again every 1.3 s. Forgotten changes go to 524,288 hash slots, or 4 MB per planner.
  Rewriting the stamp of a validated entry would remove the remaining false misses, at the price of a copy of the row. That is not built.
- **Only a lookup's first request offers an outdated entry.** Otherwise the leader would tell a retry to wait for its own earlier read.

## Results

Three `replica3` servers, 16 clients with a cache each, 50,000 rows/s in lookups of 64 ids, and 50,000 updates/s, both at Zipf 1.1 over a million rows. Two alternating runs on 4 shared cores:

| | the coordinators' TCP output, MB/s | cache hits |
|---|---|---|
| 3154416e | 11.4, 10.1 | 6.8%, 7.0% |
| With stamps | 3.3, 3.6 | 7.1%, 6.9% |

That output includes the plans and the traffic to the servers. Hits are rare because the hot rows change all the time. Nothing was measured with 512 hosts, or on a leader's planning rate.

## Costs

Above 4,096 updates/s per group, a takeover empties the caches. A changed row is copied before the leader refuses it. Concurrent lookups of a changed row share a read only if one planner validates them.

# Rebuilds by transfers

## Problem

A catch-up decoded each symbol through a plan, 16 at a time, and logged it. Without a budget it made 22,000 to 90,000 symbols/s. Under saturating lookups it had
3% of the tokens. A server that returned after the replacement delay stayed a spare, with a whole copy of the position that an empty server was rebuilding.

## Options

| option | verdict |
|---|---|
| Larger planned batches | Rejected by reasoning. The leader admits a background plan only if all its reads fit into idle rounds, and each symbol keeps its own read, reply and log entry. |
| Copying files | A coded position has no peer with its files, and slots are checksummed per store. |
| **Buckets from one recovery set, at a stable index** | It needs no plan and no pin: the server has the delta of every later commit. Digests rely on the same fact. |
| Transfers for every repair | A missing delta needs the symbol at the leader's commit index, which only a plan's pins give. So the planned decode stays, for single symbols. |

The tokens come from the sources' maintenance rounds, so the leader's scheduler did not change.

## Measurements

`benchmarks/rebuild.py`, with all nodes on 4 cores and one ext4 disk of a VM at a load average of 70 to 260, built with `-O2`. The peers' files are not in the page cache. Each time includes 0.2 s of heartbeats and views.
The earlier figures are single runs. `fio` wrote 2,550 MB/s and `iperf3` sent 2,990 MB/s over the loopback interface, so the target of half the limit is 1,275 MB/s.

| case | before, symbols/s | after, symbols/s | after, MB/s |
|---|---:|---:|---:|
| `replica3`, 250,000 or 500,000 rows of 4 KiB | 22,000 | 149,000 to 200,000 | 620 to 830 |
| `replica3`, 12 million rows of 16 B; before, 1 million | 90,000 | 5.6 to 8.0 million | 360 to 510 |
| `simplex7`, 110,000 symbols of 4 KiB | 23,000 | 95,000 to 147,000 | 400 to 610 |
| `replica3`, 500,000 scattered rows of 64 B, which are logged | 39,000 | 152,000 to 303,000 | 16 to 31 |
| `simplex7` at a budget of 5,000, beside `bench --in-flight 8 --workers 8` | 1,280 and 1,820 | 1,590 to 1,660 | |

The last case shows a bound, but no gain. The reserved share is 1,875 symbols/s, and the reported bound assumes 1,500. Its load probably did not use the whole budget on these cores: an earlier measurement of the old
code under that load had 525. The server's CPU time per GB of 4 KiB rows fell from 3.3 to 0.8 s, and its peers' from 4.3 to 0.6 s.

**The target is missed.** With 4 KiB rows the server's storage thread takes 0.63 s per GB and its protocol thread 0.39 s. Over half of the former is the kernel's allocation of the page cache and its copy, so direct writes would be the next step.
With 16 B rows the protocol thread takes 96 ns per symbol of 64 stored bytes, of which the row's verification is about a third. Half the disk's speed would need 50 ns.

### The bound, and the lookups' latency

In the simulator, with lookups that took 81 to 97% of the tokens:

| case | budget | duration, s | first reported bound, s |
|---|---:|---:|---:|
| The default code, one of 225 servers, 6,300 symbols | 100 | 23 | 45 |
| The default code, a zone of 75 servers, 2,025 symbols each | 100 | 101 | 2,520 |
| `simplex7`, three servers, 4,011 symbols each | 1,000 | 43 | 61 |
| `simplex7`, scattered rows, 6,700 symbols | 1,000 | 17 | 29 |
| `simplex7` with a snapshot, 12,900 symbols | 1,000 | 28 | 44 |

A later report was up to 1.3 s too early.

With `replica3` and rows of 4 KiB on a busy VM, the table has the median of each 100 ms's slowest lookup, in two runs each. With `tbf`, all traffic shares one queue.

| link | without a rebuild, ms | during planned decodes, ms | during transfers, ms |
|---|---:|---:|---:|
| Loopback | 4.5 to 5.3 | 4.5 and 4.9 | 5.9 and 7.3 |
| 1 Gbit/s | 3.0 to 4.0 | 12 and 13 | 25 and 25 |

At 1 Gbit/s both rebuilds fill the link, so the longer queue gains nothing there.

## What failed

- **Reserved rounds alone guaranteed nothing.** The simulator's rebuild kept its bound under saturating lookups, and a real one made 561 symbols/s instead of 1,875. A real server under full load always lags a little, and a
  lagging server keeps its reserved rounds as spare ones, which background work gets only while no read waits. The first guess was that the transfers' size had collapsed. With a longer queue for tokens, the next run made 39
  symbols/s. A transfer now takes a spare round after every seven reads that pass it.
- **A prefix of finished transfers as the end of the compared stripes.** One stalled transfer then kept the server from copying its current symbols to snapshots: 314 pending repairs instead of 14. The queue now answers per stripe.
- **Transferring every bucket that is empty in the store.** After a crash its symbols can all be retained deltas, and 143 were transferred where 3 differed. Those buckets compare their tags.
- **Folds ahead of the transfers,** by reasoning: the first one makes a created table's bucket packed, so all its other symbols would be logged. The server discards those deltas instead.

## A catch-up with nothing to repair

`DeltaLedger::visit_deltas` took an empty sorted list for an outdated one, and scanned an empty hash map's capacity for each bucket. With 500,000 scattered rows, the catch-up fell from 3.3 s to between 0.5 and 0.65 s.
With 2 million hashed ids, the time from the start command to the status was 14.8, 5.2 and 3.7 s, and with consecutive ids 2.3 to 4.1 s. Those runs shared their cores with a simulation, and include the replay of the log.
The time is still linear in the buckets that are not empty: each is listed
and compared. Digests of ranges would remove that, but replicas share only some buckets with each peer, so the store would need a digest per range and pattern.

## A returning server

The view records the replaced server and the epoch of its replacement until the next promotion. A server whose own view is older than that epoch still has its store of that position, and has not had it back. So one
comparison covers a server that was a spare elsewhere and one that flaps, without a timer or a leader's memory. The exchange takes two views, like a drain and a replacement, and the server catches up like any evicted one.

That comparison missed a server that fails before it has stored the view of its return. In the simulator, one that lost power at that moment restarted the spare's rebuild in five of five cycles. Its second replacement now
records an epoch that no stored view precedes.

## Dirty pages of an import

Nothing waited for the writeback that an import started. It now waits once 8 MiB are in progress. Two rebuilds of 1 GB took 1.50 and 1.64 s with that, and 1.46 and 1.55 s without. Its gain on a slow disk has not been measured.

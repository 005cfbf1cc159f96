# Full disks

## Problem

All servers of a group fill at the same rate. At `ENOSPC` each exited, and could not restart, because opening a store writes a
checkpoint. Dropping the table needed running servers.

## Options

| Option | Verdict |
|---|---|
| Only retry failed jobs until space returns | The drop that would free the space queues behind them, and needs the log |
| Open without writing | Reads survive, but no commit index becomes durable, so the leader stops using the server |
| Refuse writes below a fixed amount of free space | Does not survive another program on the disk |
| A fixed ballast file, as in CockroachDB | Must cover 32 MiB of deltas three times, on each of 480 local servers |
| **A headroom, and a reserve file that follows the store's obligations** | Chosen |

The headroom stops writes before any fails. The reserve covers the next checkpoint and the deltas that are not folded. It is
released 16 KiB at first, doubling, because whatever filled the disk takes the rest.

The first estimate counted the log and three times the retained deltas as used. By calculation, a burst of 20 MB would then
have made an empty 64 MiB disk "full". Transient bytes now only pause writes and trigger a compaction; the error is reserved for space
that will not come back.

Subtracting the retained deltas once was still too much, since most of them change existing symbols. On 64 MiB disks, puts
failed after 26,505 rows, against 27,982 now.

A pause that only the leader announces arrives up to two heartbeats late. In the simulator, an unthrottled writer
overran an 8 MiB disk in that time. Each primary now also bounds its PREPAREs in flight by its own disk's space.

Imports do not use the reserve. Servers that share a disk each see all of its free space, so their early checks can pass
together. An imported run that meets `ENOSPC` marks its bucket as lost, and the import leaves that server out.

## One full server, or all

Refusing every row of one full server would stop 28% of the writes, where the old code lost one server and went on. Evicting
every full server would remove 39 of a group that fills evenly, and they would miss the drop. The leader therefore evicts a full
server only while at most f are low on space. An evicted one returns for each new catalog, which may free its disk.

## An exhausted reserve

In seed 4088014 one fault took all that a server's reserve released, and a job failed just before a second fault gave the disk its headroom. No reserve is large
enough for that, nor for more than 4 GiB that vanish between two measurements.

| Option | Verdict |
|---|---|
| Let the reserve follow the pending bytes on large disks too | Costs an allocation per burst, and another program can take what it releases |
| Reopen the store at `ENOSPC` | Opening needs space, so reads would stop |
| **Repeat the job, and hold back the later ones of its queue** | Chosen. A full disk is then a slow disk, which the protocol already survives |

The reserve now only keeps drops and restarts prompt. Two jobs were not repeatable: a checkpoint consumed its captured state, and `sync_files` forgot its files before it had
opened them. A server does not report the wait as a stalled sync, because the leader would mark all members unreachable and plan no reads.

Simulated disks are unlimited again, a fault can exhaust all reserves at once, and any stop for lack of space is a violation.

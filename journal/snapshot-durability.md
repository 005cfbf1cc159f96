# Snapshot durability

## Problem

Release 0.4.0 lost acknowledged data within f in three ways. Each time, the leader or a primary counted a server that lacked the data.

| loss | how it was found |
|---|---|
| The repairer discarded the repairs of a sealed but unpublished snapshot, because the table was not visible yet. The server was promoted, and the next one rebuilt. | Seeds 2089889 and 2059882, and all 64 rows of a snapshot on a real cluster |
| A repair on an in-sync server marked the snapshot's symbol as lost, and no report said so. | By reading |
| After a restore, a delta is based on the snapshot's version. A holder without the restore's last view took it for superseded, dropped it, and answered "durable". | A proxy that delayed that view |

The sharing invariant was spread over five classes, and no model had snapshots.

## Decisions

**One class, `SnapshotSymbols`,** replaces every stored symbol, so it alone copies, loses, looks up and restores.

**A server with any pending repair is not a copy.** The alternative was a flag for lost snapshot symbols only. It would have missed corrupt symbols and
the lost source of a restore whose snapshot is dropped. The general rule reuses the flag of missed imports. A new leader assumes the flag of every silent
member if the group has a snapshot. It does not do so without one: with replication, one row with too many silent holders would then prevent all evictions.

| Does a catch-up wait for snapshot symbols? | verdict |
|---|---|
| Always | One undecodable snapshot keeps every restarted server out for good, and an unpublished one until its publication |
| Never | Each promoted server would refuse snapshot reads for a while |
| **Unless the snapshot is unpublished, or its last decode failed** | Chosen. The server is then promoted, but still counts as out for evictions, and status still shows its pending repairs |

| When does an in-sync server copy its symbol for a repair? | verdict |
|---|---|
| After the decode, if the new symbol needs it | The read of the old symbol would have to survive the cancellation of its batch |
| **Before the decode, for every snapshot that shares it** | Chosen. It can make a copy that was not needed, and costs one token |

Unlike a fold, a repair can run before the server has applied the commits before the cut. The copy therefore needs an applied index in the cut's epoch. The
model fails without that (`COPY_WITH_WHOLE_LOG`). The copy also has to reach the base of the first delta after the cut, so a symbol with a gap is never copied.

**A holder refuses the PREPAREs that it would drop.** A trial fix refused those from a later epoch during a pending restore. That names one cause. The general
rule covers it, and an assertion checks after each PREPARE that the ledger has its bytes. A delta that really is superseded can never commit, so its refusal costs nothing.

Reading the conditions of a final restore showed one more gap: a commit that was rolled forward did not raise the inherited index, so the restore could become final before that commit
was stable. It now does. No seed or script had shown it.

A later seed found that a snapshot could hold a row beyond its own end. Its entry was written, the table grew, a write to an added row was prepared during the pause, and a new leader rolled it
forward before the group had its cut. A restore then kept that row, which a rebuilt server would have set to zeros. A resize, and likewise a new optimizer state, now waits for the seal. Copying the table's size at
the seal was rejected, because a group that the table grows into has a final cut from the start.

The new assertion of I2 on the server aborted two seeds. In the one that was traced, a heartbeat repeated log entries that the server had applied and reported as durable, and their deltas became missing. It had
apparently folded them in between. A server now ignores the entries at or below its applied index, unless they precede its rejoin.

## Model

`snapshots.pml` is separate from the replication model, whose larger instances already do not finish. Its three small instances have 0.3 to 1.0 million states, and each of its 15 rules fails one when removed.
A restore with two evictions and three writes has 21.7 million states and no violation. Wrong guess: removing `REPAIR_WITHIN_VIEW` at first failed nothing, because a refused read is safe and the repair
counted as the one permitted fault. That led to the property `has_no_hidden_loss`.

The simulator read snapshots only through plans, which avoid a server that refuses. It now reads each snapshot's symbols from every server.

## Disk space

With 24 snapshots, one 4 KiB delta becomes 25 symbols, each in the log and in a slot. The admission counted one, so folds exhausted the reserve, and did so again after each restart.

| option | verdict |
|---|---|
| Multiply the pending bytes, and so the reserve | A holder with less space than the primary still overruns. The reserve would take gigabytes |
| Only postpone the folds whose copies do not fit | The retained deltas can take the space that their own folds need, so a nearly empty disk would be "full" |
| **Admit writes by the worst case, and postpone such folds** | Chosen. A disk whose pending bytes alone leave no room reports full |

Postponed folds at first advanced only every 5 s, and a put timed out after 20 s instead of failing with `DiskFullError`. The copies waited in the write buffer for its idle timer, and counted
against the space. The store now flushes and compacts when those bytes exceed the unused space.

One seed in about 17,000 stopped a server when all disks filled. The fault had cut an unlimited disk to 1 MB at once, and above 4 GiB of free space the reserve does not follow the
pending bytes. Simulated disks were cut to 1 GiB, until the store learned to [wait for space](full-disks.md#an-exhausted-reserve).

The abort near a full disk was an assertion that repeated the admission check. Free space changes between two calls, so it now asserts only what invariant I3 needs.

## Servers without views

A replaced or evicted server gets no FENCE, so it never learned of a drop. Erasing it at the replacement was rejected: its disk is the last resort after more than f losses. The leader now sends it the catalog.
That replaced the rule by which a full server rejoined once for each catalog.

After an expansion, a server's decoder kept the topology of its start. It refused tables with more groups before sending anything, so it never asked for a newer one. It now gets each topology that the server gets.

## Btrfs

`btrfs` frees an extent only when all of it is overwritten. With copy-on-write turned off for the directory, 69,952 random overwrites of a 562 MiB table on a 1 GiB disk left 570 MiB used. Files that
an earlier release created keep copy-on-write until the server is rebuilt.

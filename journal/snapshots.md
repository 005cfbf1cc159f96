# Snapshots

## Problem

The only backup of an 8 TB table was an export that mixed points in time. All options without a test result were rejected by reasoning.

## The cut

Commit indexes are renumbered by each leader, so the cut is an epoch of versions. Two things break the obvious rule that a catalog change is the cut:

- A prepared unit survives a view change, so a version of the old epoch can commit after one of the new. The view with the cut settles all earlier epochs.
- A later leader rolls an aborted delta forward, which would change a published snapshot. Waiting for stability with writes paused takes up to
  an eviction timeout. So writes resume first, and a third step records in etcd that the cut is stable.

## Storage

| Option | Verdict |
|---|---|
| Retain the deltas | Bounded by 32 MiB |
| Copy into the newest snapshot only, and read through a chain | One copy per change, but dropping a snapshot must merge it into its predecessor |
| **Copy into every snapshot that lacks the symbol** | Chosen. A drop deletes one file. |

Digests of a snapshot cannot come from memory, since each server has copied other stripes at any moment. None are needed: the versions in a
repaired symbol show whether the snapshot differs from it. A member that is catching up must not copy its stored symbol, which may be older than
the cut; it marks the copy as lost.

## Restore

| Option | Verdict |
|---|---|
| The client puts the old rows | Hours at 2,000 updates/s, not atomic, and cannot make a row unwritten |
| A writable clone takes the table's name | Chains of frozen tables that are never freed |
| **A range of epochs becomes void** | Chosen. Constant time, with a background copy. |

A newer snapshot would share symbols that the restore replaces, and a rebuilt server could not tell which from the versions. As in ZFS, only the
newest snapshot can be restored.

## Tests

One writer puts increasing numbers into two groups, so each snapshot must equal a prefix of them. 300 seeds of 12 creations, restores and drops,
with power losses of leaders, and empty and old disks, passed; CI runs 30.

With snapshots in the random workload, 5 of the first 300 seeds failed. After a table had grown, a repair marked the snapshot's symbol of an added
stripe as lost. No decode accepts a stripe beyond the snapshot's end, so the server never finished its catch-up. Such a symbol is now set to zeros.
Writing that workload also showed that a snapshot whose creator died after the seal was never dropped.
Afterwards 2,000 seeds passed, and each of the five planted snapshot bugs failed within 40.

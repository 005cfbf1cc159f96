# Keeping the catalog from going backward

## Problem

Three reproductions: a creation that waited in a paused leader's socket re-created a table after its drop; a deposed leader
listed its old catalog while etcd was down; and after etcd restarted from an old directory, a new table got a used id and
returned the other table's rows.

## Late requests

| option | finding |
|---|---|
| Refuse requests at a leader that is not confirmed | It can pause again between the check and the swap |
| Apply a request only at the generation that its client saw | 300 concurrent creations need on the order of 300² attempts |
| Keep the creation ids of dropped tables | Does not cover renames, and grows without a bound |
| List the last 256 changes, and refuse requests older than the list (built) | One more round trip per change, and 2.3 KB per catalog |

A retry that fails is listed too. Otherwise "already exists", a drop, and then the first copy would create the table.

## Old etcd content

Comparing generations is not enough: a group that missed a change can continue an old catalog to a higher generation. The same
list identifies ancestors, so coordinators and servers adopt only descendants.

Refusing alone would turn an old directory into an outage, although the running leader has everything. So it writes its catalog
and view back. A standby does not do that from the servers' copies, because an empty etcd may be the wrong endpoint, and two
etcds could then elect two leaders. That case takes `cluster rebuild-metadata`. It raises the epochs, the generation and the
next table id by 1,024, since a silent server may have seen a change that never completed, and evicts silent members, since
such a change may have been a drop.

## etcd's size

Each change rewrote all entries, and etcd keeps at least 1,000 revisions and compacts every five minutes. One key per table
needs transactions and range reads in the store's interface and in the simulator. Compaction by the coordinators would discard
the history of other users of a shared etcd. A head of at most 32 entries over a base needs only single-key swaps, and also
shrinks the leaders' polls.

One run each on 3 servers, with 8 client threads and names of 255 bytes:

| after | database, 0.3.0 | database, now | data directory, 0.3.0 | data directory, now |
|---|---:|---:|---:|---:|
| creating 1,016 tables | 217 MB | 15 MB | 473 MB | 143 MB |
| then 740 creations and 740 drops | 783 MB | 34 MB | 1,616 MB | 162 MB |

128 MB of the directory are two preallocated log files.

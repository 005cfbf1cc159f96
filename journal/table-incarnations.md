# Table incarnations

## Problem

A write had to fail if it was called before a restore, and succeed if it was called after it, with any handle. Nothing in such a write says which it is, so the client inferred it from clocks:
a view at most 1 s old, the age of up to 33 restores in each view, a history of generations, and waits of 0.6 s before and 1.1 s after each restore. Three known issues remained, and
[each](bug-queued-write-applies-after-restore.md) [fix](bug-slow-write-cancelled-after-restore.md) had moved a limit. The contract was also weak: a trainer that missed the restore applied its next gradient to the restored rows.

## Decision

The caller declares it. A write names its handle's incarnation, and a primary accepts only its own. The incarnation is the catalog generation of the last restore, which the catalog already stored, so no format changed.
A later incarnation than the primary's is retried, which makes every version mismatch final without a look at the view. Only a read of etcd tells such a write from one whose restore a cold copy has undone.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who continues without a call | All handles of the restoring client | Only the restoring handle: a module, its optimizer and its states have several |
| Scope of a refresh | One handle with its states, or the client with `accept_restores` | One value per client and table: `open_table` or a lookup of an added row would revive another thread's handle |
| A stale handle | Fails until it is refreshed | Failing once: a loop that logs errors would continue with a model from before the restore |
| The error | A new one | `kCancelled`: programs that ignored it would lose every later write silently |
| A forked or unpickled copy | Keeps the original's | The current one: it opens lazily, so the result would depend on when it was first used |
| Handle or client, if they differ | The later catalog read, and the greater value if the reads overlap | The greater value: a cold copy lowers it |

A write takes its incarnation before its arguments are converted. One that a generator yields after its own client's restore now follows that restore.

## Checking the snapshots

Each table's check opened a connection to every server, and waited 1 s for one that the client could not reach. The checks now run at once, over shared connections.

| Restore on 7 servers | Before | After |
|---|---|---|
| 200 tables | Timed out after 5 s | 0.3 s |
| 26 tables with Adagrad, one server unreachable for the client | Timed out after 30 s | 1.2 s |

Each is one run of an -O1 build on three shared cores. The requests still number tables times servers.

## Wrong guess

A paused server seemed to test the unreachable one, but the leader takes it out of the lists after the lag timeout. The test turns failure detection off.

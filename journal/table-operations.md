# Who finishes an import, a snapshot or a restore

## Problem

In release 0.4.0 the client took every step. Reproductions showed what that costs:

- A restore that timed out in a paused leader's socket was applied after its repetition: rows read 1.0, not 3.0.
- A killed `table restore` left the table marked as being restored. The advised repetition discarded the later writes.
- A dead trainer's pending write landed after the restore had returned, in about 85 of 256 rows.
- A call compared only generations, so `rebuild-metadata`, which adds 1,024, acknowledged a change that it had lost.
- Two classes expired entries, and one dropped a healthy snapshot after 30 s. Each lease renewal wrote a view in every group.
- A checkpoint of 26 tables took 5.2 s and had 26 instants.

Options without a number were rejected by reasoning.

## The owner

| where an operation's state is | verdict |
|---|---|
| A list of operations in the catalog | A second copy of what the entries' states say, and a migration for the unfinished ones of 0.4.0 |
| **The entries themselves** | Chosen. The entries of one operation change together, so the generation of their last step identifies it, and a step that names that generation happens once |

| how the owner learns of a group's progress | verdict |
|---|---|
| Read the group's view from etcd | A stored view is not installed yet. Its leader still commits, so the seal would not mark one instant |
| Embed a client | Ties the coordinator to the client's links for one message |
| **Ask all coordinators; only a leader answers** | Chosen |

A leader answers once a majority of its servers has the view. Before, a change counted as applied when only the leader had it, although a rebuild
finds only what servers have.

A snapshot that times out now has an unknown outcome, where it used to fail for certain: nobody but its client could publish it. An import
keeps a certain outcome by abandoning itself at the timeout and reading what that found.

## Late requests

| option | verdict |
|---|---|
| A new leader changes the catalog, so that its predecessor's swap fails | Misses a request that the network delays, and writes a view in every group at each takeover |
| A restore names the previous restore | Fixes one command. A late `BeginImport` would still abandon its repetition |
| **No request changes an entry that is newer than its base version** | Chosen. One comparison after the edit covers all commands. A live client reads the catalog again and sends a new request |

## Abandoned or dropped

A creator that found its snapshot missing created it again, also if it had been published and another client had dropped it. The catalog has no
tombstones, and a leader's memory does not survive a takeover. But it keeps the code of its last 256 requests. A snapshot's creation id is now its
request's change id, and an abandonment changes that code to "try again". No format changed.

## Writes across a restore

Each write names the table's `restore_generation`. The primary checks it on arrival, and again when it applies the write, because a write whose
commit was paused is aborted and applied anew. The catalog's field serves, not the group's final cut: every active member has that catalog before
the cut can become final, so no primary accepts a write from after the restore under the old number and refuses it later.

`RowWrite::since` looked sufficient, but it must not change while an attempt is in doubt, or an add could apply twice.

A live client that is refused must tell whether its call or only its handle preceded the restore.

| option | verdict |
|---|---|
| Fail the call if a reply shows that it came first | The first design. A process that was paused just after sending had no such reply, and applied its write after the restore |
| Ask the leader before each write | A round trip for each call |
| Compare the call's age with the restore's | A stopped clock applies the write |
| **Name the generation of a recent view, and let the restore outwait older views** | Chosen. The call never changes its generation, so safety needs no clock |

The restore call takes 1.1 s longer, but writes resume as before. A writing client asks for at most two more views per second. A lifetime of 500 ms added a
round trip to a write after a pause of that length, 81 instead of at most 70 ms in `FirstWriteOpensNoPeerLink`.

The simulator's abandoned write could start after the restore's catalog change, and relied on being refused once. It now succeeds at once, which is
right, so the workload sends it only before that change.

Reporting the ended writes as successful and then discarded would spare the trainer an error, but needs invented versions, and is wrong for a compare-and-set.

In 0.4.0 each group resumed writes when it had switched. A write could then survive in one group while a later one was discarded in another. Now
all resume after the last, at the price that one unreachable server pauses the table in every group.

## Measured

26 tables with Adagrad state on 14 servers in two groups, on a busy 32-core machine, three runs:

| | wall time |
|---|---|
| Snapshots of all 26 | 0.31, 0.29, 0.30 s |
| Restore of all 26 | 0.30, 0.30, 0.28 s |
| Snapshot of one | 0.27, 0.28, 0.27 s |

These restores did not yet wait for views to expire. Most of the time is waiting for the leaders' ticks of 50 ms.

# Names in lookups

## Problem

Two wrong answers came from handles that follow names.

- While 26 tables were replaced by 26 renames, 132 of 224 `get_many` calls mixed two model versions.
- A name that had left a pool was recorded for 256 changes of the catalog. If a leader of that pool served without etcd for longer, a replacement succeeded while readers still got the first table.

## The invariant

*A lookup resolves all of its names in one catalog, and that catalog has every acknowledged change of those names.* `pool_names.pml` checks both halves with one reader.

## One catalog

A command that renames several tables is not enough. Groups apply a catalog at different times, and a lookup of `a` alone refreshes only that handle. The next `get_many` then reads the new `a`, and the
old `b` from a group that is behind.

| option | result |
|---|---|
| Add the name's generation to the range that each plan carries for restores | Rejected on paper. A lookup of a renamed table and an unrelated one would wait until the other's pool has reached the rename, so reads would stop whenever one pool lacks etcd. |
| Pause all groups for the rename | Rejected on paper: a failed pool would stop the others' reads. |
| Each binding knows the catalogs in which it holds, and a lookup whose bindings have none in common lists the catalog first | Built. Leaders and plans do not change. It costs one list after a change, and an intersection per table. |

The range needs no new field. It begins at the entry's generation, and reaches at least the latest generation of any entry in the same list.

## Every acknowledged change

| option | result |
|---|---|
| When a record expires, make every publication wait for its pool | Rejected on paper: with one pool down, a new leader of another could never publish again. |
| Remove confirmed records during the next change | No further etcd write, but an idle cluster keeps them until the pool fails, and they then block calls. |
| The pool's operation leader removes them once its groups have applied them | Built. One more change of the catalog, at most once per second and pool, and only with several pools. |

The record is now exact, so the rule by which a client named the pool of a table that it replaced was deleted from renames, imports and backup imports. Beyond 1,024 records, a pool's are merged into one that
matches every name, which can only make a call wait. `released_names` got the same bound, since one command can now release 1,024 names.

## Wrong guess

The restores' generation ranges looked like the one mechanism for both problems. They cannot tell a reader that a newer catalog exists, so they would not have fixed the second.

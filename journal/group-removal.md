# Removing a group

## Problem

Groups could only be appended. Every catalog change waited for all groups of its pool, the first group led the pool's operations, and a server's identity was its index and its group.

## Where the state lives

| option | result |
|---|---|
| Only in cluster.toml | Coordinators get a new file one at a time, so one could place a table in the group while another has stopped waiting for it. |
| Only in the catalog | Clients route to the operation leader before they have a catalog, and `cluster up` needs to know which nodes to start. |
| Closed and retired in the catalog, and then removed in the file | Built. The group applies its own retirement before anybody stops waiting for it, so it is harmless even if its nodes are never stopped. |

`group_removal.pml` has five rules, and fails without each. It was written after the code, and changed nothing in it. The least obvious rule is that a retired group lists no cached catalog.

## Servers that change their group

Keeping a server's name, port and directory would need a node that erases its own store, and a client with an old topology would reach another server at a known address. So the old entry is marked as removed, and a new one is
appended. Nodes and groups are still only appended, and the same step turns spares into a new group.

## Clients that have missed it

A client file, or an idle client, may know only the coordinators of group 0.

| option | result |
|---|---|
| Remove all of the group's coordinators | Such a client never finds the cluster again. |
| Move them all to another group | Their number grows with each removal, and `expand` would copy it to new groups. |
| Keep them as nodes that only redirect | A new role, and a removed group that still has processes. |
| Move only the cluster's first coordinators | Built. Every file lists them. |

A client that knows other groups asks them for their topology once a group has been silent for 1 s, over the links that it has. Calls on a table entry with a removed group fail with `kNotFound`, after which the handle follows the migration.

## What failed

- The operation leader moves while coordinators restart. A leader with the earlier file closed the connection of a client that already sent it `AwaitChange`, which would have cost lookups. It now answers BUSY, and the
  first coordinators restart last.
- A parallel import kept its link to the operation leader for its whole duration.
- `remove-host` after a removal read the leader of the removed group, and crashed. The test on deployed hosts found that.

## Not built

A group that is down cannot be removed, even if its tables are dropped: it might return and serve them. A removal takes at least 30 s if it moves a table, because the source answers retried writes for that long.

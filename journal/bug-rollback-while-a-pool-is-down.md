# etcd goes back while a pool is down

A change is acknowledged once its own pools have it. Suppose that pool Q has missed a creation in pool P, P goes down, and etcd returns to a copy from before. No server of Q contradicts that catalog, so
Q continues it, and gives its next table the same id. This was only a suspicion until `RollbackWhileAPoolIsDown` showed two ways to lose acknowledged tables:

- P's servers refused the catalog, as they should, and the error advised `rebuild-metadata`. The rebuild took two tables with one id for unacknowledged ones, and dropped both.
- After 256 changes in Q, the catalog passed for a descendant of P's, and P's servers deleted the table.

| option | result |
|---|---|
| Wait for all pools before an acknowledgement | A failed pool would stop all changes. |
| Give each pool its own table ids | Removes only the collision. P's renames and resizes would still be lost, and `next_table_id` tells nodes which tables were dropped. |
| Let each pool decide on its own tables | Built. |

The catalog records for each pool the last generation that its coordinators stored, and a server lets none decrease. The pool that stores a change has also applied it when it is
acknowledged, so it can never lead in the other history and raise its generation there. If the pools' catalogs are not of one history, the rebuild takes each pool's tables from its own groups. It refuses
if two then share an id or a name: the row hashes cover the id, so neither can be renumbered. The pool that serves can export and drop its table.

The first attempt recorded the last change of each pool's *tables*. A call in Q that replaced a table of P then raised P's generation in the wrong history, and the table was lost again.
A migration between the two pools that is in progress at the rollback was not examined.

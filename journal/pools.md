# Pools

## Problem

A cluster had one layout. A trained table belongs on replicas and a large frozen one on the code, so a team needed two clusters, and no call could span them.

## Where a layout lives

| option | result |
|---|---|
| A generator matrix per table in one group | Rejected on paper. A view has one skip limit, member state and stable index, so a server that `replica3` cannot evict would block the coded rows too. |
| Pools that share server processes | Rejected on paper. A server's round gate follows one leader's term and clock. |
| Pools with their own groups and processes | Built. No invariant of a group and no data file changes. |

## How nodes learn their pool

The first design replaced `ClusterConfig::code`, `read_budget` and `layout_server_count` by a list of pools, which makes every use name its pool. It touched about 75 files in
one step, and was dropped for that reason. Now those fields describe the *own pool*, and `narrow_config` makes a server's or coordinator's copy describe its group's. The cost: client code that
reads `config.read_budget` silently gets the first pool's. The simulator's pools draw their budgets independently, to expose that.

Views store a hash of the encoded `Topology`. So the first pool stays in the old fields of that message and of cluster.toml, and the new fields are empty in a cluster with only the pool `default`.

A coordinator that has missed `set-read-budget` adopts its group's budget and revision from etcd, but keeps outdated budgets of the other pools. So a client takes a known pool's budget only from that pool's coordinators.

## Keeping a failed pool out of the others' operations

The leader of group 0 took all catalog commands and waited for all groups, so a failure of any pool would have stopped all creations, imports and snapshots.

| option | result |
|---|---|
| Keep one operation leader, and wait only for a table's groups | A failure of the first pool still stops everything. |
| Elect the operation leader among all coordinators | A second election, with its own fencing. |
| The first group of each pool | Built. The steps were already idempotent and stored in the catalog. An operation on several pools belongs to the lowest. |

Three consequences were not obvious:

- While etcd is down, a leader answers a list from its cached catalog, which was safe because every acknowledged change had reached every group. Now only its own pool's have. The client asks one leader of each
  pool, and takes the newest catalog (`Pools.AListWithoutEtcdHasTheAcknowledgedChangesOfEveryPool`).
- A rename or import that replaces a table of another pool must wait for that pool too, or readers that follow the name keep reading the old table. A generation per pool in the catalog would have
  told the leader which pools to wait for, but an unrelated change in a failed pool would then block the call. So the client names the pools.
- A lookup on several tables intersects the ranges of catalog generations of its plans. After a restore in one pool, the others must reach that generation, so the operation leader still sends its progress requests to all groups.

## A name that leaves a pool

Naming the replaced table's pool was not enough. With that pool's leader cut off from etcd, the first replacement had an unknown outcome. Its repetition replaced only the new table, so it
succeeded while the old pool still served the first one.

| option | result |
|---|---|
| Every publication waits for all pools | Rejected on paper: a failed pool stops all imports. |
| The catalog keeps each removal until its pool confirms it | Exact, but a second etcd write and view change for every drop. |
| `released_names` also records the removal of a name from a pool | Built first. The record ended after 256 changes, which gave a wrong answer, so [the second option replaced it](names.md). |

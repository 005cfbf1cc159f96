# Topology commands stopped etcd or the cluster

**Found by** an independent tester (a model).

| symptom | cause | fix |
|---|---|---|
| `replace-host` without ssh, or with ssh failing on a running host, ended etcd's quorum. | It restarted only some members with the renewed certificate, which the others refused. It also tried to start other hosts' nodes locally. | It refuses before any change if it cannot reach a running member or coordinator that must restart. It restarts no member unless it can restart all that need it. |
| A `cluster.toml` from before `replace-host` was installed, and no coordinator could lead. | The checks compared only server counts, and accepted every file in `plan-history`. | The commands refuse a lower `address_revision` than a host's or a leader's. |
| `replace-host` installed another wire version on a running cluster. | Only `deploy` and `restart` checked the version. | Every topology command does. |
| An interrupted `remove-host` of a host without servers could not be repeated. | Only removed servers marked a repetition. | The plan directory's file `removed-hosts` records the host. |
| `replace-host` onto a repaired machine exited with 0, but the server never ran. | The machine's former server had the port, and answered in its place. | The commands refuse a new host on which a node answers at a new address. Disabling such nodes instead would stop a live host that is listed under a second name. |
| Servers that restarted between a failed and a corrected `expand` never rejoined. | They had the abandoned file, and refused coordinators that put the added servers in other groups. | Servers and gateways report a hash of that assignment. Topology commands and `deploy` restart those that conflict, before the coordinators. |
| `replace-host` with swapped names printed "ready". | Any unknown host with a known replacement passed for a repetition. | It must be in `removed-hosts`. |
| `replace-host` back to a repaired machine always timed out. | The etcd member started from the data of its removed identity. | If the other members have a quorum and do not list its address, it renames that data and joins anew. |
| With a member down, `compact-etcd` left the `NOSPACE` alarm. | It returned at the first failed defragmentation. | It skips that member with a warning. |
| After etcd was rebuilt without a dead host, `replace-host` started that host's member as a separate cluster. | Without a quorum, the member took an unused entry of its name for its own. | The entry must have its peer address too. |
| `remove-host` moved the only running coordinator to a dead host. | The placement ignored the hosts' state. | It skips hosts without a running node, and the command refuses if ssh fails on a chosen one. |
| A refused `remove-host` had already drained the host. | The drain preceded the ssh checks. | It follows all checks. |
| A `remove-host` that was interrupted after it had stopped the only coordinator could not be repeated. | The drain needs a leader, and `cluster.toml` was still unchanged. | The command first starts the coordinators of a group that it must drain and that has no leader. Storing the file first would leave the host's nodes enabled after an interruption. |

**Cost.** After a move, an etcd member asks its peers before it starts, which can take about a second.

**Test.** `tests/cluster/test_topology_checks.py` and `tests/cluster/test_host_layout.py`.

# Changing a deployment without breaking it

## Problem

Trials as an operator found that 0.4.0 trusted the plan directory and every host. A backup copy of the directory reinstated retired secrets.
An expansion with a wrong subnet was permanent. One dead host failed every `cluster deploy`, and could not be taken out.

## Outdated directories

| option | finding |
|---|---|
| A revision counter in `cluster.toml` | Misses hand edits, rotations, and two copies that both advanced |
| Ask the running nodes | A stopped cluster says nothing, and a copy from the middle of a rotation still authenticates |
| The digests of every version, checked against each host's actual files (built) | A fast-forward rule. It also sees files that were copied by hand |

All hosts are checked before any changes, because a host that was down accepts the old copy. Two cases keep the current history but
bring back one old file: a node secret may never return to an earlier digest, and no file may have fewer servers than a running
coordinator. A host of 0.4.0 has no history, so its `cluster.toml` is compared only by its server count.

## Undoing an expansion

Servers and clients only append to their topology, so an expansion is final once a coordinator announces it. Rolling that back was rejected.
Instead the order changed: new hosts must answer ssh before the file changes, and new servers must reply before any coordinator starts with
it. Until then, `expand` drops the unannounced suffix when the list no longer has it. Afterwards, `replace-host` corrects an address.

## Moving nodes

A server's identity is its index, so a removed server stays as an entry. Three things were not obvious:

- etcd's member certificate names its hosts, and no authority's key is kept. Keeping it would not help existing plans. A new authority is
  appended to the trusted ones instead, which costs one restart of the members.
- A replaced machine can come back. Its coordinator would push the old addresses to the servers, and could lead at an address that no client
  knows. `address_revision` orders the files, and a server refuses a lower one once a higher one has led. Refusing on every change of the
  file was rejected: after a budget change, an outdated standby is better than none.
- The rolling restart waited for a group that accepts writes, but a group without spare capacity accepts them only after its coordinators
  know the new address. Coordinators now require only the service that the group had at first.

A client that is idle during the move, and then finds all coordinators of its group at dead addresses, cannot recover; it needs the new file.

## An etcd member without data

It cannot tell a new cluster from a replaced disk. 0.4.0 assumed a new cluster if no peer answered, and so reused the old identity with an empty
log, which made etcd panic for good.

| option | finding |
|---|---|
| Start anyway, and erase the data after the panic | Meanwhile it votes with an empty log |
| A marker from `cluster plan` | A pristine copy of the plan on a replacement host has it too |
| Wait until most members say that they have no data (built) | Needs a greeting on the peer port, since none of them runs etcd yet |

The first member to start has no quorum, so the second reads `/members` from its peer port. Members that all have loopback addresses look at each
other's directories instead. The flags for etcd 3.7 follow its changelog, and were tested only against a mock.

## Defaults

0.3.0 and 0.4.0 wrote every default into the file, so no later default reached their clusters. The file now has only overrides. A table with
exactly an old release's keys loses the values that were that release's defaults. A file of 0.3.0 that 0.4.0 has rewritten keeps
`eviction_timeout_ms = 250`, because that cannot be told from an override.

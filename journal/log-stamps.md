# Log stamps, and going back in time by a command

**Problem.** Copies of all disks, taken while etcd was stopped, lost 50 of 50 acknowledged adds, and `cluster up` succeeded. A zeroed log tail on all holders did the same.
The only record outside the disks was the stable index in etcd, twice a second. Separately, the standby weighed eleven variables to tell a cold copy from late mounts and lost disks.
Each rule had caused a regression, and [the cases have identical disks](bug-etcd-member-misses-cold-copy.md).

## What to record

| option | result |
|---|---|
| The commit index | Unusable. A holder learns of a commit after the acknowledgement, so a current disk may have a lower index after a crash. |
| The stable index | Lags by about 300 ms, so the last writes stay unprotected. |
| The last committed delta per position | Commits are not in log order, so it misses a lost tail. The check also needs exceptions for restores, repairs and rejoins. |
| All unstable commits | Exact, but up to 2 MB, which every later view would have to carry. |
| **A count of each server's logged PREPAREs** | Exact, because a log loses only a suffix. One integer per server, which a server compares by itself. |

With the epoch in its upper half, the same number shows that etcd has gone back too.

## Where to record it

Per commit with 64 holders, three runs each, on ext4 on a shared virtio disk with a load average of about 60 on 32 cores:

| method | p50, µs | p99, µs | maximum, µs |
|---|---|---|---|
| **Stores to a shared mapping,** synced every 500 ms by a thread | 0.66 to 0.71 | 0.9 to 1.2 | 59 |
| `pwrite` | 2.5 to 3.2 | 7 to 9 | 58 |
| `pwrite` and `fdatasync` | 214 to 3,493 | 869 to 4,785 | 32,798 |

A sync per commit would add 20% or more to a write, and so would a round trip to a standby (not measured). I expected `pwrite` to stall on the journal's updates of the modification time. This
measurement showed no such stall, so the mapping's gain is small. It also lets the coordinators of a host share one file without locks.

End to end, two clusters ran side by side, of which one sent no stamps in its commit requests. One client alternated 1,300 single-row puts of 4 KiB between them, in a build with `-O1`.
The median changed by -0.2, -1.4, -2.7 and 0.0% with `replica3` (0.9 to 1.2 ms), and by +1.1, +0.2, +0.6 and +0.5% with `simplex15` (1.2 to 1.3 ms).
Running the two one after the other had varied by up to 26%. The default code was not measured end to end.

The file is beside `cluster.toml`, and not below `nodes/`, so that the earlier procedure for cold copies is detected and an existing cluster file needs no new key.

## Protecting the copy

| option | result |
|---|---|
| `prepare-copy` marks the stopped directories | Needs ssh to stopped servers, and protects no copy of an earlier release and no volume snapshot. |
| An old store never rejoins without an operator | Breaks the automatic recovery from one old disk. |
| **An old store refuses every FENCE, and is moved aside when its position is rebuilt** | One command, `adopt-copy`, and no rule in the standby. It costs a full rebuild instead of a catch-up, and disk space until an operator deletes the directory. |

## Wrong guesses

- **Stamps of a member that catches up.** They made a damaged store old when its missing file was put back, although it had the last copy of a row. Only in-sync servers report stamps.
- **"Decodable" suffices for a rebuild.** With `simplex15`, the one holder that a commit had skipped passed for current, and the other seven were moved aside. The leader now also requires a holder of each unstable commit.
  The first version of that rule looked only at the synced holders, and never rebuilt in 4 of 200 seeds, because a commit that is announced again names fewer of them.
- **An evicted server may always return.** A host-by-host stop evicts servers, whose copies were then moved aside with nothing to rebuild them from.
- **A store that is not old is still the copy.** A leader that kept running announced lost commits to the holders that they had skipped. After the adoption, those waited forever for the bytes: 15 of 200 seeds
  with `simplex15` ended with unreadable rows. `adopt-copy` now names these servers.
- **Comparing the catalogs within each pool suffices.** With a copy of one pool, the merge took the other pool's newer catalog. It deleted a table of the copy, and kept a later one with zeros.
- **The empty catalog generation at each branch is obsolete.** Without it, a running leader adopted the drops of an etcd that returned from a discarded history. It stays.
- **`ExtentCheck` is inference.** It is the leader's check of the placement that a lookup declares, and the only guard when a plan arrives before the view. It stays.

An adoption gives each table a new incarnation. That replaced the client's count of lost leaders, with which every takeover had refreshed handles and repeated batches of sparse imports.
The price: after an undeclared rollback of everything, the coordinators' files included, a running client's calls on added rows time out until `refresh_info`.

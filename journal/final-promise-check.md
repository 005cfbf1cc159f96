# The check of the promises after the bug fixes

An independent tester (a model) extended the recording checker with an exact model of tables, snapshots, restores and backups. It ran on commit bbb77a7, on one machine with network namespaces,
loop devices and a FUSE disk, while other tests loaded all cores.

| run | cluster | faults | row writes | row reads | restores | result |
|---|---|---:|---:|---:|---:|---|
| Partitions, crashes and reordered datagrams, with gateways | `simplex15` | 71 | 56,659 | 339,531 | 129 | Passed |
| Power losses on XFS and ext4, and partitions | Two groups of `simplex7` | 53 | 40,918 | 270,778 | 93 | Passed. Two writes were cancelled after a wait for a leader, a known issue. |
| Torn writes, stalls and read errors | `simplex7` | 58 | 50,616 | 276,651 | 58 | Passed |
| Power losses and partitions, under a light load | The default code | 29 | 4,583 | 62,545 | 11 | Passed |

Each run also checked the audit logs against the read budget.

## What the checker does not show

- In falsified records it found all 191 lost writes and 156 doubled adds, but missed 6 of 205 stale reads, all in tables with concurrent writers and restores.
- A client's record cannot show plans, rounds, memory or disk space. PyTorch, security and most of the operator's commands were not part of these runs.
- Its random runs never hit the [slow read across a restore](bug-slow-read-across-restore.md), which two testers found by reading the code. Nor did 60,000 earlier seeds of the simulator.
  Nearly every bug was found by reading the code behind a promise and staging its weakest case.

## Fixes cause bugs

Each of the nine testers who were asked to break the last fixes found regressions. Most were in the exit of C++ programs, in the coordination of PyTorch's ranks and in the rules for shard names.
Each of these guesses the user's intent from indirect evidence, and each added rule moved the boundary of the guess. One fix, hedged loads on slow disks, was undone.

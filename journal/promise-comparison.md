# The promises of 0.5.0, compared with today's

An independent reviewer (a model), who wrote none of the code, compared the README, the manual, the headers and the docstrings of 0.5.0 (commit 1111205) with those of commit 122199b.
The comparison is from reading. It lists each promise that has become weaker or has gained a condition; the texts are shortened. The others are unchanged or stronger.

## Open bugs

Each has a row in the [known issues](../docs/known-issues.md), and a strict expected failure. A *regression* came with a fix.

| 0.5.0 | today |
|---|---|
| An old disk is detected before its server serves reads. | Not if all disks of a group are old, lack only the last 2 s or the writes since etcd failed, and the leader fails. |
| An old etcd, or one of another history, causes no deletion. | A cold copy on a bare majority is overwritten if etcd was not put back and one of those servers has been down since the copy, or if at first only unrestored servers and a minority of former spares answer. |
| Damage to the log's last batch looks like a torn write, as a limit. | Only zeroed sectors do. That is narrower, but now counts as a bug. |
| Running clients carry on after a cold copy is put back. | A local cluster's copy from 0.5.0 moves its ports. A regression. |
| After a restore, later writes need no new handle and are not cancelled. | One gets `kCancelled` if it waits 0.5 s for a leader that does not know the restore's age, or starts about 16 s after its call. A regression. |
| A lookup that overlaps a restore can mix rows, as a limit. | Only if the groups switch more than 5 s apart. That is narrower, but now counts as a bug. |
| A restore pauses the table's writes until every group has switched. | That includes the wait for a group that loses its leader. |
| A snapshot waits only for servers, and for an etcd that has failed. | It fails while etcd takes about 150 ms per request. |
| A compare-and-set with another version fails with `kVersionMismatch`. | After an unanswered attempt, the outcome is unknown while the group lacks a catalog change. A regression. |
| With full disks, lookups work. | With no space at all, a row whose last write is undecided can be unreadable. |
| Writes fail if more than f disks are full. | One full disk suffices if more than f are low. |
| Reads and writes continue while etcd is down. | A server that restarts meanwhile does not serve. |
| A failed server loses its primaries, and a failed leader is replaced. | Not a server whose rate-limited link passes probes, nor a leader that loses only incoming large packets. |
| Load evicts no running server. | One that lacks CPU time can be evicted. |
| Overload costs no throughput, unless timeouts are short. | It also does if other processes take the servers' cores, if over a thousand clients start at once on few cores, or below 2 Mbit/s of uplink. |
| A cached, unchanged row costs no token. | Many writes also invalidate some unchanged rows of the written tables. |
| A server with 65 million symbols stays below 256 MB. | Connection buffers add to that. So does a table that was created small and grew, if a server holds few of its stripes; this review added its row and test. |
| `cluster status` fails unless every row is readable. | It misses a row that is corrupt on all its holders. |
| A complete list of shards is imported. | Some lists in directories with hexadecimal names are refused. A regression. |
| PyTorch code gives the results of a local weight, or raises before it writes. | Further exceptions: loads on ranks without a wrapper, collectives that pass for barriers, a forked child, an uncopied Adam state dict, a raised `step`, and edits of `grad.coalesce()`. |
| Optimizer states load with `torch.distributed.checkpoint`. | A superseded optimizer raises there. A load waits with the default group's timeout. Both are regressions. |

The README also lists four limits that 0.5.0 stated and that are unchanged: reads without etcd and the leader, 28 lost holders, leaders that keep pausing, and round trips above 250 ms.

## Costs of fixes

Each is in the [changelog](../CHANGELOG.md). This review added those that are marked with a star.

### Cluster

| 0.5.0 | today |
|---|---|
| Lookups do not pause during a restore. | Those of several groups wait for up to 5 s while only some have switched, and may be read twice. |
| A restore takes at least 1.1 s. | 1.7 s, and all its steps share one timeout. It is refused if rows of the snapshot are known to be unreadable. |
| With 64 servers down and a failed leader, rows that can still be decoded are read. | If those are 64 of the 127 witnesses, nothing is. A lookup takes about 2 ms longer. |
| Recovery needs no operator. | \* Rows that replacement stores have written stay closed if another holder is lost, until the operator deletes those stores. |
| A standby replaces a dead leader once a majority answers. | \* If no member that answers has current data, or a majority has lost its data after a replacement, it waits for all servers. With old copies and a newer etcd, none takes over. |
| A corrupt symbol is repaired. | \* Not while a snapshot's symbol that shares it can be neither read nor decoded. |
| With full disks, writes fail with `kDiskFull`. | \* During a burst they first pause for up to 4 s. A write in doubt waits until its timeout. |
| Load evicts no running server. | One is evicted if its slow disk pauses the group's writes for about 4 s. |
| A group that is short of CPU time answers BUSY. | \* Only the clients' windows limit its load. |
| Background work gets 3% of the tokens, and what lookups leave. | Overdue scrubs and the copying after a restore take up to a quarter. |
| Refused lookups return in order. | Those that already have grants go first. |
| A primary answers BUSY when its queue is full. | Writes to blocked rows that it has already queued get BUSY first. |
| A client may send 32 hedges per second. | \* Not for 0.5 s after a reply that was no longer needed. |
| Clients use a returned gateway within about a second. | \* Not one that has stopped serving a group in the last 3 s. |
| `unstable_commits` is at most 2^24. | At most 262,144. |

### Clients and data

| 0.5.0 | today |
|---|---|
| A wrong secret is reported at once. | While a coordinator is down, after up to 20 s; a shorter timeout can give `kUnavailable`. |
| `on_complete` is called exactly once. | After `exit` inside a callback, no further one is called. |
| A call waits only for queued writes of its own rows. | A lookup of over 2^20 ids waits for all of its table. So do a rename, an export and `drop_optimizer_state`. |
| A queued write's error is raised by `enqueue_writes`, `flush` or `close`. | Until then, a snapshot, rename or export of that table fails too. \* The package may wrap `os._exit`. |
| `enqueue_writes` blocks at `max_queued_writes`. | It also waits while a PyTorch view's raw memory follows the table. |
| A future can be awaited. | Cancelling the `await` cancels a lookup with `out`. |
| Clients survive `fork`. | `fork` waits for their host name queries. |
| Clients with equal options share a cache. | Not with those of 0.5.0. |
| Shards count from 0 or 1. | From 1 only with `I-of-N`. Other such lists need `--order given`. |
| An import reads each row once. | Twice for a file, or with `may_change`. |
| A table takes no snapshot while an import replaces it. | That now includes the import of a sparse backup. |

### PyTorch

| 0.5.0 | today |
|---|---|
| Modules survive `pickle`. | A trainable one raises outside `multiprocessing`, unless it has `save_rows=False`. |
| Any number of trainers share an optimizer state. | Late ones need `continue_state=True`. A superseded optimizer raises. |
| An Adam state without step counts uses the optimizer's count. | It needs `single_trainer=True` or a conversion, and refuses `maximize`. |
| Checkpoints load into Adam. | Loaders that compare keys need help with those that lack `row_step`. |
| State dict entries follow training. | They raise after an optimizer's load, a drop of the state, another optimizer's step, or a write after `assign=True` or `.to()`. |
| An in-place operation writes its rows. | With several ranks it needs a barrier first, waits for all ranks, and raises if their values differ. An Adagrad sum below 1/256 of the initial value raises. |
| A view's raw memory is a copy. | A write to it raises later, and DLPack at once. |
| `.to(dtype)` converts the outputs. | After a conversion that rounds, another raises. |
| `torch.compile` gives correct rows. | It raises with `functional_call`. \* A lookup raises during the capture of a CUDA graph. |
| `isinstance` initializers skip the table. | They raise. |
| A torch optimizer's `zero_grad` leaves the table's gradient for its step. | That step raises unless the torch optimizer has stepped. A copy of that optimizer raises. |
| torch's averaging hooks work, and every rank steps. | The hook must be unwrapped and over all ranks, and the ranks' optimizers must be equal. |
| Saving raises above half of the host's memory. | The limit covers all tables and the cgroup. Each module has its own `save_rows`. |

### Operations

| 0.5.0 | today |
|---|---|
| `deploy` and `restart` roll back while service continues. | A rollback to 0.5.0 rebuilds some stores. \* So it needs f > 0, and if all nodes restart meanwhile, the next upgrade needs `--full-stop`. |
| Releases of one wire version read each other's files. | 0.5.0 cannot read `cluster.toml` during `replace-host`, nor lead as a standby that missed `set-read-budget`. |
| A second `deploy` leaves running nodes as they are. | It restarts those that missed a topology change. |
| Topology commands and `restart` work while clients run. | They refuse or wait while etcd is down or full. The former also refuse another wire version, or a host that must restart and has no ssh. |
| `replace-host` needs the nodes down. | Also the node secret, and in some cases `--confirm-stopped`. |
| `remove-host` needs a spare per position. | An unsafe result needs `--allow-data-loss`, and `--plan-only` needs drained servers. |
| A drain needs the group to stay durable. | It must also keep a majority. |
| `cluster plan` refuses as many servers on one host as the distance. | \* As many as the distance minus w. |
| `rebuild-metadata` refuses if more than f members would be out of sync. | Also diverged or outdated disks, and differing tables. |
| An etcd member with data rejoins. | Not one that missed a rebuild. Members inherit only two `ETCD_` variables. |
| An existing etcd needs auto-compaction. | With many groups, also `--max-request-bytes`. |
| A copied directory works like its original. | `cluster up` moves its ports. |
| `secrets switch` fails if a running node lacks the new set. | Also if a node is silent, unless `--down-host` names it. |
| OpenSSL must permit the cipher and X25519. | Also TLS 1.3. |
| `cluster plan` accepts the documented host lists. | It refuses a row in which `#` is ambiguous. |
| `cluster audit` fails on a malformed log, and `compact-etcd` covers every member. | The first ignores zeroed lines, and the second skips a silent member. |

## Corrections of misdescribed limits

The behavior is that of 0.5.0.

| 0.5.0 | today |
|---|---|
| Reads fail with more than half of a group down. | With half or more. |
| The scrubber makes one pass per period. | Per period of serving time, if that needs less than a quarter of the tokens. |
| Shards with a gap are refused. | Only `I-of-N` shows that the last one is present. |
| `write_many` applies each write. | Two writes of one row have no defined order. |
| A client reads its queued writes. | A forked child is another client. |
| `.to(dtype)` leaves the table's dtype. | So stored rows and their updates are not rounded. |
| Using the weight's elements raises, and `AveragedModel` works. | Lightning's weight averaging uses them, and raises. |
| A cold copy can be put back. | It needs further steps if all etcd members have moved, or servers were added. A handle learns the restored size at `refresh_info`. |
| The data figure of the losses survived counts decodable rows. | It subtracts the holders that a commit may skip. |

## The contradictions of 0.5.0

[Another entry](manual-contradictions.md) has the reasons. This review corrected four sentences that had remained.

| subject | which text stands | kind |
|---|---|---|
| Service while etcd is down | The weaker. `docs/etcd.md` still had no condition, and now has. | Open bug |
| Overload costs no throughput | The weaker. `docs/flow-control.md` still said "never". | Open bug |
| Background lookups | They get 3% ahead of others. | Correction |
| Full disks | The weaker | Open bug |
| An import or snapshot whose client died | It is completed or abandoned. The changelog of 0.5.0 now says so. | Correction |
| Replacing a table under an export's snapshot | It is allowed. `docs/tables.md` still forbade it. | Correction |
| Load evicts no server | The weaker. The changelog of 0.5.0 keeps its sentence. | Open bug |
| Size of the log | The stronger | Fixed |
| Memory and connection buffers | The weaker | Open bug |
| Encryption and authentication | Not on loopback, for metrics, or necessarily for etcd | Correction |
| Who connects to etcd | The `cluster` commands too | Correction |
| A cache that misses too many commits | The stronger | Correction |
| The default below 7 servers | `replica3` from 3 servers on | Correction |
| 64 requests in one round | Only without a backlog, which is weaker than the original goal | Correction |

# Starting, watching and restarting clusters

All figures are from one 32-core VM that other jobs kept at a load average of 25 to 140, so they are upper bounds.

## Knowing which process is a node

**Problem.** `cluster down` must never signal a stranger, and `start-node` must know whether a node is alive, also right
after `kill -9`, after a reboot, and in a container whose init reaps no zombies.

| option | verdict |
|---|---|
| A pid file | Wrong after pid reuse, and in a copied directory it names the original's processes |
| A pid file and the start time from `/proc` | Fixes reuse, but not the copy; zombies need a separate check |
| A supervisor daemon | One more process to lose, and it would restart the nodes that a fault test kills |
| **A POSIX lock taken between fork and exec** | `F_GETLK` returns the owner's pid. The lock survives exec, so it works for etcd, and it ends at exit, before the zombie |

These were compared by reasoning; only the last was built. A killed process holds its lock for a moment, so "the lock is
held" does not mean "nothing to do". The start loop therefore ends only when the node *replies*, and spawns whenever the
lock is free, up to three times.

## Ports

**Problem.** Between choosing a port and the node's `listen`, another `cluster up` can choose it too. And the port of a
server that a test has killed looks free.

Holding the TCP port itself needs `SO_REUSEADDR`, so that the node can bind it, and a restart needs that option too,
because of `TIME_WAIT`; then two launchers can both hold one port. An abstract Unix socket named after the port has the
port's scope, excludes other launchers, and disappears with its process. A new cluster takes one consecutive range, so
it cannot fit into the gap that a stopped node leaves. A private address in 127/8 per cluster would avoid both problems,
but firewalls and users expect 127.0.0.1; the deployment tests do use it.

A taken port is moved only when no node runs, because running nodes keep the addresses that they have read.

## Start-up time

| step | time |
|---|---|
| `cluster up`, 8 servers, etcd's default election timeout | 1.4 s, of which 1.15 s passed between the servers and the coordinators starting |
| `cluster up`, 480 servers | 2.7 s with a load average of 27; 3.5 to 3.6 s at about 90 |
| `batchstore --version` | 23 ms of CPU, with 74 shared objects to load |
| loading a `cluster.toml` of 1,920 servers | 37 ms of CPU more, of which 7 ms build the layout |

A single etcd member has nobody to wait for, so it gets an election timeout of 100 ms; this was not timed by itself. The
next gain would be an executable for servers without libcurl and its dependencies. It was left, since start-up is not on
a hot path.

## etcd with client certificates

Two facts came from etcd's issue tracker (16590, and pull request 10392): the JSON gateway presents the *server's*
certificate as a client certificate, so that one needs `clientAuth`; and it refuses a client certificate with a common
name when authentication is on. The certificates have no common name. One fact came from the first run: at the level
`warn`, etcd 3.4 logs a line for each gateway request even then, so members log errors only.

The certificates never expire, and the authority's key is discarded. An expiry would silently stop evictions and
takeovers years later, in a system with no renewal.

**Wrong guess.** The launcher's refusal to start an empty etcd was written in the belief that the servers would follow an
empty catalog and delete their tables. Trying it showed that the coordinator already refuses to lead, and that the table
was intact once etcd's directory was back. The check stays, for its immediate message. Its first version also refused the
first start of a planned host, where servers had created their stores a few milliseconds before etcd was spawned.

## What `in_sync` means

The leader's view alone is wrong twice: it still says "in sync" for a server that restarted a moment ago, and for one that
is rebuilding a table. Operators wait for this state before they take the next disk, so it also requires the server's own
word and no pending repair.

The first rebuild test compared symbol counts, and found 202 after the rebuild against 203 before. The cause, [confirmed
later](promise-check.md#second-review-of-the-changed-checks), is an all-zero symbol of a partly filled stripe, which an import stores and a repair has no reason to. The count
was a poor witness either way. The test now stops three other servers, chosen so that decoding needs the rebuilt one, and
compares every row.

## Rolling restart

480 servers, 20,000 rows/s and 50 updates/s, one run each:

| `--parallel` | duration | failed lookups or writes | p99 | slowest batch |
|---|---|---|---|---|
| 12 | 40 s | 0 | 78 ms | 179 ms; the load ended about 2 s before the restart, so it probably missed the leaders' |
| 24 | 22 s | 0 | 242 ms | 518 ms |

The slowest batch matches a takeover, which waits out a lease of 400 ms. A leader that gave up its lease on SIGTERM would
remove that; it is not built. The default is 1, because each server in a step uses up one of the f tolerated failures.

## Metrics

prometheus-cpp's registry would need counters that are updated on the hot path. Instead, a scrape posts one callback to
the event loop and converts `get_status()`. An idle server used 2.3 ms of CPU per second without an endpoint and 1.8 ms
with one, so the cost is below the noise. It does add three threads, and civetweb is slow to stop: `cluster down` of 7
servers took 3.3 s against 0.26 s. That is why local clusters have no endpoints by default.

## The audit log

It is text, so that anyone can check it with their own script; 40 bytes per symbol are 200 KB/s at the full budget. It is
off by default because it has no bound. Checking every window length directly is quadratic. One running maximum of
"entries × round − elapsed time" gives the worst window that ends at each entry, and a test compares it with the exhaustive
search. 691,000 entries from 480 servers, across a rolling restart, took 0.16 s and had no violation; the largest burst
was 10.

## Installing on hosts

Installing Debian packages on each host needs a package mirror, and `etcd-server` starts an unprotected etcd of its own. A
static executable needs static builds of libcurl's dependencies. So `cluster deploy` ships the executable with the
libraries that it has loaded, except the C library. The price is that library updates arrive only with the next deploy.

Paths from the operator travel in files inside the archive, never in the remote command or a unit, so there is no quoting
to get wrong. The tests replace ssh, `systemctl`, `useradd` and `chown` with mocks, and check the units with
`systemd-analyze verify`.

## Timings of 0.3.0

On one 32-core VM, `time batchstore cluster up --dir D --servers 480` takes 3.5 to 3.6 s, `status` 0.14 to 0.17 s and
`down` 0.5 to 0.6 s (three runs, while other jobs loaded the machine).

On one loaded 32-core VM with 480 servers, `cluster restart --parallel 24` restarted all 485 nodes in 22 s. Meanwhile
`bench --rows 5000 --cache-bytes 0 --zipf 1.1 --rate 20000 --workers 4 --seconds 45 --update-rate 50` saw no failed
lookup or write; its p99 was 242 ms and its slowest batch 518 ms (one run).

## The default number of gateways

One function serves `cluster up`, `plan` and `expand`: none below 200 servers, then one per 60, at most 32. It counts servers, not
groups, because a leader's lookup rate follows the whole cluster's capacity: 15 groups of `simplex7` carry less than one of 225.
The reference cluster gets the 8 with which the bare pattern was measured, and 32 is where the tick stops growing. The threshold of 200
is not measured; it gives gateways to the smallest cluster with the default code.

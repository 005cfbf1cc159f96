# The cost of heartbeats

## The problem

An idle server took 3.3 to 4.2 ms of CPU time per second, against a target of 1. It wakes 20 times a second with cold caches, so the cost
follows the amount of code that a heartbeat touches. Half was in the kernel, 16% in OpenSSL, 11% in libc and 3% in Protocol Buffers.

The floor is 0.48 to 0.60 ms/s: 49 processes that echo 20 unencrypted datagrams a second with `epoll_wait`, on the same machine.

## Options

| option | assessment |
|---|---|
| **The positional encoding, and datagrams** | Kept. A datagram also saves the leader a TCP acknowledgement per heartbeat. |
| Datagrams only for heartbeats without commits | Simpler, since a loss is harmless. But at 2,000 updates/s a heartbeat has 14 commits on average. Not built. |
| A longer interval while the group is idle | At first rejected, because it seemed to delay failure detection and takeovers. [Built later](#idle-groups). It saves nothing under load. |
| One heartbeat per host | Not built. It needs a process per host, and says nothing about a hung server. |

105 encrypted servers, three pairs of simultaneous runs of 6 s on a busy machine, in ms/s. The two changes were not measured separately.

| | 0.4.0 | now |
|---|---|---|
| A server | 3.98, 3.50, 3.48 | 2.61, 2.34, 2.30 |
| ... of which threads other than the protocol's | 0.51, 0.56, 0.41 | 0.43, 0.61, 0.45 |
| The leader | 152, 135, 135 | 100, 85, 90 |

So the target is missed. The other threads measure the free space and read the secret file once a second. The protocol thread also wakes
for those, for two timers a second and for the standby's probes. A heartbeat's profile is flat, with no function of ours above 2%.

## What a datagram must not do

| hazard | rule |
|---|---|
| Its commits are lost | If it is unanswered at the next heartbeat, that one repeats them on the stream. So a loss adds one interval, which needs `lag_timeout` to be at least two. |
| It overtakes a FENCE | The previous heartbeat must have been answered in the current epoch. |
| It is repeated or late | Both ends ignore a number that is not above the last. |
| Datagrams pass while the stream is stalled | A member that awaits the reply to a commit answers on the stream, and asks for the next heartbeat there. So a stalled stream is silence exactly when a write waits for it. |
| It overtakes a commit's reply | By the same rule at most one does, and its stable index cannot include that commit yet. |

## Other fixed traffic at a leader

[Loan reports](hot-copies.md#loan-reports) are now bounded. Commit messages are not. A primary already merges the commits of one turn, and
sends a hot row's every 16 ms at most. The others come from all 225 primaries, about four per second each at 2,000 updates/s, so only a delay of
hundreds of milliseconds per write would merge them.

At 2,000 updates/s on disk, a leader of 240 servers took 0.35 cores. In its profile, 30% was sending datagrams and about 30% TCP and TLS. Across those, 26% was
in the kernel's wake-up of the receiving process, which a leader on its own machine does not pay. A member used to ask for the stream during a whole write, and now does
only while it awaits the commit's reply, which both rules above need. That gained nothing measurable on tmpfs: 0.39, 0.38 and 0.37 cores before, and 0.38, 0.35 and
0.37 after, in alternating runs. On disk, where writes last longer, one noisy pair gave 0.44 and 0.40. So this fixed cost remains.

Heartbeats could wait for the lookups' polling tick. That was not built: it adds up to 16 ms to the delay that the failure detector judges, needs another
queue for term probes, and saves nothing without lookups.

## Idle groups

An idle server woke 22.5 times a second, at 100 to 120 µs each on this VM, and its `secret-file` thread once. No cheaper heartbeat could reach the target.

| cause | wake-ups per second | now |
|---|---:|---|
| Heartbeats, or a spare's probes | 20 | 5, and 20 at the five witnesses |
| The check for a new secret on the protocol thread | 1 | None. The thread that reads the file reports a change. |
| The scrubber's check of its due time | 1 | None. Heartbeats do that. |
| The standby's probes | 0.33 | The same |
| Reading the secret file | 1 | The same. inotify would miss changes on a network file system. |

The objection to a longer interval was the detection time. But that matters only to a call, and every call asks the leader at most a second before it uses a server. So the
leader returns to the full rate with the first request, and a call waits no longer for a detection than before. Without a call, a silent server is noticed up to 150 ms later.

| hazard | rule |
|---|---|
| A standby takes the silence for a failed leader; in a group of one, always | The witnesses get every heartbeat. The others take turns by index, so any four consecutive samples include a recent one. |
| The lease ends | The interval is at most half of it. |
| An isolated leader notices that later | One late reply ends the idle state, and a quarter of the servers is asked in each interval. |
| Folds, repairs and restores advance with heartbeats | A member reports whether it has such work. |
| A slow member recovers four times as slowly; a scenario found this | A group with a slow or lagging member is not idle. |

480 encrypted servers with 8 gateways on a 32-core VM of a busy host, in three alternating pairs of 2 s, without LTO. In ms/s per server:

| | f1f1fd6 | now |
|---|---|---|
| All processes | 4.09, 4.07, 3.83 | 1.64, 1.62, 1.64 |
| Servers' protocol threads | 2.72, 2.72, 2.51 | 0.95, 0.94, 0.92 |
| Both leaders | 0.95, 0.95, 0.94 | 0.34, 0.33, 0.36 |
| etcd; an idle leader also reads the catalog a quarter as often | 0.21, 0.18, 0.18 | 0.13, 0.12, 0.14 |
| Reading the secret file | 0.13, 0.13, 0.11 | 0.14 each |

A protocol thread now wakes 5.8 times a second. The changes were not measured separately. The target of 1 ms/s is missed on this VM, where the old build costs 1.8 times
the 2.2 ms/s of the unencrypted scale model on a dedicated one.

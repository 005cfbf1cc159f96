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
| A longer interval while the group is idle | Not built. It is the only way to 1 ms/s, but delays the detection of failures and takeovers by up to the added interval, and saves nothing under load. |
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
| Datagrams pass while the stream is stalled | A member with commits in progress answers on the stream, and asks for the next heartbeat there. So a stalled stream is silence exactly when a write waits for it. |
| It overtakes a commit's reply | By the same rule at most one does, and its stable index cannot include that commit yet. |

## Other fixed traffic at a leader

[Loan reports](hot-copies.md#loan-reports) are now bounded. Commit messages are not. A primary already merges the commits of one turn, and
sends a hot row's every 16 ms at most. The others come from all 225 primaries, about four per second each at 2,000 updates/s, so only a delay of
hundreds of milliseconds per write would merge them.

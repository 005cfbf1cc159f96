# Witness processes

## Problem

A term was confirmed by 64 of 127 servers, at most once per 3.2 ms. That was half of a lone lookup's time, and 20,000 of the 27,000 packets per second that a leader sent at any
load ([where the time goes](where-the-time-goes.md)). [Fewer servers](bug-stopped-clock-stale-read.md) would block takeovers under failures that the code survives. So the witnesses became
processes of their own, which fail like etcd instead of like servers.

## How a witness without a disk stays safe

A restarted witness has forgotten that a successor fenced it. The options were compared by reasoning; only the last was built and modelled.

| option | verdict |
|---|---|
| Store the term on disk | A sync in each takeover, and old disks to detect. |
| The servers' rule: a session needs a connection from before the view's write | Each restart costs a view per group, and the witness is useless while etcd is down. Both share a host, so that is the common case. |
| **The positions validate each session** | The leader counts a session once a majority of the positions has answered a later message. Heartbeats do that anyway. |

The last needs one more rule: a successor fences the witnesses only after the positions. Otherwise the witness can restart between the two fences, and the positions still validate the predecessor.
The model finds that without `FENCE_IN_ORDER`. It costs a takeover one round trip; the handshakes overlap the servers' fences.

Since a witness may forget at any time, it forgets a term when its connection closes. So no cold copy or rebuilt etcd leaves it with a term that is too high, unless the earlier leader is only paused.

## Keeping takeovers available

Only a leader has a fallback, so dead witnesses would block its successor while etcd runs.

| option | verdict |
|---|---|
| Count a refused connection as a fence | Unsafe: a firewall's REJECT looks the same. |
| The leader needs all witnesses, and a successor any one | Each stall of one witness reaches the lookups, and each failure needs a view. |
| **The leader stores a view without witnesses once their majority is gone** | The view has only a count, and the set is all or nothing, so there is no joint quorum of two sets. |

A witness is identified by its index, as a server is, and host changes mark it in the same way. Addresses in the view would have blocked a cold copy on new hosts.
With two zones and an existing etcd there are two witnesses: the leader needs both, and a successor either.

## Measurements

480 servers at a budget of 5,000, 10,000 rows on a tmpfs, no cache, and 8 gateways. All processes shared 4 cores of a busy machine. The old build is the release build of 0c3975b, and the new one has `-O1`.
Ranges are of three alternating runs, and single figures of one. A firewall counter on one leader's ports counted its packets.

| | old | 1 witness | 3 witnesses | 1 witness, no gateway | witnesses down |
|---|---:|---:|---:|---:|---:|
| Lone client, 64 ids: p50, ms | 3.28 to 3.36 | 1.60 to 1.75 | 1.71 | 1.29 | 5.66 |
| Its confirmation at the leader: mean, ms | | 0.09 to 0.11 | 0.13 | 0.11 | 4.46 |
| Its packets/s | 23,800 to 25,100 | 6,300 to 6,500 | 7,200 | 6,700 | 24,600 |
| Lone client, 1 id: p50, ms | 2.61 to 2.80 | 0.99 to 1.00 | | | |
| 30,000 rows/s, 64 ids: p50, ms | 5.1 to 8.8 | 2.2 to 2.6 | | | |
| 2,000 lookups/s of 1 id: p50, ms | 4.3 to 4.6 | 0.7 to 0.9 | 0.81 | 0.55 | 6.78 |
| Their packets/s | 25,900 to 27,100 | 7,000 to 8,100 | 8,300 | 7,000 | 27,000 |

The client's `confirmation` phase has a median of 0 whenever the witnesses run. The lone lookup misses its 1.4 ms with gateways: its plan takes 0.83 to 0.94 ms, against 0.61 without them, and its reads 0.7.
Heartbeats, 4,800 per second, are most of the remaining packets.

## Wrong guesses

- **All pacing could go.** The fallback sends 113 messages per probe, which would fill the leader's thread and link. It keeps one limit, 20,000 messages per second, and is now slower than the old design.
- **A scenario with restarted witnesses would catch a missing validation.** It passed with that bug planted: the resumed leader saw its witnesses disconnect, began to write a view without them, and so stopped counting them.
  The scenario now hides the disconnection until the leader hears no servers, and so proposes no view.
- **Independent random faults would isolate a leader with its witnesses.** 400 seeds missed a witness that keeps revoked sessions. Once the fault tied the pause to the lease, 2 of the first 133 found it.
- **A refusal was as good as a fence,** since the witness then has no session of an earlier term. But after a rollback the predecessor has the later term. In a scenario, a leader with a stopped clock then served
  a stale row from the discarded history. Only an accepted fence counts now. Ordering the sessions by history id too would spare `adopt-copy` the wait, but not a rollback that includes etcd.
- **One model instance could combine everything.** Three witnesses with two view changes and restarts did not finish in 300 s. The rules about views need only one witness, and 274,000 states.

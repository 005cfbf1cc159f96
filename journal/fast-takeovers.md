# Fast takeovers, and slow leaders

## Problem

A silent leader stalled lookups for 0.25 to 0.8 s, against a target of 150 ms. Of that, 200 ms were the takeover timeout and its confirmation. They protect a healthy leader on a
loaded machine, so a shorter constant would only trade one fault for another. A leader that ran for 20 ms of every 100, lost 5% of its packets or lost large incoming ones was never replaced.

The limit is about 40 ms: a few heartbeat slices, one etcd transaction, and 20 to 30 ms to fence 225 servers.

## Detecting silence

| option | assessment |
|---|---|
| A heartbeat to the witnesses every 10 ms, which standbys poll | Not built. By calculation it adds up to 300 packets per second to a leader, and 100 wake-ups to each standby and witness. A witness has no clock, and a takeover needs a majority of the servers anyway. |
| Clients report their waits | Not built for silence. A lone client with a bad link would keep a standby probing all servers. |
| The servers report an overdue heartbeat, and the standby then probes all of them | Built first. It worked on 49 servers. On 240, the standby's own probes took so long that they counted as load, and lookups stalled for 297, 234 and 220 ms. |
| **The servers' reports alone decide** | Kept. Heartbeats leave in slices, so some server hears a large group's leader every 2.5 ms. A healthy group sends no further packet. |

The short timeout is 12 times the longest recent delay, and between 60 and 150 ms. Each of these brings the usual timeout back:

- A late timer of the leader or the standby, or a late reply of a server. That covers a loaded machine and a pause of all its processes.
- One server that does not report. It has heard the leader, or waits for the same core. The price: a leader that fails together with servers of other hosts is replaced as slowly as before.
- An idle group, a term with closed rows, and a recent takeover from a leader that may have been healthy.

Nothing predicts the first pause of the leader alone on a quiet machine. One of about 80 ms now causes a takeover.

## The claim

The plan was a transaction that compares the revisions of the view, the stable index and the catalog. It is not needed: the protocol allows any delay between the read of the catalog and the
swap of the view. So the three reads now run during the confirmation time, one transaction follows it, and neither the model nor `MetadataStore` changed. This and the immediate
datagrams of roll-forwards were not measured separately.

## Clients missed the announcement

With the faster election, lookups still took 155 ms for half a second, one client after another. [The announcement](leader-announcement.md) assumed that a client connects to every coordinator, but
one that finds the leader first keeps only that connection. A client now subscribes to the standbys after its first second, and again after their restarts.

| 49 servers, paused leader | slowest lookup, ms | intervals of 100 ms with a p99 above 50 ms |
|---|---|---|
| 3154416e | 244; 253; 274 | 4; 3; 4 |
| The short timeout | 222; 164; 164 | 5; 4; 6 |
| Also the subscription | 157; 100; 118; 95 | 2; 1; 1; 1 |

## Measurements

`benchmarks/leader_failures.py small` on 4 cores of a busy 32-core VM, without LTO. No call failed. The runs on 49 servers alternated, with `--scale 0.05` and the first design; those on 240 had `--scale 0.02` and the second.

| fault | 3154416e | now | now, 240 servers |
|---|---|---|---|
| Paused: slowest lookup, ms | 244; 253; 274 | 100; 118; 95 | 106; 139 |
| Cut off: the same | 595; 739; 552 | 114; 119; **265** | 131 |
| Stopped for 80 ms of every 100: until the p99 is within 50 ms | never | 1.2 s | |
| 5% of its packets lost: the same | never | 1.2 s | |

Each cut followed a takeover, whose backoff probably explains why the old build took longer there. The cause of the 265 ms was not examined; it is what a revoked short timeout costs.

**False takeovers.** Clusters of 3, 15 and 49 servers of both builds ran together on those cores under light load. After every 5 quiet seconds, 64 busy loops ran for 2 s, or all nodes were stopped for 60 to 300 ms and
resumed in random order. In 14 such events with the first design, each build had one takeover, in the same pause. In 10 with the second, neither had one.

## Slow leaders

Clients report late plans to the standbys, but cannot tell a slow leader from their own bad link, and many jobs have one client. So a report only starts a check: the standby probes the leader and five
servers alike, and `HealthPolicy` compares them. That replaced `MtuMonitor`, since the probes are padded in both directions.

- **The first check slowed a saturated leader.** With 200 probes per second, three `ResourceOverload` scenarios fell 11 to 16% below their capacity, against a limit of 10%. It now falls to 20 after a second without a finding.
- **The probes overtake a leader's requests,** because a successor would get the same ones. A full link delays them too, so such a group changes its leader after 1, 4 and then every 16 s. That was not measured.

## The backoff

It was in each standby's memory, so a coordinator that kept restarting [always won](bug-restarting-leader-keeps-its-group.md). The leader now declares it.

Two scenarios contradicted each other: one required over 2 s for the fourth takeover in a row, and a known issue under 1 s. The long wait is needed only where a successor would repeat a long recovery.
So it remains while rows are closed, and otherwise ends at 0.9 s.

## The peak failure

`leader_failures.py slice --cases peak` on the same 4 cores pauses the leader and 3 of 49 servers, starves a fourth, and replaces half of the clients.

| scale; read budget | use of the tokens, calculated | slowest lookup, ms | p99 within 50 ms after | failed calls |
|---|---|---|---|---|
| 0.05; 100,000 | 3% | 553; 400 | 1.0; 0.7 s | 0; 0 |
| 0.06; 6,000 | 55% | 2,307 | not within 6 s | 0 |
| 0.1; 10,000, short of CPU time before the fault | 55% | 5,362; 3,664 | not within 6 s | **52**; 0 |

Without the starved server, the second row's backlog ended after 1.8 s. That server alone kept the lookups at 100 to 900 ms: its price was that of a backlog of 11 ms, which the bulk lane
nearly always has, so most large lookups read it. Its price in that lane is now a whole horizon higher.

| scale 0.05, budget 5,000, one starved server; one run each | hedged reads | median p99 of the last 4 s, ms |
|---|---|---|
| Before | 3,667 | 186 |
| After | 777 | 40 |

With that change, two peak failures at 55% of the tokens failed no call, but their slowest lookups took 0.9 and 1.4 s, and later intervals still exceeded 50 ms. At these budgets a lookup needs 20 ms for its tokens alone,
so only a run at full size can decide the target. The starved server is still read at times, perhaps because its verdict has no hold time.

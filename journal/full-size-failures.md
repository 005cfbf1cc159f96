# Both targets and their failures at full size

## Questions for separate machines

One 32-core machine runs out of CPU time at a third of the first target and a sixth of the second, so it cannot answer these:

1. Where does the first target's time go after the planner threads, session streams, the health policy and the fixed windows? The [last run](where-the-time-goes-after-runs.md#the-main-job-at-full-size-at-4f8fc4f2) had none of them.
2. Do [forwarded PREPAREs and the pacer's bound](forwarded-prepares.md), which were only simulated, end the timeouts at 20,000 updates/s?
3. How long do lookups stall without a zone, with 5% of the servers silent, and in the second target's peak failure? Do noisy machines cause false takeovers with the shorter timeout?
4. What limits large lookups now that the leaders' threads no longer plan them, with 4,096 clients, and with 100,000 updates/s?

The smallest cluster is that of the earlier runs, in three zones: a VM's tunnel carries about 27,000 packets per second, so 1.2 M replies per second need 120 server VMs and about 100 worker VMs.

## The run, at 7878a390

702 cores: 480 servers on 120 three-core VMs, 96 three-core worker VMs, 6 six-core control VMs and 9 two-core gateways. Traffic was encrypted, clients were new and had no cache, and calls timed out after 5 s.
The hosts withheld 9 to 15% of the median server VM's time, and up to 70% of the worst VM's, so no comparison with an earlier run is controlled.

The cluster was held for 20 minutes, of which about 7 were idle, because a mistyped local command blocked its operator. The first two loads missed their start time, so the main job has two runs, and the light load none.

No run returned a wrong row, or a stale one within a machine. Across machines, `merge_results.py` first counted up to 1,103 stale versions with an assumed clock error of 50 ms. The clocks were then measured, and differed by up to 112 ms.
With those offsets, the three runs nearest to the measurement have no stale version at a tolerance of 0. For each of the six earlier ones, constant offsets exist that explain all its observations.

### The first target

1.2 million rows of 4 KiB, a budget of 5,000, Zipf 1.1, and 288 clients that offered 1.5 M rows/s and 2,000 updates/s for 8 s. Cells have two runs, in ms.

| | p50 | p99 | limit |
|---|---|---|---|
| Lookup | 103, 87 | **2,720, timeout;** on the median worker VM 240, 209 | About 10: three least round trips of 2 ms, and 2 rounds. Bare UDP on these VMs: 84, and 1,047 on the median VM |
| - client's queue | 12, 11 | **2,589, timeout** | 0 |
| - plan | 15, 14 | 63, 77 | 4 |
| - confirmation | 0 | 6, 3 | 0 |
| - reads | **66, 52** | 181, 157 | 2 |
| - decoding | 0.1 | 0.7, 0.6 | |
| Write | 73, 61 | 289, 252; before, 1,188 to 2,195 | About 10 |
| Failed lookups of 187,000; no write failed | | 1,170, 2,597 | 0 |

| worker VMs that had finished their 8 s of load | half | 90% | the last |
|---|---|---|---|
| seconds | 8.1, 8.1 | 8.2, 8.1 | 12.0, 11.8 |

| median VM, % of its time | batchstore | tunnel process | disk wait | withheld by the host | idle |
|---|---|---|---|---|---|
| Server | 14 to 15 | 13 | 2 | 9 | 37 to 39 |
| Worker | 12 | 14 | 0 | 12 | 39 to 40 |
| Gateway | 12 | 15 to 16 | 0 | 5 to 6 | 48 |
| Leaders | 13 to 14; the thread 71 to 78 of a core | 8 to 9 | 0 | 10 to 20 | 47 to 54 |

The rest of each row is the kernel's work outside these processes. A read's mean time inside the median server was 0.14 ms.

**A lookup waits for the slowest of its 50 replies, between the machines.** Its median is 1.04 to 1.24 times that of the bare pattern. **The last ones were on starved machines:** every failed call was on one of
2 or 4 worker VMs whose hosts withheld 59 to 70% of their time. No leader was replaced without a fault. At 2,000 updates/s, each leader wrote about 0.4 views per second.

| beyond it; p50 / p99 in ms | lookups | writes |
|---|---|---|
| 20,000 updates/s, two runs | 901 and 1,237 / timeout; **6 and 7% failed** | 379 / 2,048 and 279 / 1,245. **None failed;** before, 20% did |
| 24 servers silent, right after those runs | 999 / timeout; **8% failed.** The p99 was already 900 before the fault, so this does not isolate it | 83 / 778; none failed |
| 700,000 rows/s for 40 s | 69 / 363; none failed | 45 / 203 |
| ... and a zone with both leaders, a witness and an etcd member cut off for 12 s | The median VM's p99 rose to **2,062,** and was back after 4 s | |

In the first row, 0.7 to 1 s of the median lookup passed behind its client's window, while the median server VM was 21 to 28% idle and half to two thirds of the tokens were used. The leaders wrote 1 to 2.4 views per second.

The partition took up to 1.8 s to reach all VMs, so the zone's stall is an upper bound. Both terms opened 0.1 s after their claims, with 150 members, and the zone was evicted 0.1 s later. Only two worker VMs failed calls: a starved
one, which also did so before the fault, and one with 4. Calls of the last 5 s are left out, because the script stopped the cluster under them.

### The second target

A budget of 100,000, so a token roofline of 48 M rows/s; 8 million rows of 128 B, and Zipf 0.6. One run of 8 s each.

| load | rows/s | p50 / p99 | median plan; reads | failed calls |
|---|---|---|---|---|
| 288 clients, two lookups of 4,096 ids in flight | 13.2 M | 163 / 420 | 17; 122 | 0 |
| ... of 32,768 ids | **31.5 M;** before, 17.2 | 541 / 1,028 | 30; 320 | 0 |
| ... of 4,096 ids, 1 million rows of 2 KiB | 8.1 M, or 170 MB/s per worker VM | 262 / 602 | 19; 184 | 0 |
| 4,128 new clients offer 10 M in lookups of 4,096 ids | All | 116 / 451 | 15; 78 | 1 of 19,470 |
| 4,128 new clients offer 30 M in lookups of 32,768 ids | All; 90% of the VMs had finished after 8.3 s, and the last after 11.7 | 334 / 2,359 | 28; 219 | 4 of 7,329, on one starved VM |
| 6 M, and **100,000 updates/s** in calls of 256 | 2.7 M | 2,703 / timeout | 26; 412 | **All 3,225 writes,** and a quarter of the lookups |
| 6 M and 20,000 updates/s from 1,920 clients, and the **peak failure** | | Timeout from the fault on | 3,850 | **Most** |

**Without updates, no thread is the limit.** At 31.5 M rows/s a leader's thread was 42% busy, its planners 11 to 18%, and the median VMs 37 to 41% idle. Lookups wait for the slowest of 450 servers, some of which get under half of their time.

**100,000 updates/s do not fit.** The leaders committed about 50,000 rows/s, each server logged 12,500 deltas per second, and the median server VM, with four servers on three cores, was 14% idle. The full rate is 6.4 M deltas per second.
This is the measurement against updates in place; appending full stripes would write 14 symbols per row instead of 64.

**The peak failure was not survived.** It silenced 24 servers and a leader, paused 5 servers for 80 ms in every 100, and restarted 960 clients. Hardly a lookup of the next 6 s met its timeout; the script then stopped the cluster under the rest.

| time after the fault | event |
|---|---|
| 1.7 s | The standby's first etcd request timed out after 1 s. The host withheld 48% of that VM's time, and it also ran an etcd member |
| 2.2 s | It claimed the term |
| 4.5 s | The term opened, with 4,261 undecided rows |
| 5.8 s | The restarted clients of one sampled VM had connected |
| 10 s | The median gateway still had 862 queued requests, and clients still reported no leader |

The cause after 4.5 s is not isolated. By reading, a gateway stops serving a group after 0.55 s without a leader, so all clients then connect to the new leader themselves, and its handshake threads were indeed busy.
A gateway also sends its oldest requests first, so a standing queue serves each just before its deadline.

### A false report of a rollback

While the first cluster was stopping, a standby logged that etcd had gone back in time, and advised `adopt-copy`. It had compared a view with log stamps that arrived after etcd had read that view.
It now treats such a stamp as a sign of a live leader. The first two scripted tests passed without the fix, because the simulator delays a request to etcd as much as its reply.

# Withheld rounds cost throughput when a whole group lacked CPU time

**Found by** a developer (a model), in [an overload run](flow-control.md#withheld-rounds-cost-throughput-when-a-whole-group-is-cpu-bound).

**Symptom.** At twice their capacity, 15 servers on one core completed 53 to 91% of it. After a spike, a load of 70% sometimes did not recover.

**Cause.** Every server lagged, so the leader withheld about 70% of every server's rounds. The uneven backlogs made coded reads look cheaper than direct ones, and a requested
row took 1.0 symbols instead of 0.8. That work sustained the lag.

**Fix.** Only the lag above twice the group's median counts. The median varies widely between time slices, so its peak is used, which decays by a sixteenth per heartbeat.

Concurrent runs on a shared machine with load averages of 50 to 140, which make the closed loop's rate vary. The symbols per row hardly depend on that.

| ignored lag | share of the closed loop's rate | symbols per row | BUSY replies |
|---|---|---|---|
| None | 0.40, 0.75, 0.78 | 1.00 to 1.01 | 348 to 1,262 |
| The median | 0.90 | 0.86 | 1 |
| **Twice its peak** | 0.77, 0.92 | 0.81 to 0.82 | 0 |
| Four times its peak | 0.88, 0.88, 1.19 | 0.81 to 0.82 | 0 to 2 |
| All | 1.04 | 0.82 | 0 |

**Cost.** The p99 of `server_stalls --seed 2 --pause-share 0.14` rose from 98 to 101 ms, and with `--killed 24` from 107 to 112. Four times the peak gave 102 and 117.

**Test.** `LagTrackerTest.IgnoresAQueueThatAllServersShare`.

**Still open on a contended core.** In the simulator, another process took each time slice of the servers' shared core with a probability of one half.
With slices of 60 ms, twice the load completed 0.56 to 1.25 of the closed loop's rate in ten seeds. The leader answered no BUSY in the slow ones, so this has another cause, which
was not found. `OverloadOnAContendedCore` is its expected failure.

## Read budgets above 9,000

The share was withheld once per report and at most 512 rounds ahead, which is less than a heartbeat interval at such budgets. The scheduler now extends it as the calendar advances.
`server_stalls --code simplex7,simplex7 --clients 22 --rate 340000 --update-rate 0 --limited 4 --limited-rate 700 --seconds 2`, p50 and p99 in ms:

| read budget | before | after |
|---|---|---|
| 50,000 | 67, 142 | 33, 80 |
| 1,000,000 | 33, 133 | 33, 80 |

The leader marks up to 512 rounds per lagging server and planning turn. `WithheldRoundsTest.CoverALongReportInterval` tests it.

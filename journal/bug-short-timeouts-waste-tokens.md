# Short timeouts wasted the tokens under overload

**Found by** a developer (a model), [in the simulator](overload.md#results).

**Symptom.** If the timeout was shorter than the time to serve one lookup of every client, almost no lookup completed.

**Cause.** Each plan of a lookup queued behind the plans of all other clients, so every lookup got some tokens and none got all.

**Fix.** A plan request says how many plans its lookup needs, and whether any leader has admitted one. Lookups with grants retry in a queue of their own, and
[new ones yield](../docs/scheduler.md#admission) to them. Completed rows per token, in closed loops on 100,000 rows at a budget of 200:

| servers | clients | ids | timeout, s | before | after |
|---|---|---|---|---|---|
| 7 | 100 | 600 | 2 | 0 | 0.90 |
| 7 | 100 | 600 | 1 | 0 | 0.60 |
| 7 | 20 | 200 | 0.5 | 0.03 | 0.81 |
| 28 | 40 | 1,200 | 2 | 0 | 0.84 |
| 28 | 100 | 200 | 1 | 0.01 | 0.85 |
| 7 | 100 | 60 | 0.5 | 0.98 | 0.98 |

**Failed attempt.** Ordering only lookups with several plans in one group left the fifth row at 0.17.

**Cost.** Up to 29 bytes per plan request, and one early retry of each refused plan when its lookup gets its first grants. A lookup can still start too late to finish.

**Test.** tests/simulation/scenarios/short_timeout_test.cpp.

## Small lookups starved a large one

**Found by** an independent tester (a model). The fix above had caused it.

**Symptom.** Beside 30 closed loops of 32 ids, a lookup of 20,200 ids with 200 cache misses timed out after 10 s without a row.

**Cause.** Its plan count includes the cached rows, so its first plan was limited to offset 24. The small lookups have no such limit, and held the backlog at 42.

**Fix.** A refused first plan has no limit of its own while lookups with at most half as many plans start beyond offset 24.

**Failed attempt.** Raising the limit by 2, 4 or 8 rounds per refusal lowered the second load's goodput from 0.56 to between 0.34 and 0.43, and the large lookup still took 1.6 to 3.6 s.

**Cost.** In a mix of sizes, a large lookup can again start too late to finish. Of the test's six loads, only the fifth changed, from 0.87 to 0.81.

**Test.** `MostlyCachedLookup`, whose lookups now take at most 0.7 s.

## One small lookup made all large ones time out

**Found by** an independent tester (a model). The second fix had caused it.

**Symptom.** Beside one closed loop of 16 ids, 30 closed loops of 2,000 ids all timed out. The goodput fell from 97% to 5% of the budget.

**Cause.** Any small lookup lifted the start limit of every large one, however few tokens it took.

**Fix.** The limit is lifted only while the shorter lookups also got 75% of the recent grants. The tester's load is back at 97%.

**Cost.** The mostly cached lookup of the second fix takes 0.2 to 1.6 s on real processes.

**Test.** `MixedLookupSizes`, whose goodput was 0.08 and 0.40 without the fix.

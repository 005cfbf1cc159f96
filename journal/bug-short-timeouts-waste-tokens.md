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

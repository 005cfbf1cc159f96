# A handle's first write long after a migration can have an unknown outcome

**Found by** the simulator, with seed 438 at a350f6e7. The removal of a group made it the first workload that regularly outlasts a migration's source.

**Symptom.** With one delayed server, a write failed with "an earlier attempt may have been applied: table 'created0' was dropped". The table had only migrated, and the write was not applied.

**Cause.** The handle still had the source's entry, which was dropped 30 s after the switch. Its first attempt went unanswered, and the next primary answered `kUnknownTable`. That
settles no earlier attempt, since the source might have applied it before the switch.

**Open.** No fix was built.

| option | finding |
|---|---|
| Wait for the first attempt's answer | A crashed primary never answers. |
| Infer from the attempt's age, if it is below 30 s, that the table had moved before | A clock would decide whether a write applies twice. |
| Keep each source group's commit index at the switch in the destination's entry, and compare the request's `since` | An idle client's index is older than the switch, so it would have to fetch a view before its first attempt. |

**Tests.** `Migration.AWriteToAnExpiredSourceSurvivesALostAttempt` expects the failure. The random workload permits this result only if the entry with which the call began has left the catalog.

**The same doubt with a failed source.** `test_idle_handles_work_while_the_source_pool_is_down` failed whenever its migration took under a second: the writer's view was then recent, so it sent an attempt
to a dead primary. It had passed only on slow machines. The test now lets its client become idle, and `MigrationFault.AWriteWithARecentViewSurvivesTheLossOfTheSourcePool` expects the other case to fail.
An attempt whose connection was never established cannot have been applied, but the client does not track that.

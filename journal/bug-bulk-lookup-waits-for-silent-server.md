# A bulk lookup waited 4 s for a silent server

**Symptom.** Simulator seed 5072 timed out a lookup of 1,484 rows, although the leader had evicted the isolated zone after 0.3 s. The zone scenarios had only lookups of 32 rows.

**Cause.** A lookup of several plans reads over streams, where no read counts as lost. Hedges moved its rows at the retry budget's 32 reads per second, until the connection's silence timeout of 4 s.

| option | assessment |
|---|---|
| Retry the reads of a silent connection without budget | Not built. On a saturated link, streams are silent for a retransmission timeout, and the budget exists for that case. |
| Ask for the view | Not built. Every client would do so at once, and a demotion can take 1 s. |
| **Retry without budget once a later plan omits the server** | Kept. The leader already discounts load. A client that only waits gets no plan, so it retries one row per loss timeout. |

That one retry first applied with budget left too, and then needlessly abandoned a lookup's only read.

| simulator; slowest lookup in ms | before | after |
|---|---:|---:|
| 2,000 rows, one of 3 `replica3` servers paused | 3,306 | 319 |
| 2,000 rows, one of 7 `simplex7` servers paused | 1,035 | 339 |
| 4,096 rows, default code, one of three zones paused | 3,992 | 323 |

A server that only the client cannot reach still costs the 4 s.

**Tests:** the `SilentServer` scenarios.

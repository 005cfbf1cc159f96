# Open: one overloaded server costs throughput beyond f failures

**Finder:** an independent tester (a model).

**Symptom.** Three of the seven servers of `simplex7` are down, and some rows have no recovery set without a fourth, which is slow. At three times the capacity and without a read budget, the goodput was 49 to 76% in
seven of eight seeds. With a read budget it was 98 to 101% in eight others.

**Not the cause:** that [windows ignore pauses](flow-control.md#a-pause-is-not-a-queue). With the earlier rule, six of the eight seeds had 56 to 80%.

**Suspected cause.** Many lookups fail as undecodable. Clients exclude a late server from their plans, and a row in the backoff after a failure does not count against the window.

**Test:** `OneOverloadedServer.KeepsTheThroughputWithoutAReadBudget`, which is expected to fail.

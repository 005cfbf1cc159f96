# Writes to a failed primary blocked a client's other writes again

**Found by** an independent reviewer (a model), in the simulator. The relay had made two earlier tests of this pass without the rule that they check.

**Symptom.** While a crashed or paused primary could not be evicted, 12 MiB of one client's writes to it made that client's writes to healthy primaries time out.

**Cause.** Rows whose link has failed leave the write window. With a relay, the client looked only at the link to the relay, which was healthy.

**Fix.** Relayed rows leave the window too.

**Cost.** Only the connection's backlog, and the queues of the relay and the primary, limit relayed writes.

**Test.** `FailedPrimary.ThatAwaitsItsEvictionDelaysNoWriteToOtherPrimaries`.

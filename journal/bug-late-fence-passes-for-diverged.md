# A delayed FENCE kept a server out for a whole term

**Found by** the simulator, with seed 730675 at 33c61be2.

**Symptom.** A server logged that the leader's catalog does not descend from its own, and never rejoined. No copy had been put back.

**Cause.** The server's link was delayed by 460 ms. The leader evicted it, replaced the connection, and sent it a later catalog in a notice. That overtook a FENCE on the old connection. The FENCE had a new
epoch but an earlier catalog, as after a cold copy, so the server reported itself as not ready for the rest of the term.

**Wrong guess.** The comparison of the pools' generations was new. The seed has one pool.

| option | finding |
|---|---|
| Accept any FENCE whose catalog is an ancestor | A cold copy without later changes has such a catalog too. |
| Ignore the FENCEs up to the notice's epoch | Epochs repeat after a cold copy. A server that kept running would cause views up to that epoch, instead of reporting the divergence. |
| Also compare the branches (built) | The notice carries its view's lineage. The server keeps it only in memory, since a restart ends the old connections. |

**Test.** `OvertakenFence.IsNoSignOfADiscardedCatalog`.

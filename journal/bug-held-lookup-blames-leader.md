# Lookups that overload had held reported a missing leader

**Symptom.** With the clients' link saturated, 16 to 28% of the failed lookups in one seed of 150 had another error than `kBusy`.

**Cause.** The leader's replies queued behind symbols for over 150 ms. That silence starts probes, and also decided the error of a lookup that had waited for 2 s in its client.

**Fix.** A held lookup reports the leader only after a silence of half its own duration. The messages no longer claim that a group has no leader or is overloaded, since a client without CPU time observes the same.

**Test:** `SlowReplies/ResourceOverload.KeepsItsThroughputAndRefusesTheExcess`.

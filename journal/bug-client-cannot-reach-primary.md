# A client could not write the rows of a primary that it could not reach

**Found by** an independent tester (a model).

**Symptom.** Those writes waited until their timeout, for as long as that one link was broken.

**Cause.** Only the primary takes a row's writes, and the leader has no reason to replace a healthy one.

**Fix.** Once the link is silent or has failed for 1 s, the client sends its attempts to another server, which relays them, and
probes the link. Request ids and the rules for doubt are unchanged. A relay that loses the primary reports its attempts as in doubt.
A server of 0.5.0 ignores the added field and answers that it is not the primary.

**Cost.** The first write waits 1 to 4 s, and each takes one more hop.

**Tests.** tests/simulation/scenarios/unreachable_primary_test.cpp.

**Later bugs of this kind:**

- [A client that also read used no relay](bug-reading-client-uses-no-relay.md)

# A client that also read used no relay

**Found by** an independent tester (a model).

**Symptom.** With only TCP to one server blocked, every put of 128 rows had an unknown outcome. With only large packets lost, nearly every put took 2.4 to 3.9 s.

**Cause.** Any frame ended a link's outage, also the datagram that answered a read, or the reply to a small probe.

**Fix.** `RelaySelector` also relays once a probe on the stream has had no reply for 3 s, until the stream brings one. A padded empty write precedes its own probes.

**Cost.** The first write waits about 4 s. Each new connection to such a primary gets 10 kB.

**Test.** `BlockedWriteStream`.

**Earlier bug of this kind:** [A client could not write the rows of a primary that it could not reach](bug-client-cannot-reach-primary.md).

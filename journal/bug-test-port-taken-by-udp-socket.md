# A network test could not bind its reserved port

**Found by** CI, in one of two runs of the same commit.

**Symptom.** `LazyConnectionTest.LearnsTheCauseOfARefusalFromTheStream` failed with "cannot bind the UDP port: Address already in use".

**Cause.** `ReservedPort` held a TCP port of the ephemeral range, and only probed the UDP port with that number. Until the node bound it, the kernel could give it to a
client of any other test. Local clusters avoid that range for the same reason.

**Fix.** `ReservedPort` picks a port above the ephemeral range. It does not share the local clusters' range, where a single free port may belong to a stopped node.

**Test.** The failure was staged in a network namespace with 200 ephemeral ports, beside a process that kept rebinding 60 UDP sockets. The test failed in 3 of 25 runs
before the fix, and in 0 of 25 after it.

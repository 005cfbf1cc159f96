# One coordinator with an old secret failed valid clients

**Found by** an independent tester (a model).

**Symptom.** After a standby had missed a rotation, 30 of 30 new clients got `PermissionDeniedError`.

**Cause.** The first coordinator that rejected the secret aborted all calls.

**Fix.** Calls are aborted only when all coordinators in the search, or of the group, have rejected it.

With that alone, a wrong secret was reported only at the timeout while a coordinator was down. Now a coordinator does not count once
six connections to it have failed in a row. A running client also needs the rejection of a server.

**Cost.** The report waits for those connections, which takes about 20 s if a host is silent: silence does not show whether it
would accept the secret. A new client with a valid secret is denied if the only coordinators that run have an old one.

**Tests.** `OneCoordinatorWithAnotherSecretFailsNoCall` and `WhileACoordinatorIsDownAServerConfirmsThatTheSecretIsWrong` in
tests/unit/client/failover_test.cpp, and tests/python/test_security.py.

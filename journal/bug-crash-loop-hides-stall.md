# A holder that kept restarting was never evicted

**Finder:** a simulator seed suggested it, and an independent tester (a model) reproduced it.

**Symptom.** A holder with stalled syncs or failing fetches ran for 200 ms at a time, and restarted within 100 ms. Writes timed out for as long as that lasted, on `replica3`, `simplex7` and `simplex15`.
A crash loop alone, even one with a crash on each PREPARE, delayed writes by at most 352 ms.

**Cause.** The server measures its own sync and fetch delays, and each process began at 0. It joined in time, so no other delay grew.

**Fix.** The leader adds the last delay of each ended session, until the member's durable index rises. The slowest write then took 1.8 s.
I rejected counting a member as not joined until its first sync: after a takeover, that would also count the fetches of healthy members from the start of the term.

**Not covered.** With w = 0, a holder that loses only its PREPAREs, and passes probes, still stopped writes. The [health policy](health-policy.md) evicts it.

**Tests:** `CrashLoop.*`.

# The coordinator of a replaced host led again, or deposed the leader

**Found by** an independent tester (a model).

**Symptom.** After a replaced host had booted, its coordinator won the election that followed a full stop, and no client found it. With enough
old servers and spares beside it, it deposed the real leader every few seconds. A leader that `remove-host` had not stopped kept leading.

**Cause.** Only the servers' memory held the latest `address_revision`. A restarted server had forgotten it, and the replaced host's servers never knew it.

**Fix.** A leader stores its revision in the view. A standby with a lower one does not claim the view, and status reports why. Servers log the view,
so they also refuse such a coordinator after a restart, including one of release 0.5.0. A standby with a higher revision than the view's takes over.

**A host that still runs 0.5.0** does not check the view, and took over 5 times in 25 s beside a majority of old servers. But its standby stays passive while any server reports a recent message of
the leader, and the current servers had refused to tell it. They now answer its probes while their leader is healthy, and the same run had no takeover. It can still delay the takeover after a real failure.

**Cost.** One field in the view. After a move, each coordinator reads the view once at its start.

**Test.** `tests/simulation/scenarios/address_change_test.cpp`.

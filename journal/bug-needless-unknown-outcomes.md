# Refused writes had unknown outcomes

**Found by** two independent testers (models).

**Symptom.** An add to an unwritten row during a takeover, and a gradient that overlapped `drop_optimizer_state`, raised
`OutcomeUnknownError`.

**Cause.** A primary put every write of an aborted batch in doubt, even a refused one. It also aborted a batch whose optimizer
state was dropped.

**Fix.** Only a write that is in a delta is in doubt, and not if its table was dropped before the commit. A batch whose state is
dropped commits the row's delta alone, and succeeds. Refusing it would be wrong, because a later leader could still roll the row's
delta forward.

**Cost.** None.

**Test.** tests/simulation/scenarios/refusal_test.cpp.

The Spin models have one row and no client, so neither optimizer states nor outcomes are in their subject.

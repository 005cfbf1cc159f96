# `replace-host` back to a repaired machine timed out now and then

**Finder:** an independent reviewer (a model).

**Symptom.** `test_an_etcd_member_moves_back_to_a_host_with_its_obsolete_data` failed in 4 of 10 concurrent runs.

**Cause.** A member asks the others once, at its start, whether its data is obsolete. The command restarted all members together, so often none answered
yet, and the member ran with its removed identity.

**Fix.** The command first restarts the running members and waits for their quorum, and then starts the others.

**Cost.** One more start and wait. If the running members are no majority, all start together, and those that are down once etcd has a quorum start again.

**Test.** That test, which then passed in 10 of 10 concurrent runs. Its second case stops all members, and delays their quorum.

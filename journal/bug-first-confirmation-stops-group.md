# The first of two confirmations stopped a group that served

**Found by** an independent tester (a model), in the fix for [two unconfirmed hosts](bug-two-hosts-cannot-be-confirmed.md).

**Symptom.** With one server down and two unconfirmed hosts, `replace-host --confirm-stopped` for one of them restarted a coordinator, which took over but could not open its term.

**Cause.** To store the confirmation, the command skipped the check of the silent members, and so also applied the file.

**Fix.** It stores the confirmation, and then returns the refusal if that group accepts reads. The first version refused for any group. Another independent tester (a model)
showed that this left a group down which needed the moved servers, since only applying the file starts them.

**Cost.** None.

**Test.** `test_the_first_of_two_confirmations_restarts_nodes_only_in_a_group_that_does_not_serve`.

# The first of two confirmations stopped a group that served

**Found by** an independent tester (a model), in the fix for [two unconfirmed hosts](bug-two-hosts-cannot-be-confirmed.md).

**Symptom.** With one server down and two unconfirmed hosts, `replace-host --confirm-stopped` for one of them restarted a coordinator, which took over but could not open its term.

**Cause.** To store the confirmation, the command skipped the check of the silent members, and so also applied the file.

**Fix.** It stores the confirmation, and then returns the refusal.

**Failed attempt.** Another independent tester (a model) showed that the refusal leaves a group down which needs the moved servers, since only applying the file starts them.
Refusing only for groups that accept reads fixed that. But a third tester paused the coordinators during the command, so that a serving group passed for a stopped one, and the command stopped it. That was undone.

**Open.** The group that needs the moved servers requires `cluster deploy` before the command is repeated. The test's case `[False]` is expected to fail.

**Test.** `test_the_first_of_two_confirmations_restarts_nodes_only_in_a_group_that_does_not_serve`.

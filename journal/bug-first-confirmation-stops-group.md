# The first of two confirmations stopped a group that served

**Found by** an independent tester (a model), in the fix for [two unconfirmed hosts](bug-two-hosts-cannot-be-confirmed.md).

**Symptom.** With one server down and two unconfirmed hosts, `replace-host --confirm-stopped` for one of them restarted a coordinator, which took over but could not open its term.

**Cause.** To store the confirmation, the command skipped the check of the silent members, and so also applied the file.

**Fix.** It stores the confirmation, and then returns the refusal.

**Cost.** None.

**Test.** `test_two_hosts_are_confirmed_while_another_server_is_down[False]`.

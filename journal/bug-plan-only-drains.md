# `remove-host --plan-only` drained servers

**Found by** an independent tester (a model), by reading.

**Symptom.** The option, which should only rewrite files, moved the host's positions to spares.

**Cause.** The drain was part of the edit, because coordinators with the new file do not contact removed servers.

**Fix.** With `--plan-only`, the command refuses, and names the servers, until all of them are drained and have no position.

**Cost.** An operator without ssh runs `cluster drain` first.

**Test.** `test_remove_host_refuses_spares_that_share_a_host_with_a_member`.

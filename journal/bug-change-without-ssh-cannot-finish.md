# A topology change without ssh could not finish

**Found by** an independent tester (a model).

**Symptom.** The last run of the documented procedure failed with "ssh failed on HOST, where coordinator-0 must restart", although the operator had restarted it. After `replace-host`, the marks
stayed in `cluster.toml`, which version 0.5.0 then cannot read.

**Cause.** The check before the edit required ssh on the host of every running coordinator.

**Fix.** It skips a coordinator that reports the topology of the edited file, which the command would not restart.

**Cost.** After `replace-host` without ssh, the operator copies `cluster.toml` once more.

**Test.** `test_a_change_without_ssh_finishes_after_the_coordinators_have_restarted`.

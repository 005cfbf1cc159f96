# The power loss test got an I/O error after its remount

**Found by** CI, while other programs on the machine created mount namespaces.

**Symptom.** `test_acknowledged_writes_survive_power_losses_of_all_nodes` got `EIO` from its own marker file, before any node had restarted.

**Cause.** A new mount namespace copies the test's mount. That kept the shut-down file system and its loop device alive after `umount`, and `mount` reused both.

**Fix.** The test mounts a copy of the image. Its assertions are unchanged.

**Test.** Beside a loop that creates mount namespaces, the test fails in that way without the fix, and passes with it.

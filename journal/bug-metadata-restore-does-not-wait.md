# `restore-metadata` failed while etcd was starting

**Found by** an independent tester (a model).

**Symptom.** The documented procedure starts the members and then runs the command, which failed if they had no leader yet.

**Cause and fix.** Its first read had one attempt. It now waits for up to 30 s, as `rebuild-metadata` does.

**Test.** `test_a_restore_of_the_metadata_waits_for_etcd`.

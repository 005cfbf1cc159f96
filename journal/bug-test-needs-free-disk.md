# A test of the full stop failed on a disk that was 92% full

**Found by** CI.

**Symptom.** `test_another_wire_version_needs_a_full_stop` waited in vain for `cluster status` to print "no node is down".

**Cause.** The disk had 20 of 252 GB free. Below 10%, the status correctly lists each server with "its disk is low", in place of that sentence. The test passed 15 of 15 runs
with 20% free. On a tmpfs with less than 10% free it failed, with all three servers in sync and listed as low.

**Fix.** The test checks each node's state, error and drain mark in `status --json`. Those are the sentence's conditions, except for the disk.

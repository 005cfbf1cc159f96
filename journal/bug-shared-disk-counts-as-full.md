# Puts failed with a full disk on a shared disk that was 90% free

**Found by** an independent tester (a model).

**Symptom.** 15 servers shared 2 GiB. Bulk puts of 150 MiB of symbols raised `DiskFullError`, while reserves and logs took 1.5 GiB.

**Cause.** Each store counted the other stores' transient files as permanent.

**Fix.** A server cannot see which files are transient, but a pause of the writes frees them. So if its disk becomes full while the host's other servers probably have 8 MiB
of pending deltas, judging by its own, it pauses writes for up to 4 s before it reports that. A store on a full disk also compacts its log.

The first version failed its own test once in CI, and in 9 of 24 runs on an overloaded machine. In eight of those, one server had just folded its deltas, and
so assumed that the others had none. It now remembers a burst for 4 s. In the ninth, the others' reserves had taken all space, and a server with an exhausted
reserve reported a full disk at once. That exception existed only because the fault test of exhausted reserves freed the disks within the pause. The exception
is gone, and that test now keeps the disks full until a server reports it.

**Cost.** If such a disk is really full, the error or the eviction comes up to 4 s later.

**Tests.** `tests/faults/test_shared_disk.py`, and the deterministic `SharedDisk.*`, whose first test fails without the remembered burst.

# Concurrent repair batches filled a disk, so its rebuild never ended

**Found by** a developer (a model), in the simulator, while staging a tester's lead about restores during a rebuild.

**Symptom.** A server rebuilt a damaged store with 1.2 to 3.2 MiB of free space. In 21 of 160 runs it exhausted its reserve, was evicted, and stayed out. The deletion of the damaged store
waited behind writes that needed its space. A restore of the table made that likelier, but was not needed.

**Cause.** While any space was left, the server started up to 16 batches of 16 symbols. The free space does not count a symbol until it is installed. So the bug needs a headroom of less than
a few times 256 symbols: a small disk, or very large rows.

**Fix.** No further batch starts while the symbols of the running ones exceed the bytes that still fit, unless a write waits for a repair. All 160 runs finish.

**Cost.** A nearly full disk has fewer concurrent decodes.

**Failed attempt.** Denying a restore's repairs the full disk while a damaged store exists left the same 4 of 32 runs stuck.

**Test.** `RebuildOnALowDisk.LeavesSpaceForTheSymbolsOfItsRunningBatches`.

# With an exhausted reserve, a drop freed nothing and a start waited

**Found by** the simulator ([full disks](full-disks.md#an-exhausted-reserve)), and then documented as a limit.

**Cause.** A table's files were deleted only once its drop was durable, and the log had no space for the drop.

**Fix.** While a write waits for space, the files of a table that the catalog has dropped are truncated at once, on the read thread. Their names stay until the
drop is durable, so a crash leaves an intact store with corrupt symbols in a table that its next view drops. The source of a restore is exempt until the end of that
restore is durable, because it may hold the table's only current symbols.

**Cost.** One more log sync per restore.

**The start.** An open must write the slots that were only in the log, and a checkpoint with a new log salt, so a server without space did not listen. Those steps
now move to the head of the write queue if they find no space. Meanwhile the write buffer serves the slots, and the log writes nothing, so a crash finds the old
checkpoint and log. To the protocol this is a running server whose log lacks space. The slots take memory, at most as much as the log.

Two gaps remained, which an independent tester (a model) found by reading, and store tests reproduced. The open failed if a deferred write of the checkpoint needed space; such a
write now stays deferred. And each second added a save of the scrub positions to the waiting write queue; now one save is queued at a time.

**Tests.** `DeviceErrorTest.AStoreWithDeferredWritesOpensWithoutDiskSpace`, `StalledDisk.ADropFreesDisksWhoseReservesAreExhausted`, `FullDiskOpenTest.*`, `ExhaustedDisks.RestartedServersServeLookups` and
`test_server_starts_without_any_disk_space`.

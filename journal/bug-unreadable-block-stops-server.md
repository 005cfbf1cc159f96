# One unreadable block stopped a server and each restart

**Found by** an independent tester and a code reviewer (both models).

| Symptom | Cause | Fix |
|---|---|---|
| The repair of a symbol in an unreadable block stopped the server, and so did each replay | The kernel reads a block before it writes a part of it | The write is deferred (`DeferredWrites`) |
| A server with an unreadable block in its log or checkpoint never started | Only `DataLoss` starts a replacement | A block that the device keeps failing is `DataLoss`. The old store is kept until the replacement is complete. |
| A medium error made writes "wait for disk space" forever | Abseil maps `ENODATA` to the code of `ENOSPC` | Only a lack of space, quota or descriptors gets that code |

Deferred bytes stay in memory and in each checkpoint, and reads overlay them. The block is written once it is readable again, or once writes and repairs have
supplied all its bytes. So no write destroys a byte that it does not replace.

**A failed attempt.** The first fix zeroed a block after 16 failed reads, if a nearby block was readable meanwhile. A reviewer (a model) noted that this destroys the
block's other symbols, whose last copy it may be. And without a readable block nearby, the server stopped, which the simulator found (seed 20018244 at 83275af).
Decoding the other symbols first was rejected: a packed file has no map from offsets to symbols, and replay has no peers.

**Cost.** One uncontended lock per read and write of a symbol file, and 4.6 KB of memory per unreadable block that was written. A block with unused bytes stays
deferred until its table is dropped. A rollback to 0.5.0 rebuilds a store that has deferred writes.

**Limit.** More than 2,048 deferred blocks stop the server, like any failed disk. Its restart keeps the store, and builds a replacement beside it.

**A regression of the first fix.** It replaced the store after any failed read at a start. Another tester (a model) failed one read on each server, and the group
stayed down until a manual restart. A start now needs the same kind of evidence, with the checkpoint or a log file as the control, and otherwise exits as before.

**Tests.** `tests/unit/storage/device_error_test.cpp`, `DefectiveFile.*` and `ReadError.PermanentlyUnreadableSlotsAndIndexPagesAreRepaired`. The random faults include unreadable blocks.

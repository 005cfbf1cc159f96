# A waiting write was applied after a restore

[Table incarnations](table-incarnations.md) have replaced the mechanism and the tests below, and closed what was open.

**Found by** an independent tester (a model).

**Symptom.** Of two queued writes to one row, another client's restore cancelled the first. The second then changed the restored
table.

**Cause.** A write chose its restore generation when it started, not when it was submitted. So did a write that first had to read
the catalog for a new id.

**Fix.** A write that cannot start at once obtains its generation at its submission, through `RestoreGenerationCall`.

That left the client without a recent view: if it reached no leader until a restore had begun, its write followed the restore. Now a
write names only restores that are known to have begun by 0.5 s after its call, and a restore waits that long before it begins. The
client knows that from when it learned of a catalog, or from the age of the last restore, which a view reports. Without the age, a
partition also cancelled the writes that were called after a restore.

Another tester found that an `enqueue_writes` which blocked on a full queue counted as called when its wait ended. `CallTimeScope` now dates it from its start.

The first write of a forked or unpickled Python handle was dated only after its table had been opened, which another tester showed with a link cut.
Each request now carries the time of its call. That time still followed the conversion of the ids, a generator of writes, a step's collectives and a load's
earlier chunks. Now one rule holds: a write is dated from the entry of its public call (`_call_time.py`). A step is dated after its closure, and a load per tensor.

A new leader first counted the age from its own start, and simulator seed 9200828 had a write cancelled by a takeover that followed a restore.
It now counts from when a server first showed it, as a standby, the catalog that this server still has.

Two testers found that a restore of another table, during a write's wait for its view, hid the age of an earlier restore of its own, which then cancelled it.
A view now also has the ages of 32 earlier restores, in up to about 400 bytes. Storing the ages was rejected, since it needs a clock that coordinators share.

**Cost.** At most one view request per waiting write, and 0.6 s per restore. A coordinator that has just started, or one of 0.5.0, knows no age. So a
write that waits over 0.5 s for such a leader's view is cancelled if its client had not learned of an earlier restore. A clock that
stops between a write's call and its view can still order it after the restore.

**Open.** The client discounts a restore's age by 10% for clock drift. After about 16 s that exceeds the margin, so a write that was called just after the restore is cancelled.

**Failed attempt.** Without the discount, `WriteWithoutView.FollowsARestoreAfterALongWait` succeeds. But if the leader's clock is 5% fast, a write that was called before the restore and waits 16 s
then overwrites the restored rows, as `WriteWithoutView.IsCancelledByALaterRestoreAfterALongWaitForAFastLeaderClock` shows. Any discount only moves the limit: to a client without a view from that time, the two orders look the same.
For a slow generator, a view request at the entry of the call would help. It needs a new native call before the tables are known, and was not tried.

**Tests.** `ClientExit.ARestoreCancelsAWriteThatIsStillValidatingItsIds`, which fails without the `CallTimeScope` in `submit_writes`,
tests/python/test_queued_writes.py, tests/python/pytorch/test_overlapping_restores.py, and the scenarios `UnsentWrite`, `WriteWithoutView`, `WriteDuringAnotherRestore` and `WriteAwaitingATakeover`.

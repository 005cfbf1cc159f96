# A slow write is cancelled by a restore that preceded it

[Table incarnations](table-incarnations.md) have replaced the mechanism and the tests below, and closed what was open.

**Found by** an independent tester (a model).

**Symptom.** After another client's restore had returned, an idle client called `write_many` with a generator that took 25 s. The call failed with `kCancelled`,
and applied nothing. With 2 s it succeeds.

**Cause.** A write is dated from the entry of its call. Its client learns of the restore only with its next view, and dates the restore by the age that the
leader reports, less 10% for clock drift. After about 16 s, that discount moves the restore past the call.

**Why it is open.** No change was tried. A smaller discount would let a write from before a restore survive it under a drift that the other timers tolerate,
and would only postpone the error. A view request at the entry of each call would cover a slow generator, but not a link outage of that length.

**Test.** `WriteWithoutView.FollowsARestoreAfterALongWait` is expected to fail.

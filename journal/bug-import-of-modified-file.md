# An import published a mix of a file's old and new rows

**Finder:** an independent tester (a model).

**Symptom.** A file was assigned to through `numpy.memmap` during its import, and the table had 207,514 old and 792,486 new rows. In a parallel
import, a part's local copy was overwritten after the parts had compared theirs.

**Cause.** The only check compared the size and the modification time, which a store to a dirty mapped page does not change. A part also reported its
share as complete before it made that check.

**Fix.** Once all parts have sent their rows, each reads its share again, and compares a hash. A part that hashed its whole copy repeats that too. Only
then is it complete. All second reads follow all first ones, so equal results show the source at one instant, unless a row was changed and changed
back. The transposition of a Fortran-order file is checked in the same way.

Writing the dirty pages back before the import, so that the next store updates the timestamp, was rejected by reasoning: it does nothing on a tmpfs, or against
a program that restores timestamps.

**Cost.** An import reads its files twice. Backups are read once, since each row has a checksum.

**Tests:** the `ChangingSource` scenarios, and `ConcurrentProcess.AModificationWithoutANewTimestampFailsATransposition`.

**Later bugs of this kind:**

- [An import missed the modification of a shard in Fortran order](bug-import-of-modified-fortran-shard.md)

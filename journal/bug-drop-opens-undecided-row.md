# A lookup returned an outdated row while its table was dropped

**Found by** simulator seed 7700762.

**Symptom.** After a power loss, a lookup that overlapped the drop of its table returned the value from before an acknowledged write.

**Cause.** The leader checked the table when the request arrived, and held the request because its row was closed. The drop discarded the row's roll-forward, which
opened the row. The leader then planned the read, and a server that had not learned of the drop served it. A rename or import that replaces a table drops it in the same way.

**Fix.** The leader checks again, when it plans a request, that the table exists.

**Cost.** One hash lookup per plan.

**Test.** `DropDuringRecovery.AWaitingLookupReturnsNoOutdatedRow`.

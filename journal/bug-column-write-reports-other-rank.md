# A write of one column falsely reports that another rank has overwritten the rows

**Found by** an independent tester (a model), who tried to break the check before column writes, which caused it.

**Symptom.** After differing loads and a state broadcast, all ranks zero one column. If rank 1 writes first, rank 0 raises.

**Cause.** The check verifies whole rows, including the column that the faster rank has already written.

**Open.** No fix was tried. The check stays, because without it such a write can keep wrong rows. `test_column_write_follows_different_loads_and_a_state_broadcast` is expected to fail.

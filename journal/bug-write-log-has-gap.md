# A rank's death left a gap in the log of writes

An independent tester (a model) noticed that a writer reserved an index and then stored the entry. Its death in between would hide all later entries in a store that outlives
a restart. One `compare_set` now does both. Test: `check_loads_after_a_restart`, which plants the reservation.

**Earlier bug of this kind:** [A load on one rank changed what another was evaluating](bug-load-changes-other-rank.md).

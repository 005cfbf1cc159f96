# `cluster status` succeeded while a row was corrupt on all its holders

An independent tester (a model) corrupted one row on all its holders, and `status` exited with 0. Servers reported only how many repairs were pending, which is the same if each lacks
another, repairable symbol. Each now also lists its first 32 pending stripes, and `status` fails if the readable servers cannot decode a row of one without the listed symbols. The lists of servers that are
catching up do not count, since those are not readable anyway. A backlog of repairable stripes can hide a later one until it has been repaired, and servers of 0.5.0 list none.
The tests are `test_status_fails_while_a_row_is_corrupt_on_all_holders` and `ClusterStatusTest.MissingSymbolsFailItOnlyIfARowIsUndecodable`.

An independent tester (a model) then saw a false alarm on full disks, where the repairs that transient read errors request stay pending. A server whose repairs wait for space
now lists none (`FullDisk.ReportsNoMissingSymbol*`), and `status` names the full disks. That applies only after a read error, since another tester showed that
one full disk otherwise hid lost rows (`FullDisk.ReportsItsCorruptSymbolsAsMissing`).

[One earlier read error still hides them](bug-old-read-error-hides-lost-rows.md).

**Earlier bug of this kind:** [`cluster status` and `cluster down` reported false success](bug-status-hides-faults.md).

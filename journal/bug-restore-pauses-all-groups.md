# A stuck restore pauses its table in all groups (partly open)

**Found by** the project's own documentation, and confirmed by an independent tester (a model).

**Symptom.** While one group cannot complete a restore, the table accepts no writes in the healthy groups either.

**Cause.** No group resumes before all have switched. Safety needs that while a group lacks the restore's catalog, because it has
no leader or no access to etcd: it could acknowledge a write and discard it later, while another group keeps an earlier write.

**Fix.** An unreachable server no longer keeps a restore stuck. The snapshot is stable on it, and it needs none of the versions that
are rolled back, so the final view waits only for the active servers. That view drops the commits and roll-forwards that wait for
the server, and none of them commits while it is written. The server applies the last restore at its return. The Spin model has
the new rules.

**Open.** A group that loses all coordinators, etcd or the coverage of a row just after a restore has begun still pauses the others.
They cannot distinguish it from a group whose leader lacks the catalog and still acknowledges writes. Avoiding that needs a
revocable pause of all groups before the restore commits, a catalog state that nodes of 0.5.0 would ignore.

**Cost.** None.

**Tests.** tests/python/test_restore_availability.py and the `DegradedRestore` scenarios, the last of which is expected to fail.

# A cold copy from before two moves of etcd members did not start

**Found by** an independent tester (a model).

**Symptom.** One member ran but never answered, so `cluster deploy` timed out.

**Cause.** The copy lists both members at their earlier peer addresses. A member that started after the others took its data for obsolete, and could not join anew, because etcd requires
that all its configured addresses match the list.

**Fix.** A member discards its data for that reason only if all other members are listed at their configured addresses. Otherwise it starts with its data, and updates the peer address of its own id.

**Cost.** After a change of `address_revision`, each start of a member reads the member list once more, and can add a second marker.

**Test.** `test_a_cold_copy_from_before_two_moves_starts`.

# A cold copy from before two moves of etcd members did not start

**Found by** an independent tester (a model).

**Symptom.** One member ran but never answered, so `cluster deploy` timed out.

**Cause.** The copy lists both members at their earlier peer addresses. A member that started after the others took its data for obsolete, and could not join anew, because etcd requires
that all its configured addresses match the list.

**Fix.** A member discards its data for that reason only if all other members are listed at their configured addresses. Otherwise it starts with its data, and updates the peer address of its own id.

If all members have moved, none reaches another, and an update needs a quorum. Another independent tester (a model) found that. `deploy` then advises a rebuild from the servers, which keeps every table.

**Cost.** After a change of `address_revision`, each start of a member reads the member list once more, and can add a second marker.

**Tests.** `test_a_cold_copy_from_before_two_moves_starts` and `test_deploy_advises_a_rebuild_if_all_members_have_moved_since_their_data`.

**Left as it is.** Peer addresses are compared as text, so another spelling in `cluster.toml` counts as a move. With `LOCALHOST` for `localhost`, the member renamed its data and rejoined, and the cluster served.
It does so only while the other members have a quorum, and deletes nothing.

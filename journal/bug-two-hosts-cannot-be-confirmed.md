# Two unconfirmed hosts could not be confirmed while the group needed it

**Found by** an independent tester (a model), who tried to break the fix that makes `--confirm-stopped` cover only the named host.

**Symptom.** After `replace-host A B` and `replace-host B C` had stayed unfinished and another server of a `replica3` group had died, confirming A or B was refused, with the
advice to confirm them. The group served nothing.

**Cause.** The first confirmation leaves the server's mark, so the check of the silent members refused the edit, and the confirmation was never stored.

**Fix.** A new confirmation is stored without that check. The remaining mark still keeps a new leader from serving.

**Test.** `test_two_hosts_are_confirmed_while_another_server_is_down` fails without the fix.

**Open.** After an unfinished `replace-host A B` and `replace-host B A`, A is in use again and cannot be confirmed. The group then needs its other servers. No fix was tried;
`test_a_host_is_confirmed_after_its_nodes_have_moved_back` is expected to fail.

# A repeated `--confirm-stopped` cleared the mark of another host

An independent tester (a model) replaced host A by B without a confirmation, and B by C with one. A repetition of the second command cleared the mark for A, whose server then served stale rows.
A mark did not say which host it was for. Each server now lists its `unconfirmed_hosts`, and keeps the mark until all of them are confirmed. `test_a_confirmation_covers_only_the_named_host` shows it.

**Earlier bug of this kind:** [A replaced host that resumed served stale rows](bug-replaced-host-serves-stale-rows.md).

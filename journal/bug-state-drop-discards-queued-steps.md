# A drop of an optimizer state discarded queued steps

**Found by** an independent tester (a model).

**Symptom.** After an asynchronous step and `drop_optimizer_state`, 2,846 of 3,000 rows lacked the step.

**Cause.** The drop did not wait for the client's queued writes. Neither did a rename, which could publish a table before them.

**Fix.** Both wait. A drop or a replacing import does not, since it discards the rows anyway, and a resize affects no write.

**Cost.** That wait counts towards the call's timeout.

**Test.** `test_a_state_drop_and_a_rename_wait_for_the_queued_writes`.

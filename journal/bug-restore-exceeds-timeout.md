# A restore returned long after its timeout

**Found by** an independent tester (a model).

**Symptom.** With a timeout of 5 s, a restore returned after 11 s.

**Cause.** Each of its steps had the whole timeout. So had those of a snapshot, a rename, a drop and the calls on optimizer states.

**Fix.** A `DeadlineScope` gives the steps one deadline.

**Cost.** A restore needs a longer timeout if it must check many rows that are under repair.

**Test.** `test_the_steps_of_a_restore_share_its_timeout`.

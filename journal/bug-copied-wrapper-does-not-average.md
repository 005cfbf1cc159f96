# A copied DistributedDataParallel did not average a table's gradients

**Found by** an independent tester (a model).

**Symptom.** After `copy.deepcopy` of the wrapper, the ranks' copies of the rows diverged without an error: -0.5429 and -0.4995, where torch gives -0.5220. 0.5.0 does the same.

**Cause.** The wrapper's reducer ignores the table's weight by name. The copy keeps that name, but its weight is local, so nothing averages it.

**Fix.** A backward pass through such a copy raises. Forward passes still work.

**Test.** `test_copy_of_a_wrapper_refuses_gradients_that_it_would_not_average` fails without the fix.

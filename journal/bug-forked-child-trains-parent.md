# A forked child trains the rows of its parent

- **Found by:** an independent tester (a model).
- **Symptom:** Without `share_memory()`, a forked child's steps change only its own copy of a local weight. On a table, the parent sees them, and nothing raises.
- **Cause:** The child inherits a handle of the one table.
- **Fix:** A step or write raises in a process that has inherited the weight, unless `share_memory()` was called or that process has created a module of the table.
- **Cost:** Forked independent trainers need `share_memory()`, as they do on a local weight.
- **Test:** `test_forked_trainers.py`.
- **Open:** The ranks of a process group are exempt. Without the exemption, `test_forked_ranks_train_an_inherited_module` failed, which is how Lightning trains in a notebook. That launcher later loads the ranks'
  rows into the parent, but at the write it cannot be told from one that does not. Test: `test_forked_ranks_do_not_train_the_rows_of_their_parent`, expected to fail.
- **Regression:** Another tester (a model) found that the child raised after `weight.data.share_memory_()`, the same call on a state dict's entry, or a `multiprocessing` queue's `put`. These now count as sharing. Test: `check_indirectly_shared_weights`.
- **Related:** The same tester found that a conversion did not end the sharing, and that `weight.is_shared()` aborted the process. Test: `test_conversion_ends_the_sharing_of_a_weight`.
- **Second regression:** A third tester (a model) found that a child's own `put` into a queue then let it train the parent's rows. Sharing now has no effect in a forked child, which would share only its private copy.
  Test: `check_weight_that_the_child_shares`.

# A test's rank aborted at exit

- **Found by:** CI, once, on a loaded machine.
- **Symptom:** After `check_optimizer_load_on_one_rank` had passed, rank 0 died of SIGABRT with "terminate called without an active exception".
- **Cause:** It is in torch 2.14. An optimizer or `DistributedDataParallel` imports `torch.distributed.nn`, whose default arguments then hold the default group, so `destroy_process_group` does not join
  Gloo's threads. One of them frees a collective's tensor, and waits for the GIL in `decref_pyobject`. If the interpreter's finalization begins meanwhile, Python calls `pthread_exit` inside a destructor.
- **Reproduction:** A preloaded library delayed those threads after each collective and before they took the GIL. The test then aborted, and so did a program without batchstore that only
  creates `torch.optim.SGD` and calls `all_reduce`. If `torch._dynamo` is imported before `init_process_group`, the threads end, also while a table's module and optimizer are alive: batchstore does not keep the group.
- **Fix:** The ranks of all tests exit through `os._exit` after `multiprocessing`'s finalizers, as forked workers do. Importing early would cover only the references that are known today.
- **Test:** `tests/python/pytorch/test_rank_exit.py`.
- **After a step:** An independent tester (a model) showed that a table makes the abort more frequent in a job that ends with a step, because the step ends with an `all_reduce`. The step now retains that collective.
  With Gloo's threads at idle priority, 10 of 152 ranks aborted before, and 0 of 192 after. Test: `test_step_retains_its_last_collective`.
- **Open:** With the same priority, another tester (a model) counted 9 aborts in 266 ranks with a table, and 3 in 86 with `nn.Embedding`. With the step's `all_gather` retained too, it counted 0 in 184. That change is not in the product.
  Test: `test_step_retains_its_earlier_collective`, expected to fail.

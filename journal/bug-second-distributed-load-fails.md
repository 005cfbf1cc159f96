# A second load of a distributed checkpoint failed

- **Found by:** a developer (a model).
- **Symptom:** The second `torch.distributed.checkpoint.load` into one optimizer raised "Missing key in checkpoint state_dict: param_groups.0.differentiable".
- **Cause:** torch's load adds that option to the defaults, and the table's optimizer copied all defaults into its groups.
- **Fix:** That option is not copied.
- **Cost:** None.
- **Test:** `tests/python/pytorch/test_optimizer_resumption.py`, `test_distributed_checkpoint_loads_twice`.

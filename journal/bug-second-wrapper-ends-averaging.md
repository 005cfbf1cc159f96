# A second DistributedDataParallel ended the averaging of the first

- **Found by:** an independent tester (a model).
- **Symptom:** A model without dense parameters was wrapped again for an evaluation, and that wrapper was freed. Each rank then applied its own gradient, with no error: -1.4816 instead of -1.3439.
- **Cause:** A weight referred only to its newest wrapper.
- **Fix:** It refers to the one with the last differentiable forward pass. The newest living one could differ between ranks, whose collectors run at different times.
- **Test:** `tests/python/pytorch/test_rank_communication.py`, `check_training_after_a_second_wrapper`.
- **Regressions:** Another tester (a model) found that a wrapper's copy marked its local weights, which then could not be pickled, and that a pass within `no_sync` took the weight from a wrapper that was about to average it.
  A wrapper now marks only the weights of tables, and such a pass leaves the weight. Test: `test_two_wrappers`.
- **Failed attempt:** The list of weights was kept outside the wrapper. A third tester (a model) found that an unpickled wrapper then had none, so its step applied the sum of the ranks' gradients instead of raising.
  That is reverted. Test: `check_unpickled_wrapper`.

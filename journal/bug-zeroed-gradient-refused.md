# PyTorch 1.13: a step with a zeroed gradient raised

- **Found by:** a developer (a model), with the random programs.
- **Symptom:** A step after `zero_grad()` without a backward pass through the table raised "must be sparse in its rows only".
- **Cause:** `zero_` of that release makes all dimensions sparse.
- **Fix:** The step restores the dimensions of an empty gradient.
- **Cost:** None.
- **Test:** `tests/python/pytorch/test_random_programs.py`, which now also runs on 1.13.

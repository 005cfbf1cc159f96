# Two methods for shared memory differ from torch's

- **Found by:** two independent testers (models).
- **Symptom:** `Adagrad.share_memory()` raises `AttributeError`. `weight.data.is_shared()`, and the same call on a state dict's entry, returns `False` after `share_memory()`.
- **Cause:** The optimizer lacks the method, and only the weight itself reports its sharing.
- **Open:** No fix was tried.
- **Test:** `test_adagrad_can_share_its_state` and `test_view_of_a_shared_weight_is_shared` in `test_forked_trainers.py`, expected to fail.

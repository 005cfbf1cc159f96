# Three copies and conversions differed from torch's

- **Found by:** an independent tester (a model), as leads.
- **Symptom:** `grad.coalesce().values().mul_(-1)` changed the step, whereas in torch it changes a copy. `to(copy=True)` of an expanded view kept stride 0, so a write to one
  row changed all. After `bfloat16().float()`, the outputs were not rounded.
- **Cause:** A table's gradient is always coalesced, so `coalesce` returned it. A view's copy kept its strides. A conversion does not change the table.
- **Fix:** A gradient records whether torch's would be coalesced, and `coalesce` copies it otherwise. Only a whole view skips torch's copy. A conversion that follows a
  rounding one raises, since the alternative is to round the stored rows of all users.
- **Cost:** One copy per `coalesce`. A program that converts back needs a new module.
- **Test:** `tests/python/pytorch/test_random_programs.py`: `run_coalesced_gradient_edit`, `run_view_copy` and `run_dtype_round_trip`.
- **Regression:** An independent tester (a model) found that `coalesce` copied after `all_reduce`, `copy_` or an assignment to `.data`, where torch's does not, so an edit of the result was lost. These now update the record, and a gradient of one row is never copied.
  Tests: `test_gradient_edits.py` and `check_gradient_edit_after_all_reduce`.
- **Scaling:** torch's `mul_` leaves a gradient uncoalesced, unlike `div_` and `neg_`. It now updates the record too. Test: `test_edit_after_scaling_matches_torch`.
- **Open:** The lookup merges repeated ids, so the gradient of one id does not show whether torch's would have one entry. Always copying it fixed the repeated id, and lost the edit in four tests of a single id.
  Test: `test_edit_of_the_gradient_of_one_repeated_id_matches_torch`.
- **Open:** Another tester (a model) found the reverse after two backward passes of one id each: torch's sum is coalesced, and a table's is copied. It needs the same count of entries. No fix was tried.
  Test: `test_edit_after_two_passes_of_one_id_matches_torch`.

**Later bugs of this kind:**

- [Shallow copies of an entry did not follow training, and a load skipped signed zeros](bug-entry-copies-and-signed-zero.md)

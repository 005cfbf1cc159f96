# A view that was assigned to a local weight crashed the process

- **Found by:** an independent tester (a model).
- **Symptom:** After `local.weight.data = module.weight.data`, `local(ids)` got SIGSEGV.
- **Cause:** The assignment bypasses torch's dispatch, and copies the view's null data pointer.
- **Fix:** The storage of a view or weight carries torch's error message for data access, so the kernel raises. PyTorch 1.13 lacks that function, and still crashed for the weight.
  There, a kernel for the assignment's check `_has_compatible_shallow_copy_type` raises. Its dispatch key, `PythonTLSSnapshot`, keeps it off plain tensors.
- **Cost:** None.
- **Test:** `tests/python/pytorch/test_saved_rows.py`, `test_local_weight_whose_data_is_a_table_raises`.

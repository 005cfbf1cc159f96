# A write through a view's raw memory was lost

- **Found by:** an earlier promise check, after which it was only documented; an independent tester (a model) reproduced it.
- **Symptom:** Writes through `view(dtype)`, DLPack, the storage and `torch.from_numpy` changed a copy without an error.
- **Cause:** A view has no memory, and these bypass torch's dispatch.
- **Fix:** `view(dtype)` is a view of the table, and DLPack raises. Serializers need `numpy()` and the storage, so those copies have a checksum, which
  is verified at the weight's next use and at their release. Verifying in every lookup was rejected: it would scan a table per step for as long as a
  program holds a saved state dict.
- **Cost:** A few CRC passes per copy.
- **Test:** `tests/python/pytorch/test_saved_rows.py`, the tests of dtype views, DLPack and raw memory.
- **Second fix:** A held copy did not follow training. It now observes its process's writes, as a prefetch does, and reads the changed rows again. The checksums are
  per row, so each lookup verifies its own rows. Raising in a step while a copy exists was rejected: programs commonly leave an exported array in a variable.
  While a copy exists, a step costs two more lookups and waits for its queued writes. Tests: `test_raw_memory_follows_steps_and_loads` and the two after it.

**Later bugs of this kind:**

- [A view's raw memory missed the writes of other handles](bug-raw-memory-misses-other-handles.md)

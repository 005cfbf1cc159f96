# torch.save(model) saved no rows

- **Found by:** an earlier promise check, after which it was only documented; an independent tester (a model) reproduced it.
- **Symptom:** The loaded model had the table's present rows: -1 instead of 0.
- **Cause:** Pickling copies the handle, as worker processes need.
- **Fix:** Within `torch.save`, a module becomes the `torch.nn` one with its rows, as in `deepcopy`, which now also keeps buffers. Subclasses,
  collections and tables' optimizers raise.
- **Cost:** A program that wants the handle in the file must pass `save_rows=False`.
- **Test:** `tests/python/pytorch/test_saved_rows.py`, `test_saved_model_keeps_its_rows_buffers_and_tied_weights`.
- **Second fix:** Plain `pickle` still saved no rows. `multiprocessing` now gets the handle through `ForkingPickler.register`. For any other pickler, a weight without
  `save_rows=False` is never both pickled and trainable: whichever comes second raises. Pickling the rows was rejected, because a remote worker would silently
  get a private copy. Such workers of a trainable module need `save_rows=False`. Test: `test_pickle_holds_a_handle_of_trained_rows_only_on_request`.

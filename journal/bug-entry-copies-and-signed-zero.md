# Shallow copies of an entry did not follow training, and a load skipped signed zeros

An independent tester (a model) found that `copy.copy(entry)` and `Tensor.set_(entry)` did not follow training, and that a load skipped rows which differed only in the sign of zero.
The first is now an alias, the second raises, and the load writes those rows. Tests: the last three in `test_view_identity.py`.

**Earlier bug of this kind:** [Three copies and conversions differed from torch's](bug-copies-alias-or-skip-rounding.md).

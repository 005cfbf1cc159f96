# An interrupted export replaced a newer file

**Found by** an independent tester (a model). Version 0.5.0 has it too.

**Symptom.** Ctrl-C during the final `fsync` of a Python export raised `KeyboardInterrupt`. The export then still renamed its file, over that of a later export with newer rows.

**Cause.** Python waits only 300 ms for the interrupted thread, and `OutputFile::commit_file` did not check for a cancellation after the `fsync`.

**Fix.** It checks right before the rename, and the temporary file is deleted.

**Cost.** None. A rename that has already begun still completes.

**Test.** `OutputFile.ACancelledCommitLeavesTheDestinationUnchanged`.

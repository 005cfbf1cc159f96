# Evaluation of a model with only tables did not wait for a load on rank 0

- **Found by:** a test that failed once on a loaded machine, `test_state_broadcast_accepts_equal_loads_and_one_on_the_first_rank`.
- **Symptom:** Rank 0 loaded rows before the state broadcast that precedes Lightning's evaluation. A faster rank computed its outputs from the old rows, without an error.
- **Cause:** The broadcast skips tables, so without dense parameters it ran no collective.
- **Fix:** The ranks run an `all_reduce` where they would broadcast a table.
- **Cost:** One `all_reduce` of one element per table and evaluation.
- **Test:** `test_state_broadcast_of_only_tables_waits_for_the_first_rank` in `test_diverging_ranks.py`.

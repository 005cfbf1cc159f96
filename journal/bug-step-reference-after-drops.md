# A reference to an optimizer's `step` stopped working after drops

An independent tester (a model) found that `step` could be reset through an earlier reference after only one drop, and not be read through it. Each step now synchronizes it in all earlier dicts. Test: `test_step_of_entries_from_before_several_drops_follows_training`.

**Earlier bug of this kind:** [A new optimizer silently continued another one's state](bug-new-optimizer-continues-state.md).

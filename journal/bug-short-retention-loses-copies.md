# A short retention made holders lose their hot copies

**Finder:** seed 733000852 at 5b7bf463, with a failed copy load in a phase without faults. The check was right.

**Cause.** A holder applied deltas to an unread copy once per lag timeout, 200 ms in that seed, and folded them after `delta_retention_ms`, 10 ms. The default timing was not affected.

**Fix.** The sweep runs at the shorter of the two.

**Test:** `HotCopies.OnHoldersApplyUnreadDeltasBeforeAShortRetentionEnds`.

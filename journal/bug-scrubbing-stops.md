# Corruption accumulated because scrubbing stopped

**Found by** two independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| With rolling snapshots, a corrupt symbol was not found in four periods | One cursor moved to ever higher table ids, and never wrapped | Each table has its own pass, paced to end within the period (`ScrubSchedule`) |
| No scrub ran while lookups used the whole budget | Scrubs took only spare tokens | The round gate reserves rounds for a scrub that has waited for a heartbeat interval. Up to 256 scrubs wait at once. |
| A Clang build never scrubbed after a restart, and used a whole core | One comparison read the clock on both sides, in an unspecified order | Whether an urgent scrub is due no longer depends on the clock |
| A server that restarted more often than the period missed symbols | Each start began a pass at a random symbol | The position after the last finished scrub is saved every second, in a file that 0.5.0 ignores |
| An index page was "repaired" 115 times and stayed damaged | The repair found the page cache's copy intact, and wrote one entry | The whole page is rewritten from the page cache, if that copy verifies |

Discarding the damaged page would also have worked, but the cached copy may be the last good one.

**Cost.** Under full load, lookups lose the tokens that the scrub needs: by calculation 2% with the defaults and 62 million symbols. Each scrub takes time
proportional to the number of tables.

**Limit.** The period counts only the time in which the server serves. A power loss can set the positions back by the
kernel's writeback delay.

**Tests.** `MaintenanceShare.*` in `tests/simulation/scenarios/maintenance_share_test.cpp`, and
`DeviceErrorTest.AnIndexPageThatIsDamagedOnTheDeviceIsRewrittenFromThePageCache`.
`test_restarted_server_scrubs_at_once_with_a_real_clock` covers the order of evaluation, but only that of the compiler in use.

**A wrong test.** `TheScrubberKeepsItsPeriodAcrossRestarts` flipped a random bit of the file, and failed for 11 of 60 seeds. In each failing round, a copy of the disk
still yielded every symbol unchanged: the bit was in unused space, such as that of an index page that had moved. The test now flips bits until a symbol changes, and
again requires every round's damage to be found within one period. It passes for those 60 seeds, and fails for 30 of 30 if a start ignores the saved position.

# Handles kept the catalog of a discarded history

**Found by** three independent testers (models).

**Symptom.** After a cold copy was put back, a running client's handle read acknowledged rows as zeros, ignored resizes and `refresh_info`, and
took another optimizer's state for its own. By reading, its writes could also cross a later restore of a snapshot; a scenario confirmed that.

**Causes and fixes.** Each place assumed that generations never decrease.

| cause | fix |
|---|---|
| The handle kept the extents of an undone resize, and the leader compared only the creation id. An unwritten slot passes verification, and the cache's keys are slots. | A plan request for added rows has a hash of their extents. If the leader's differ, it sends no plan, and unless its catalog is older, the lookup reads the catalog and starts again. |
| A write used those extents to find its primary, and timed out. A write cannot start again. | A call on added rows first reads the catalog if the client has lost a leader since the handle last did. |
| A handle ignored an entry whose generation was not higher. | It does so only if another call has updated it since the request. |
| A write named the highest restore generation that its client had seen. | It names only that of a view. A higher known one merely makes it fetch a new view. |
| A state's creation id was derived from the table id. | It is derived from the random id of the request. |
| Only tables that the client had used were looked up after a restore, so other handles timed out. | After a new branch, the client looks up every table that it uses. |
| After a second return of the copy, two discarded tables had the same id, and only one was looked up. | The client records the tables that it uses by id and creation id. |

A client-side check alone was rejected for lookups: plans can arrive before the view of their leader. Replacing the creation id by a hash of the placement
was rejected too, since a leader of 0.5.0 would refuse it. A first attempt refused every mismatch, and the simulator showed
lookups that failed at a leader that had not applied a resize yet.

That lookup first marked every absent table as missing. A tester showed that a `follow_name` handle then failed after its name had returned. It now marks only ids that the catalog has not reached.

**Cost.** 24 bytes per plan request for added rows. One catalog read per takeover for a handle that uses added rows, and one per table after a group has restarted.
A handle with a discarded restore generation fetches a view for each write until `refresh_info`. A call on added rows that is in progress throughout the downtime can still time out.

**Tests.** `tests/cluster/test_cold_copy_handles.py` and `tests/simulation/scenarios/outdated_handle_test.cpp`.

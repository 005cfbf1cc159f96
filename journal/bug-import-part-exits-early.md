# A part of a sparse import succeeded while a group still served the replaced table

**Found by** an independent tester (a model).

**Symptom.** One of two groups lost etcd just before part 0 renamed the staging table. Part 1 exited with 0, and 4 to 11 of about 25 later puts went to the replaced table and were lost.

**Cause.** The part asked one group whether the name had the new table.

**Fix.** It waits until all groups have applied that catalog. In the tester's case both parts now fail, so the replacement's outcome is unknown, as it is for a rename.

**Test.** `test_a_part_waits_until_all_groups_have_the_table` fails without the fix. Versions that stopped the second group's coordinators passed either way, because the part then could not read its progress table.

**Follow-up.** Another tester showed that a failed wait was reported as a lack of progress, with the advice to repeat the import, and that it ignored Ctrl-C. It now ends with an unknown outcome that says that the table was imported.

**Cost.** The part awaits the catalog that it has listed. If a group lacks a later, unrelated change, the part also reports an unknown outcome.

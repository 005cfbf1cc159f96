# A writer's drop of a missing name is denied while etcd is slow (open)

**Found by** an independent tester (a model), as a regression of the [fix of outdated catalogs](bug-drop-trusts-outdated-catalog.md).

**Symptom.** With 250 ms per etcd reply, or with etcd down, a writer's `drop_table` or `rename_table` of a missing name, and its `drop_optimizer_state` of an absent state, fail with `kPermissionDenied`.
With a fast etcd, the drop gives `kNotFound`. A reader is denied in both cases, but its error names the administrator secret instead of the writer secret.

**Cause.** After a cached list, `read_current_catalog` reads etcd's catalog with a `DropTable` command, which needs the administrator role.

**No fix was tried.** These calls change nothing in either case.

**Test.** `test_a_writers_drop_of_a_missing_table_is_not_denied_without_etcd` is expected to fail.

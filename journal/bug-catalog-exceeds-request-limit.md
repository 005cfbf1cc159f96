# A full catalog of many groups exceeded etcd's request limit

**Found by** an independent tester (a model), by reading.

**Symptom.** etcd refuses a value above 1.5 MiB. By calculation, 1,024 tables with long names reach that at about 75 groups, and most table changes then fail. No such cluster was run.

**Cause.** A table's entry has 16 bytes per group, and `catalog-base` holds all entries.

**Fix.** batchstore's members run with `--max-request-bytes=10485760`. By the same calculation, that suffices for about 370 groups, since a group above 127 takes 32 bytes.
A shorter encoding would be unreadable to 0.5.0.

**Cost.** An existing etcd needs that option too.

**Test.** `test_etcd_accepts_the_full_catalog_of_128_groups` stores a value of that size.

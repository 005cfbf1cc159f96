# Repairs of several unreadable index pages never finished

**Finder:** an independent tester (a model), by reading the code.

**Symptom.** In the simulator, four tables of 64 KiB rows each had an unreadable index page on one server. Its 1,024 repairs were still pending after
90 s. With two tables they finished.

**Cause.** A page is replaced once all symbols of its bucket are in memory. Above 16 MiB, `RepairInstaller` discarded all buckets but that of the latest
symbol. The repair queue alternates between tables, so no bucket was ever complete.

**Fix.** The largest bucket is retained too, unless it has stopped growing, so that an undecodable bucket blocks no other.

**Cost.** The buffers can reach two buckets, or about 32 MiB.

**Test:** `RepairMemory.UnreadableIndexPagesOfSeveralTablesWithLargeRowsAreRepaired`.

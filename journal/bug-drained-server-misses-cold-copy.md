# A drained server that missed a cold copy rejoined without a snapshot's symbols

**Found by** an independent tester (a model).

**Symptom.** A snapshot was dropped after a cold copy, which was then put back except on a drained server. That server rejoined 256 catalog changes later. An incremental backup then lacked 72 of 500 changed rows,
and a restore left their discarded values. Before that many changes, the leader wrote about 13 views per second, and no standby could take over.

**Cause.** A server that is out gets no views, so its lineage does not diverge, but it applies the drops of each catalog. A catalog remembers 256 changes, and any older version passed for its ancestor.
A catch-up compares no snapshot.

**Fix.** Servers also compare the tables, as a rebuild does: a catalog must have no table that theirs has dropped or replaced. A server that refuses a catalog logs the remedy, and tells that leader, which then leaves it out and lists it as diverged in `cluster status`.
A standby of a running group ignores the catalogs of servers that get no views.

**Cost.** Such a server stays out until its data is moved aside. That includes one which alone saw a drop that `rebuild-metadata` has undone. Each leader tries once to add it.

**Tests.** `DiscardedCatalog.*`.

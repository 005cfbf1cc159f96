# `rebuild-metadata` adopted a discarded catalog from a former member

**Found by** an independent tester (a model).

**Symptom.** A cold copy was put back except on a spare that had been a member. `up` advised a rebuild, after which the discarded tables existed, and read zeros or nothing.

**Cause.** That server had received the later catalogs without views, and the rebuild took the newest catalog of any server.

**Fix.** The rebuild refuses if a server that is out or a spare has a later catalog than every member and etcd, and names it. Ignoring that catalog was rejected, since the members may be the old copies.

**Cost.** If a change reached only such a server before etcd was lost, the operator must stop it for the rebuild.

**Tests.** `RebuildChecks.RefuseACatalogThatOnlyAServerWithoutAPositionHas`.

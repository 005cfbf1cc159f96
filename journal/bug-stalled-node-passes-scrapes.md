# A stalled node's scrape succeeded

**Found by** an independent tester (a model).

**Symptom.** A node whose event loop had stalled answered with status 200, so `BatchstoreNodeDown` could not fire. The reply had no samples.

**Cause.** The HTTP thread ignored the timeout of the collection.

**Fix.** It answers with status 503 after 2 s.

**Test.** `MetricsEndpoint.FailsAScrapeWhileTheLoopStalls`.

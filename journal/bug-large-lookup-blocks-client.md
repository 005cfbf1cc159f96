# The start of a large lookup blocked its client

**Found by** an independent tester (a model).

**Symptom.** Behind a lookup of 2^24 ids, a call with a timeout of 1 ms returned after 1.2 to 1.7 s.

**Cause.** The I/O thread validated, deduplicated and located all ids in one turn.

**Fix.** A lookup of over 65,536 ids processes 512 per turn, and the caller's thread finds its highest id. With 8,192 per turn,
the page faults of the hash table still delayed other calls by 55 to 90 ms. A put still deduplicates its ids in one turn.

**Cost.** A lookup of over 2^20 ids waits for all queued writes of its table, instead of comparing their ids.

**Test.** tests/python/test_large_lookup.py.

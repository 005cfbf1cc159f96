# Connection buffers can take a server beyond 256 MB

**Found by** an independent reviewer (a model), as a contradiction in the manual.

**Cause.** Incomplete input and unsent output may take 256 MiB each.

**Open.** No lower limit keeps the bound. A server with 65 million symbols and four snapshots takes 239 MB, and wire version 5 allows a frame of 16 MiB in each
direction, which makes 273 MB.

**A failed attempt.** 300 clients put and read 64 KiB rows of one small table on one server for 15 s. It peaked at 264 MB, and with both limits at 32 MiB still at 244 MB,
in one run each. So the limits would close the connections of valid clients earlier, and leave no room for a large index. A fix needs one budget for the buffers, the
caches and the deltas.

**Test.** `TcpLimitsTest.IncompleteFramesFitIntoTheMemoryOfALargeServer` expects the failure.

# A server with a rate-limited link stayed primary

**Finder:** an independent tester (a model).

**Symptom.** With one server's outgoing packets dropped above 150 kB/s, puts of 32 rows of 4 KiB timed out after 10 s, in 2 of 2 runs on a loaded machine.
The server is evicted at times, and returns.

**Cause, by reading.** `PartitionDetector` evicts nobody if the probes pass, however long PREPAREs stall. Probes use new connections.

**Attempts.** Both act on a holder that has been awaited and silent for 2 s. Each row has four runs of 50 s of the tester's case.

| variant | runs with a failed put | completed bulk puts | healthy servers evicted |
|---|---:|---:|---:|
| unchanged | 0 | 468 to 626 | 0 |
| report the holder as unreachable | 1 | 375 to 830 | 3, in one run |
| reconnect to the holder | 0 | 579 to 803 | 0 |

The first is worse than the bug. The second is the one to try next. It was not kept, because these runs did not reproduce the timeout and so show no fix,
and because it would resend PREPAREs to overloaded holders.

**Fix.** The [health policy](health-policy.md) demotes a primary whose PREPAREs wait far longer than the others'.

**Test:** `PartialLink.WritesContinueWhileAPrimaryDeliversOnlyProbes`. It stalls the streams instead of limiting their rate.

# Puts collapsed a saturated uplink

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** 16 clients shared 25 Mbit/s, and each put 512 rows of 4 KiB per call. All 32 calls timed out after 30 s, although the link carries one call of each client in 11 s.

**Cause.** A server answers only whole frames, and a probe waits behind them. No frame arrived within the silence timeouts, so the client
closed each connection, sent the same frame again, and sent another copy through a relay.

**Fix, in part.** For 30 s after a silence with a write in flight, a group's frames end at 8 KiB, so that replies show the progress. A server whose own probe is
1 s late is not chosen as a relay.

| succeeded calls | before (the tester's runs) | small frames | and the relay rule |
|---|---|---|---|
| 16 clients, 25 Mbit/s | 0 of 32 | 26 and 26 of 32 | 30 and 25 of 32 |
| 64 clients, 100 Mbit/s | 2 of 64 | 108 of 128 | 116 of 128 |

**A second cause, which seed 1 hid.** The scenario failed on 8 of 12 seeds. The silent connections fail one by one, after 2 to 4 s. The first ones find no
relay, resend in small frames and get replies. They then look healthy, so each later failure sent all its rows through them, and one connection carried the rows of several.
The comparison was unfair: the primary was silent behind a large frame, and the relay answered small ones.

Now a moment without any relay marks all earlier silences as the client's own, and the primary's next connection gets the whole timeout. A single unreachable
primary always leaves a relay, so it is bypassed as early as before. Two options were rejected without a run. Moving relayed writes back once the primary answers
sends a third copy over the saturated link. Excusing every silence behind a large frame delays the bypass of an unreachable primary by 2 to 3 s.
The runs on a real link in the table were not repeated.

**Open.** The frames from before the first silence are still sent twice: 108 MB for 67 MB of rows. The slowest calls time out while they progress.
Small frames from the start were not tried, since every bulk write would pay for them in CPU time.

**Cost.** More frames, and so more CPU time per row, during those 30 s. It was not measured.

**Tests.** `SlowUplink.APutCompletes` and `SlowUplinkSeeds.APutCompletes`. `SlowUplink.NoRowIsSentTwice` is expected to fail.

# Flow control for writes

## Problem

A client sent up to 12 MiB of writes whatever the load. A primary worked on writes whose calls had timed out, and it kept a list of the refused
ones, to notify their clients.

## Design

Writes use the lookups' `CongestionWindow`. A request carries its remaining time, and BUSY names a retry time. Rows that wait for a failed server leave the
window, or they would block the others until their timeout.

## What went wrong first

The `WriteOverload` scenario offers three times the capacity of 15 servers that share one simulated core.

| first design | symptom | change |
|---|---|---|
| The lookups' target delay of 100 ms, down to 4 KiB | Beside another program's import, a bulk add ran at 7,850 rows/s, against 74,000 and 32,000 in other runs. A slow sync shrank the window, which shortened no sync, and small batches cost several times as much per row. | The target is 250 ms, and no call is split below 2 MiB. |
| One window that starts at 2 MiB | By calculation, single rows need thousands of completions per client before it limits anything, and wait behind a large call's batch. | Small calls have their own, which starts at 32 KiB. |
| Datagram PREPAREs repeated after a fixed 100 ms | 199 of 319 single-row calls/s. 40% of the PREPAREs were duplicates. | They wait for twice the recent reply time: 308 of 319. |
| Calls take turns | 0 of 24 calls/s of 16 rows, although 313 rows/s committed. A call that got part of a window went behind all others. | The oldest call goes first: 21 of 24. It starts only if it fits whole: 23 of 24. |

No server was evicted in any of these runs. Refused writes are no longer admitted strictly in order.

# How a client finds a new leader

## Problem

A lookup gap of 0.1 s after a leader is killed leaves the client about 20 ms to find the successor. The client polled
every coordinator with a backoff of 10 to 100 ms, and only after 150 ms of silence if the leader was paused. A plan
request that the failing leader had answered with RETRY several times was also in a backoff of up to 200 ms.

## Options

| option | delay after the election | cost |
|---|---|---|
| Poll every 10 to 20 ms | up to 20 ms | 1,200 clients send each standby 80,000 requests/s while it takes over, and whenever a leader is merely slow |
| The standby holds a ViewRequest until it leads | half a round trip | A client cannot tell a waiting standby from a dead one, which error messages and reconnection need |
| The standby announces its election | half a round trip | One frame per client and takeover, and a set of connection ids |

Only the last was built. A client already connects to every coordinator when it first looks for the leader, so its
first ViewRequest is the subscription. The announcement also reaches clients that have not noticed any silence yet, and
idle ones. Polling stays for a standby that has restarted since.

The announcement is only a hint, so nothing depends on its truth: a client that follows a deposed sender gets NOT_LEADER
and searches again. One with an old term is ignored. A new view ends the backoff of every request that was lost.

## Result

In `tests/unit/client/failover_test.cpp`, the plan request reaches the successor within 1 ms of the announcement, also
after ten RETRY replies and before the successor has answered a ViewRequest.

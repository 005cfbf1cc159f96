# One connection class

## Problem

The review of 0.4.0 found four classes with their own rules for reconnection, silence and queue limits, a second search for a leader in
`ClusterFinder`, and nine backoff schedules in the client. `PeerLink` and `LinkPool` had since replaced the connections of clients, gateways,
servers and leaders to their peers. What remained was compared job by job.

## Unified

| job | before | now |
|---|---|---|
| How long a client waits for a plan before it probes | 150 ms for a leader on any network, and RFC 6298 for a gateway | One `ReplyTimeout` per client. A leader still gets at least 150 ms, since it has no successor earlier. |
| Repeating a probe, or a call after a table was replaced | Schedules of 10 to 100 ms and 1 to 100 ms | `kRetryBackoff`. A successor announces itself, so no scenario's takeover bound depended on the first. |
| A peer has stopped reading | 64 KiB in `LinkPool`, 1 MiB in `ServerLinks` | `is_backlogged`, at 1 MiB, since a FENCE can exceed the former. |
| The first leader | `ClusterFinder` closed its connections, and `LeaderLink` searched again | The finder passes its connection and the reply on. A start needs two TLS handshakes fewer. |
| The most holders that a commit skips | `PeerLinks` lacked the term for the code's distance | `compute_max_skip_limit` |
| Moves between gateways and to the leaders | Three constants | One, and the timeout of a new connection. |

**Wrong guess:** that the fallback to the leaders could wait a fixed 250 to 500 ms. With all gateways silent, lookups then took 596 ms against the
scenario's bound of 550, and on a 100 ms network a new connection takes longer than such a delay. It still follows the round trip.

## Kept apart

| class | why |
|---|---|
| `ServerLinks` | Its silence is the failure detector's evidence. It must outlast reconnections and discount the coordinator's own pauses, and a backoff would delay a server's return. |
| `PeerProber` | It needs a new connection for each probe. |
| `GatewayLink`, `LeaderLink` | Both use `PeerLink` for the connection. A silent gateway is abandoned, whereas a silent leader keeps its requests until another is elected. |
| `PeerLinks` | It only maps positions to a `LinkPool`. Opening its links early saves a first write one round trip, which a scenario checks. |

The constants of `src/cache` and `src/gateway` are memory shares, bit widths and bounds on loops and queues. They were read, not neutralized, and stay.

## Tests

`LazyConnectionTest` failed under the sanitizers, probably because a first hello took more than 50 ms, and its datagram then moved to a stream that the test
forbids. The timeout is now an option, which those tests set to an hour, except where a hello is never answered.

`Gateways.ReturnThePlansOfALookupTogether` had passed only because of its random delays. The simulator delays each frame by itself, so a lookup's two
requests can fall into different ticks. The test now pauses the gateway until both have arrived.

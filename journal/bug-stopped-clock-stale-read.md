# A partitioned leader whose clock stopped served a stale row

**Finder:** an independent reviewer (a model). The manual had listed the case as a limit.

**Symptom.** A leader, a reader and 3 of 15 servers were cut off while the leader's machine was paused with its clock. Afterwards the
reader got 1.0, although a put of 2.0 had been acknowledged.

**Cause.** Three of five witnesses confirmed a term. A successor that could not fence three waited for the old lease instead, and the old
leader's clock decided when that had expired.

## Fix

A successor now always fences enough witnesses that the rest are no majority. The open question was their number.

| witnesses | replies per probe | a takeover works with any | verdict |
|---|---|---|---|
| 2f + 1 = 49 | 25 | 24 down | The manual promises service with 39 down, and reads with up to 63. |
| **2 × distance - 1 = 127** | 64 | 63 down | Chosen. With more down, rows can be unreadable anyway. |
| all 225 | 113 | 112 down | `replica3` would need half of its servers instead of three. |
| the standbys | 1 or 2 | 112 down | Rejected by reasoning: coordinators store nothing, and their set changes. |

The witnesses had stayed while they were healthy, so after one of three hosts had restarted, another held a majority of them. That cost only a
wait before, and would now block a takeover. They are therefore spread over the hosts again whenever they can be.

The lease remains a condition of confirmation, because a successor of 0.5.0 still waits for it during a rolling upgrade. [A predecessor of
0.5.0](bug-upgrade-takeover-needs-old-witnesses.md) is still deposed by its lease.

## Cost

- A probe of the default code has 64 messages instead of 3. Probes to more than 16 servers are therefore 50 µs per server apart, so a lookup can
  wait up to 3.2 ms for the next one, and one client that makes one lookup at a time completes at most about 310 per second.
- In the scale model, all fixes together add about 2 ms to the median lookup and 5% to the CPU time. This one was not timed alone.
- If 64 witnesses and the leader are down, the group serves nothing. It used to serve the rows that could still be decoded.
- An idle group would have sent every heartbeat to 127 servers. It sends them to the first five responsive ones instead.

## Tests

`tests/faults/test_stopped_clock.py` reads 1.0 with 0.5.0. The scenarios `PartitionedWitnesses` and `ASuccessorWaitsForAMajorityOfTheWitnesses` cover both
directions. Random seeds now stop a coordinator's clock in every mode and layout, and the Spin model's leases never expire.

Changed tests: the `Confirmation` scenarios use `replica3` on 15 servers, which still has five witnesses. `RollALoneDeltaForward` had passed only because
of the order of random delays, and now delays the servers that are no holders.

# Clients alternated between slow gateways

**Found by** the simulator, in a survivable phase that delayed two gateways by 150 and 219 ms.

**Symptom.** A lookup timed out after 5 s and reported that its group had no leader, although the leader was healthy. It spent 2 s on moves
between the gateways, and the rest on a roster change and retries while datagrams were lost, at 600 ms per plan. With longer delays, lookups got no plan in 20 s.

**Cause.** A move to another gateway discards the plan requests in flight, and a plan takes twice as long as a probe. Any frame, however late,
made a gateway eligible again, so the client moved before each plan arrived. A slow gateway also suspects its leaders, and stops and resumes
serving their groups, which caused more moves. The error was wrong because a client that has lost its gateways searches for the leader only
at its next request, and counted the leader as missing until then.

**Fix.** A gateway that the client does not use stays overdue until it answers a probe within the timeout. Its late replies do not raise the
timeout while the current gateway answers. For 3 s after a gateway stops serving a group, only clients without a route move to it.
A timeout reports a missing leader only if the client is searching for one.

**Failed attempts.** The first version counted a gateway's health announcements as replies to probes, so late gateways looked timely. It also let
the slow gateway's round trips raise the timeout until clients returned to it.

**Cost.** The return to a gateway that was late takes one more round trip, and up to 3 s if it had stopped serving a group. While calls are in
progress, a slow gateway gets one probe per round trip from each client that has contacted it.

**Tests.** `tests/simulation/scenarios/late_gateway_test.cpp`.

## A slow gateway that is never overdue

The timeout adapts to the current gateway, so clients kept one whose delay grew gradually. A client whose timeout exceeds 50 ms now compares the round trips of its gateways,
which costs one probe per gateway and second. `ClientsLeaveASlowGatewayThatIsNeverOverdue` tests it.

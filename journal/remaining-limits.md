# Limits that failing runs added to the manual

Independent testers (models) and the simulator found these. `tests/simulation/scenarios/known_issues_test.cpp` shows each.

| limit | why it stays |
|---|---|
| Restarted servers serve nothing while 28 of a row's holders stay down after a takeover. | Safety needs it for that row. Of the 36 that answer, 12 may have been skipped and 24 may have old disks, so none need have its last commit. That their other rows wait too follows from the disk check, which is per server. |
| A server that restarts while etcd is down does not serve. | [Safety needs it](bug-paused-server-without-etcd.md). |
| Reads stop while etcd and the leader are down. | etcd is the only record of the view, so a successor cannot learn which servers count without it. |
| A server with a round trip above 250 ms cannot rejoin. | It would lag at once, and be evicted again. `lag_timeout_ms` states the network's expected delay. |
| Leaders that keep pausing are replaced after up to 2.1 s. | Without the backoff, overload made successors depose each other. No other rule was tried. |
| Under overload, short timeouts waste tokens. | No fix was tried. The leader would have to admit whole calls, whose sizes and deadlines it does not know. |

Not shown by that file: a CPU-bound group at twice its capacity [loses throughput](flow-control.md#withheld-rounds-cost-throughput-when-a-whole-group-is-cpu-bound).

# Both targets and their failures at full size

## Questions for separate machines

One 32-core machine runs out of CPU time at a third of the first target and a sixth of the second, so it cannot answer these:

1. Where does the first target's time go after the planner threads, session streams, the health policy and the fixed windows? The [last run](where-the-time-goes-after-runs.md#the-main-job-at-full-size-at-4f8fc4f2) had none of them.
2. Do [forwarded PREPAREs and the pacer's bound](forwarded-prepares.md), which were only simulated, end the timeouts at 20,000 updates/s?
3. How long do lookups stall without a zone, with 5% of the servers silent, and in the second target's peak failure? Do noisy machines cause false takeovers with the shorter timeout?
4. What limits large lookups now that the leaders' threads no longer plan them, with 4,096 clients, and with 100,000 updates/s?

The smallest cluster is that of the earlier runs, in three zones: a VM's tunnel carries about 27,000 packets per second, so 1.2 M replies per second need 120 server VMs and about 100 worker VMs.

# A model of the quorum protocol

## Problem

The quorum protocol replaced two waits for all servers by rules whose safety is an argument about intersections. Random simulator
seeds had found only 24 of 46 planted bugs in 400 seeds, so the specification was modelled while it was being coded.
[The manual](../docs/model.md) describes the models.

## What the first specification lacked

All of these were found while the prose was turned into guarded actions, before any search. Spin then confirmed that each is needed, by a
counterexample without it. With them, no search has found a violation of the protocol.

| rule | the run that needs it |
|---|---|
| `COMPLETE_LOG` | D has index (1,5), and a new leader announces it again as (2,3). A holder with a prefix of the log sees the stable index (2,1) and folds D, which a skipped holder lacks. |
| `JOIN_WITH_WHOLE_LOG` | An old disk applies the prefix (2,1). At the next takeover it passes the required index (1,5) without knowing D. |
| `PROMOTE_WITH_COMMITS` | The stable index advances past a closed row with an unreachable holder, and a member finishes its catch-up. D is announced only afterwards. |
| `REJOIN_DISCARDS` | An evicted holder keeps the pending A. B wins and is folded. The holder rejoins, and the next takeover rolls A forward. |
| `REJOIN_NOT_COUNTED` | A delta stays in flight across a holder's eviction and rejoin. The acknowledgement is counted, but the copy was discarded. |
| `PREPARE_SESSION`, `PLAN_TERM` | An old disk has lost the term that fenced it, and answers the old leader's primary or readers. |
| `RESET_DURABLE_INDEX` | The leader keeps the durable index of a process that has since restarted with an old disk. |
| `DROP_REPLACED_SERVER` | A spare has answered no heartbeat, so a successor counts it at once, while the old leader's lease counts the replaced server. |
| `WAIT_AFTER_RESTART` | The same with a restarted server. |

The code sends the whole log in each heartbeat, which satisfies the first two. A limit on a heartbeat's size would need them explicitly.

Seven hazards had been listed before the design. They are the rules `DURABLE_BYTES`, `STABLE_ON_ALL`, `KEEP_PENDING`, `ROLL_FORWARD`,
`IGNORE_LATE_REPORT`, `LOWER_AFTER_FETCH` and `COMMIT_EPOCH`. The need for a fetch, and refused reads at skipped holders, concern liveness,
which the models do not check.

## Keeping the search small

| option | result |
|---|---|
| Reads as an invariant of every state, not as a process; one `d_step` per action; no channels | Kept. Four holders, one write and one takeover still have 807,000 states. |
| A budget of arbitrary views, with a macro per kind of fault | 26 of 34 removals failed within 300,000 states. The other eight, which need two writes or up to five particular views, did not in 1.7 to 2.6 million. |
| Randomized bit-state searches of an instance with every fault | No violation in 27 to 42 seeds of 55,000 states for each of four instances. Not kept, since nothing showed that it reaches the deep cases. |
| **An ordered list of views, each at any time** | 31 of 34 failed, all but one within 300,000 states. |
| **A condition before the first view** | The last three failed within 600,000 states. |
| Setting a stopped leader's acknowledgements to all holders, to merge states | Wrong guess: 856,000 states instead of 807,000. They are now cleared. |

Each removal runs on an instance that passes with the rule, so it cannot fail for another reason. The 18 instances and 45 removals take
about 270 CPU seconds on a busy machine, much of it in the C compiler.

## Larger instances

| instance | states | result |
|---|---:|---|
| `four_holders_and_old_disk` | 9.6 M | complete |
| `old_disk_of_primary` | 36.8 M | complete |
| `old_disk_and_decodes` | 24.4 M | complete |
| `restart_before_takeover` | 4.6 M | complete |
| `rebuild_before_takeover` | 0.4 M | complete |
| `rejoin_before_takeover` | 10.1 M | complete |
| `stopped_clocks_and_views`, with `RESTARTS=2` | 94.2 M | complete |
| Two writes, a moved primary and a takeover, w = 1 | 36 M | stopped after 10 minutes |
| Two takeovers and an old disk, w = 1 | 45 M | stopped |
| Two arbitrary views in doubt, and an old disk | 57 M | stopped |
| Three arbitrary views and an old disk | 47 M | stopped |
| Three writes, a moved primary, decodes and a delayed read | 28 M | stopped |
| Two writes, a takeover, a moved primary and a takeover | 48 M | stopped |

None had a violation. One earlier run with stopped clocks did, after 6.5 million states, and the fault was in the model: it treated a restarted
witness without a session as out of the old leader's reach, although a view written after the restart lets that leader fence it.

# Runs and lanes

## Problem

With a read budget, lookups of 4,096 ids ran at a third of the token roofline, and overload cost two thirds of the rest
([measurements](where-the-time-goes.md)). The scheduler planned 256 rows at a time, looked 42 rounds ahead, and a server woke up for each token.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| How do limits become times? | Every count of rounds is multiplied by the rounds of a 200 µs quantum. The calendar keeps one bit per round. | A calendar of 200 µs blocks with a count each would need no scaling. But 40 repeats of a row would then fit one server's block, and lose their disjoint sets. |
| | | A cursor per server without a bitmap cannot hold reserved, lent and withheld rounds, which are spread over the future. |
| Is there a second planner for large jobs? | No. One loop plans both lanes, with another price step. Hot copies, loans, exclusions and slow members then work in both. | Counting rows per position is cheaper for the leader, but repeats all of those rules. |
| How do small lookups go first? | Both lanes take rounds from one sequence. The calendar keeps a second number per server: the part of the backlog that a small read cannot overtake. The gate and the calendar divide time by the same rule, 3 to 1. | Without that rule in the calendar, an overload of small lookups keeps the backlog above the bulk horizon for ever. |
| When does the gate serve a read? | As soon as a token exists. A round only orders reads and makes them unique. | Waiting for the round, with a reserve of 12 tokens, added 6 rounds to the median and protected nothing; see below. |
| How are bulk jobs queued? | Appointments. New jobs wait for the earlier ones' tokens. | Holding requests at the leader looks like a failure to the client. A horizon of a second would make plans older than the retained deltas. |

The first plan of a large lookup had four special limits, each added for one failing load. Appointments replaced all four.

## Each change by itself

Simulated time, 480 servers at a budget of 500, Zipf 1.1 in lookups of 64 ids, so only the gate differs. Latencies are p50 / p99 in rounds.

| load | gate that waits for the round | gate that serves at once |
|---|---|---|
| `updates --load 0.94`, seeds 1 and 2 | 7.4 / 15.4; 7.3 / 14.7 | 1.0 / 8.4; 1.0 / 7.5 |
| `updates10x --load 0.62` | 6.3 / 12.4 | 0.8 / 2.8 |

Both used the same tokens. With 3,000 rounds, neither gate counts as sustained at `updates --load 0.94`, although the manual listed that figure.

Real processes on 7 cores of a busy machine, 49 servers, 100 new clients, 3.3 M rows/s offered in lookups of 4,096 ids. Single runs, in thousand rows/s completed.

| budget; the limit | windows split the plans | whole plans |
|---|---|---|
| 22,000; tokens, 1,129 | 788 | 956 |
| 40,000; CPU time | 669 | 1,297 |

I had expected one plan per lookup to end the collapse, and it did only while tokens were the limit. When CPU time was, the queueing delay shrank the
clients' windows, the windows split the plans, and the shorter runs kept the delay up. On 32 cores that completed 1.5 to 1.8 M of 15 M rows/s offered.

## What failed

- **A lookup that is too late sleeps until its timeout.** Closed loops then fell into step, every leader admitted different lookups of each burst, and four groups
  completed 0.36 of their tokens. A random retry time and a margin of 1.5 on the deadline passed the old tests again. The two were not tried separately.
- **A limit on the last offset of background jobs,** as before. With the bulk lane's flatter price, the limit refused jobs in a nearly idle group. They are now judged by the backlog before them, like all bulk jobs.
  I made this change for a failing catch-up test, and it was not the cause: the test's final audit repeated reads that were still queued, and so spent five tokens per symbol.
- **Hedging a run only after twice the plan's slowest answered read.** 67,000 hedged rows instead of 78,000, and 2% more goodput, which is within the noise. Not kept.
- **Deferring a bulk datagram whose first round is 8 or 16 ms away.** 425 to 470 thousand rows/s against 463 to 485, on 105 servers and 5 cores. Not kept.
- **No deferral at all with a budget of 5,000.** 478 to 517 against 500 to 504. No difference, so bulk reads keep the rule of a cluster without a budget.

## A round could be used twice across a restart

One of 20,000 seeds failed at 2fe76ac7: in 910018548, a server served a round 18 ms early, restarted in 4 ms, and used that round again. A new process marks only past rounds as used,
which was enough while reads waited for their round. The first use was the final audit's, whose grants the leader does not know, but a client's repeated datagram can do the same.

The server cannot know how far ahead its predecessor went. Refusing a whole horizon after each start would stall every new cluster. So each heartbeat and probe carries the end of the
term's grants, and the first one marks all rounds before it. `lanes.pml` had missed the bug because it discarded a restarted server's requests.

That end is one number for the group, not one per server: spares have no calendar without hot copies, and a member can return at another position. The cost is that a restarted server
refuses reads for as long as the group's longest backlog. Withheld rounds don't count, since they reach 100 ms ahead whenever any member lags.

## Several tables in one plan

A plan request lists its tables, and each item has an index into that list. The item keeps its 16 bytes, because a pattern needs only 16 bits.
A read request marks where its items change table, so a lookup of one table sends 4 more bytes per server.

The review wanted a dropped table not to fail the other tables' plans. I refuse the whole request and name the table: `get_many` has one status, so the other rows would be discarded anyway.
The reply names it by its index in the request. An id named the wrong table if a cluster had reused it after a restore from a backup.

Windows and plans count rows, and a call's limits follow from its widest table. At first all tables of a pool shared a call. One 64 KiB row, or even an empty id list of such a table, then cut
the plans of 20,000 rows of 4 bytes from 1,792 rows to 56: 364 plans instead of 12, and 52 ms instead of 11 (7 servers, no budget, 3 shared cores, -O1, medians of 5 calls in one run).
Now a call has only tables whose rows have up to 2 KiB, or round up to the same power of two, and in a later run the same lookup took 8.7 ms, with or without the wide row.
That also bounds the waste in a hedge's scratch memory. It costs a mixed lookup up to 6 plans per group instead of 1. Counting bytes would avoid that, but every window, batch and plan limit would have to change; I did not build it.

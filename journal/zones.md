# Serving without a zone

## The problem

The leader evicted at most distance - f - 1 = 39 servers of the default code. With a third of a group down, none of 200 writes succeeded. With a fifth and
the leader down, 0 to 2% of the rows were served: the rows with a write in flight needed a roll-forward, which waited for holders that could not be evicted.
A count assumes that every lost server holds the same row. What P1 needs is the least weight of a codeword on the other positions.

## Computing it

| option | time for the default code | outcome |
|---|---|---|
| Enumerate the codewords in Gray code order | 65,535 population counts of 4 words, without the instruction in a portable build | Kept as the tests' reference. |
| A list of the codewords by weight, with an early exit | Not built. Without a third it needs the 45,375 words below weight 115. | No gain where it matters. |
| A Walsh-Hadamard transform in 16-bit vectors | 55 µs at -O1 | Chosen for k <= 16. |
| The row bound of a product | 3 to 30 µs | Chosen for larger k. It gives 34 for a third of `parity3,parity5,simplex31`, where a count gives 0. |
| Disjoint information sets for `lifted8` | Not built. A third down leaves at most 2, and f is 6. | |
| The lines through a point of `lifted8` | 240 µs | Chosen. It gives 12 without a fifth. |

The choice of evictions is greedy, so at first it computed a distance per candidate: 7 ms for the default code and 71 ms for `lifted8`, with nearly half of the members down. Trying
all candidates at once settles a zone with one or two distances. A cache and a budget of 32 per selection bound the rest to 5 and 17 ms per heartbeat, until the cache has every refusal.

Wrong guess: that this change alone would do. Two more things counted servers, and only new scenarios showed them.

- **w could not fall while a row was closed.** Without every third column the distance is 32, so w must fall to 7. With 212 undecided rows, a new leader evicted 53 of the 75,
  and then waited forever. It may now lower w once the roll-forwards' PREPAREs satisfy the new value. The first version of that rule failed in the model: the leader abandoned an acknowledged delta,
  because it judged the lower w by the old reports. The holders that have synced the PREPARE must count as having the delta, as they did in the code.
  Two more deadlocks followed from the new wait. Above 256 undecided rows, the rows that could not commit kept their source's quota, so the others were never prepared. And a source requests a commit once per epoch,
  so a holder that reported after that request never counted as prepared. Such rows now leave the quota, and such a report begins an epoch.
- **A client dropped all its suspects above 63.** Its hedges then went to the lost zone, and lookups took 547 ms in the simulator. With the residual distance as the limit they take 34.

A count also implied that evictions leave a majority. That is now a rule of its own, for members that still answer.

Rolling restarts still count against f, because they protect t' and not durability.

## Placement

The worst residual distance without one zone, for the default code:

| placement | 3 zones | 4 | 5 |
|---|---:|---:|---:|
| Hosts in turn, which are the grid's columns | 32 | | 40 |
| Diagonals, then 2,000 swaps that keep or raise the sorted distances | 40 | 44 | 48 |

The swaps matter for unequal zones: 77, 76 and 72 servers give 39. A search takes about 0.2 s. The proven batch size, t minus the down positions, is 0 without a third. A proof by rows would give 24, and 40 without a fifth, since a diagonal
zone takes 5 or 3 positions of each row. The solver does not use it yet, and serves sampled batches of 10 to 13, and 26.

Replica patterns are pseudorandom and part of the disk format, so no placement keeps two of three copies outside each zone of a large group. The plan says so.

## Silent hosts

More than max(f, n / 8) late members passed for overload, until the eviction timeout. Raising that limit would evict under real overload. Counting a silent host of one server as failed would do the same,
since each late server is then a whole host. So the rule needs a domain with several members, all silent, and it discounts only their outstanding delays. A machine that has been answering late still extends the timeouts.

The cost: in the simulator, a third of the default code that stalled for 400 ms every 2 s had 68 to 70 evictions per stall, and some member was out of sync for 350 ms each time. Without the rule it had none.
An eviction discards the member's peak delay, so the leader does not adapt.

`benchmarks/fault_latency.py --zones 6 --cases pause_leader_zone` pauses 37 or 38 members with the leader and an etcd member. These runs alternated, with 240 servers on 3 cores at a load average of 65 to 110. The new build had only -O1.

| build | lookup p99 of the worst 100 ms | recovery | slowest write |
|---|---:|---:|---:|
| 0c3975b | 590; 2,380; 1,179 | 2,200; 2,200; 2,000 | 1,844; 1,972; 2,121 |
| New | 630; 392; 695 | 500; 300; 600 | 537; 512; 663 |

What remains is the takeover. If the leader survives and an etcd member falls silent, writes wait 1.2 to 1.4 s, against 0.3 s in the simulator. The likely cause is that a compare-and-swap is not hedged,
and waits for its attempt's timeout of 1 s. We have not confirmed that.

# Hedging that works while servers pause

## Problem

With servers paused for 5% of the time, `server_stalls` showed a median lookup of 23.6 ms instead of 2.0, and **no hedge at all**.
The delay was twice the mean latency of whole batches plus four deviations. A batch reads 25 servers, so most batches met a pause, and
the estimate learned that pauses are normal. The minimum of 5 ms was also half of the latency bound.

## Design

- The delay is 1.5 times the 80th percentile of single attempts, tracked with one multiplicative step per sample, and at least
  1 ms plus 4 rounds. Pauses do not move it until they affect a fifth of all reads. A general slowdown does.
- It is at least a quarter of the plan's backlog, since a hedge queues behind that backlog. A half was too late for a scripted test.
- The allowance counts tokens, because a hedge is usually a coded read. Finished attempts earn an eighth of theirs. Earning at the
  plan was wrong: 1,000 stalled reads then paid for 207 hedges.
- The delay grows to 4 times as the allowance runs out, which keeps the last tokens for the longest pauses.
- One late datagram no longer moves a connection to TCP; a second without a frame in between does.

## Results

Simulated time, 1.5 million rows/s, seed 1, `--warmup 1 --seconds 1.5`; p50 and p99 in ms. The middle column has no hot copies, and
still used half of the backlog and earned at the plan.

| round trip | pauses | before | after | final, with hot copies |
|---|---|---|---|---|
| 0.2 ms | none | 2.0, 2.4 | 2.0, 2.4 | 0.7, 1.2 |
| 0.2 ms | 0.2% of the time, up to 50 ms | 2.0, 9.7 | 2.0, 4.4 | 0.7, 2.9 |
| 0.2 ms | 1%, up to 50 ms | 2.2, 28.7 | 2.1, 4.8 | 0.7, 3.6 |
| 0.2 ms | 5%, up to 50 ms | 23.6, 48.9 | 6.7, 32.3 | 2.7, 22.9 |
| 0.2 ms | 5%, up to 1 s | 223, 1,122 | 19.3, 172 | 0.8, 4.5 |
| 12 ms | none | 36.4, 46.3 | 30.1, 34.6 | 30.1, 34.8 |
| 12 ms | 2.5%, up to 500 ms | 74, 494 | 33, 85 | 32, 107 |
| 12 ms | 14%, uneven, up to 50 ms | 73, 148 | 68, 113 | 59, 93 |

The gain at 12 ms without pauses is not from hedges. A client held new plan requests while one was more than 2 ms old, which on such a
network is always. The limit now adds twice the lowest plan latency.

Variants of the middle column, for 5% and up to 50 ms:

| variant | p50, p99 | symbols per row |
|---|---|---|
| as chosen | 6.7, 32.3 | 0.996 |
| an allowance of a quarter | 4.5, 30.1 | 1.045 |
| no longer delay as the allowance runs out | 5.9, 41.7 | 0.994 |
| twice the 60th percentile | 6.7, 32.4 | 0.995 |

That case still misses the 10 ms bound: each client must discover each short pause for itself, and the allowance runs out.

## Cost

On a machine that was short of CPU time, with 7 servers and no read budget, 4 to 6 hedges started per 100 symbols read with no fault injected.

## Overload of the CPUs

The scale model needs about 20 of one machine's 32 hardware threads. With 12 taken by other processes, the offered 150,000 rows/s fell to
75,000 with a p99 of 8.0 s. Reads that queued for more than 250 ms counted as lost datagrams and were sent again over TCP, 127,000 hedges
started, and a row cost 1.14 tokens instead of 0.75. A read that counted as lost gave no latency sample, so the timeout could not grow.
With that sample: 90,000 rows/s, 6.0 s, 102,000 hedges and 1.05 tokens. One run of 6 s each.

Hedges still spent their whole allowance, and 7 of 9 loads of the full-scale fault tests collapsed from their first 100 ms on. A quantile
cannot tell overload from pauses, since a tenth of the reads are late in both. The ratio of the usual latency to the lowest can. Each cell is
one run of 6 s on a new cluster: hedges, then p50 and p99 in ms.

| variant | 4 threads taken | 10 threads taken |
|---|---|---|
| 336c6ad | 5; 19, 37 | 859; 21, 138 |
| before | 18,951; 6.8, 463 | 55,347; 815, 2,007 |
| a delay that grows with that ratio, up to 4 times | 2,890; 5.9, 141 | 16,845; 274, 1,327 and 15,557; 45, 1,450 |
| the same without hot copies | | 18,120; 39, 1,057 |
| the same with an initial allowance of 8 of 64, which also triples the first delay | | 2,784; 12, 672 and 6,529; 27, 1,188 |

The last variant made a new client wait 160 ms for a paused server, so the initial allowance became 16 with an unchanged first delay.
The tables above were measured with 64 and without the ratio. The p99 is that of the first two seconds, after which every run had 12 to 75 ms.
**The cause of that slow start is not known.** It is not hot copies, and OpenSSL has 3% of the profile of the first second.

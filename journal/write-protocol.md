# Write protocol and recovery

## Problem

One write changes 64 symbols on 64 servers. Readers XOR symbols from several servers, so they need all of them at
the same version of every row in the stripe. The commit point is in the leader's memory. After any failure, somebody
must decide the fate of deltas that are on some disks, and some disks may be empty or old copies.

## Per-row recovery against one view change

The starting design recovers per row: a new primary fences the row's holders and asks for their state. That needs
three entry points (new primary, new leader, cluster restart), each racing with the others, and a way to find the
rows that a dead primary had in flight.

Chosen instead: every change of membership is a group-wide view change, as in Viewstamped Replication. The leader
fences everyone, and gets every unstable delta in one reply per server. There is one recovery rule, in one pure
function (`RecoveryRule::decide`). The price is that all writes of a group pause for each view change, also those
that the failed server has nothing to do with. With 64 holders of 225, 28% of writes need any given server, and
with 24 down practically all do, so little is lost.

Catalog changes ride on the same procedure. That removed a whole class of races (a PREPARE for a table that one
holder does not know yet) for the cost of one view change per table creation.

## What to do with a pending delta

| option | why not, or why |
|---|---|
| Abort it if any in-sync holder lacks it | Simple, and right while disks are honest. One disk restored from a copy loses an acknowledged write. |
| Commit it if at most f holders lack it, and repair those | No second PREPARE. But with 39 out and 24 lacking it, a value that readers can see lives on one disk. |
| Abort under the same leader, who knows what it committed; roll forward under a new one | Two paths, and aborted deltas need their own clean-up. |
| **Always roll forward** | One path and no aborts. An interrupted write is usually applied, and its retry finds the request id. |

## Version vectors on the read path

The starting design sends each symbol's version vector, and the client checks that the other rows cancel. The hash
check that follows already implies that. Coding the version with the row, beside the hash, makes a reply a fixed
16 bytes longer than the row (the vector is 128 bytes for the default code and 888 for `lifted8`), and the client
does one XOR and one hash. Repair has no hash to check, since its target is not a plain row, so it still asks for
the vectors and compares them.

TOO_OLD went away for the same reason. A server that has folded past the snapshot serves what it has: that is
committed and newer, so it is either a valid answer or a detected mismatch.

## Finding an old disk

The first idea was the digest comparison that catch-up uses. It fails for a whole-cluster restart: a parity check
says that one of three servers is wrong, not which.

Chosen: servers log the stable index before they fold, and the stable index is by definition durable everywhere. So
any server that reports a commit index below anyone's stable index has lost data, and one that passes lacks only
deltas that others still retain. The check costs 16 bytes in the fence reply.

Three holes were found on paper before the code existed:

- An unreachable member cannot take part in the stable index, or it would stop all folding. Its requirement is
  frozen in the view (`required_index`), and deltas of its rows stay unstable.
- A member could be promoted, and then come back with a copy of its disk from the middle of its catch-up, at a
  high enough index. The completion of a catch-up is now a log record that the fence reply reports.
- A stable index that lay between two epochs would not cover commits that a returning member brought back. It only
  ever moves to indexes of the current epoch.

## Digests that cancel

XOR digests can agree for the wrong reason: a peer that counts a delta twice looks exactly like a server that missed
it. So a symbol and the retirement of its deltas are logged atomically, and a peer that cannot tell whether its
symbol contains a delta answers with a random digest. A random digest needs no flag on the wire and no retry; the
asking server simply decodes that symbol.

## Tokens for folds

The starting design sets whole rounds aside. That takes 6% of the tokens from readers at the reference update rate,
although servers are idle in 10 to 30% of rounds even at peak goodput. A server cannot know that a round is idle
while it lasts, because grants arrive late, but the leader knows afterwards. It hands out past idle rounds, and the
server spends them when its token bucket is more than half full. Future rounds are reserved only for a server that
is short of memory or never idle.

## Spares

Spares belong to one group. A shared pool would need a claim in etcd across groups, and would undo the placement by
failure domain. The cost: with 24 servers of one group gone for good, 15 are replaced and 9 stay out until an
operator adds servers.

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

## Request ids after a rejoin

A rejoined server is the primary of its plain rows again within a second, and knew no request id from before. After a
crash of 480 servers with 24 lost disks, 169 retries ended with an unknown outcome.

| option | assessment |
|---|---|
| Copy the histories of n - distance + 1 peers during catch-up | Not built. With the default code that is 162 histories of up to 65,536 entries per rejoin. Entries name no row, so they cannot be filtered, and their union overflows the server's own history. |
| Delay the promotion until old requests have expired | Not built. A client's timeout has no bound, and the row has one holder fewer meanwhile. |
| **Ask other holders when a request needs it** | One round trip per affected write, no new log record, and no part in catch-up or promotion. |

The risk is a wrong "not committed". A peer can hold the write as a pending delta that is about to be rolled forward,
so it answers only after writes have reopened in the primary's epoch. Its answer holds only through its own commit index,
so the primary replaces the request's `since` with that index and repeats its ordinary check. That also catches a
duplicate attempt that committed during the lookup.

A primary cannot tell a first attempt from a retry, so a first attempt with an old `since` causes a lookup too. It
replaces the refusal and second attempt that such a write needed before.

In 5,000 simulator seeds, 1,950 had a lookup that a peer answered, and none failed. Ignoring the peer's request ids, or its
forgotten index, fails a scripted test.

## Takeover backoff

With no idle CPU, two coordinators deposed each other four times in 4 s. A longer fixed silence would slow every takeover,
and a backoff only in the deposed coordinator would let a third one continue the cycle. So every coordinator counts the
terms that the servers report. A plain backoff would also delay the replacement of a crashed leader, so servers report
whether the leader's connection is still open, which the kernel ends when the process dies.

In the simulator, eight leader pauses of 0.9 s cause two takeovers. The cost: after two takeovers in quick succession, a
leader whose host loses power or its network is replaced after 1.2 s of silence, and after three or more, 2.4 s.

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

## Repeated commits erased the write history

After 11 of 15 servers were killed and restarted, a retried write ended with an unknown outcome in 31 of 48 runs. We
first suspected the lookup at peers. The logs showed that even servers that never stopped had declared their history
incomplete. A restarted server reports commits as unstable that the others have folded, the new epoch repeats them,
and a commit without a delta counted as one whose request ids are unknown. Now each history entry names its row, for
16 more bytes, and a commit that the history contains forgets nothing: 0 of 48 runs fail. Versions alone cannot
identify a commit, because each primary has its own counter.

A holder that does not know the commit, such as a rebuilt one, forgets only through the index that the commit first had.
By itself, that left 4 failed writes in the 480-server crash test, which had 55 and 61 before. With both changes it had none.

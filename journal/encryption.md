# Encryption, roles and rotation

## Problem

Release 0.3 authenticated a connection by HMAC and protected nothing afterwards. A datagram's key was a bearer token in clear.
All workers shared one symmetric secret, so each could drop any table or pose as a server.

Three constraints shaped the replacement. The reference cluster has about 235,000 connections, and every DataLoader worker
opens 480 more. An existing worker has only 32 secret bytes, and must keep working. And a read is two small system calls on
each side, so a few microseconds of cryptography matter.

## Certificates or pre-shared keys

CPU time for both ends of one handshake in memory, the best of nine runs on a busy AMD EPYC VM. Only large differences mean anything.

| µs | OpenSSL 3.0.19 (Debian 12) | OpenSSL 3.6.5 |
|---|---|---|
| Mutual certificates, P-256, pinned without a chain check | 5,970 | 830 |
| Pre-shared key, node to node | 480 | 320 |
| Pre-shared key, client to node | 550 | 440 |

Certificates were the first plan. At that cost, one worker would spend over a second on its connections, and a restarted server
several. A plain pre-shared key is symmetric, so it lets a worker pose as a server. Each client therefore mixes an X25519
exchange with the nodes' public key into its key. That is two libsodium calls, and OpenSSL does everything else. A client file
without the public key omits the exchange. It gets no protection from other administrators, because it holds nothing that they lack.

The price: all nodes have one identity, and a credential belongs to a role, not to a worker.

Unencrypted loopback connections use the same handshake and then free the session, which takes 14.3 KB per end. A second,
cheaper handshake would save a 480-server local cluster about 120 CPU seconds when all its connections open. We kept one.

## Rotation

Closing the connections of a retired secret would be simplest, but a leader would lose all its members at once. A renewal frame
instead proves the new key on the open connection, bound to it by an exported value. The first version sent it once. An acceptor
that read its file a moment later ignored it, so it is now repeated at four checks. Keys are bound to `cluster_id`, because a
process that follows its secret file would otherwise follow it into a new cluster in the same directory.

## The datagram cipher

Sealing and opening one datagram with warm caches, including the key expansion, on the same busy VM:

| µs | 80 bytes | 4,140 bytes |
|---|---|---|
| OpenSSL 3.0.19, EVP | 1.33 | 5.09 |
| libsodium 1.0.18, AES-256-GCM | 0.53 | 6.12 |
| intel-ipsec-mb 1.3 | 0.35 | 1.07 |
| OpenSSL 3.6.5, EVP | 0.48 | 1.00 |

The target was 15% of 38 µs per row. OpenSSL 3.0 exceeds that even when warm, so x86-64 uses intel-ipsec-mb. Once the oldest
supported OpenSSL has VAES, that dependency can go.

## Result: the target is missed

480 servers on one idle 32-core VM, 4 KiB rows, µs per row of clients + servers, three alternating passes:

| | clear | encrypted | more |
|---|---|---|---|
| 64 ids | 18.1 + 19.6, 19.2 + 18.5, 17.4 + 18.5 | 22.5 + 26.3, 21.4 + 26.3, 21.3 + 23.5 | 30%, 27%, 25% |
| 4,096 ids | 4.5 + 5.1, 4.3 + 4.9, 4.2 + 4.8 | 5.7 + 7.3, 5.5 + 7.3, 5.8 + 7.6 | 36%, 40%, 49% |
| Valkey 9.1, 64 ids | 51.2, 49.0, 45.7 | 76.7, 72.9, 70.2 | 50%, 49%, 53% |
| Valkey 9.1, 4,096 ids | 15.9, 14.0, 13.4 | cut off, 25.2, 24.6 | 80%, 83% |

Valkey's servers had OpenSSL 3.6, and its client 3.0. The warm figures predicted 1.4 µs more per row, and the cluster pays 9 to 11.
With 780 processes on 32 cores, each call probably finds its code, keys and buffer out of the caches. Plans and heartbeats also
go through OpenSSL's record layer. We did not separate these shares.

A first measurement gave 69%, 39% and 37% on 64 ids. Its warm-up of 0.5 s was too short: 144,000 connections had about five
reads each in the measured period, and the first of them goes over TCP and starts a probe. The warm-up now grows with the workers.

## Descriptors and fork

We considered admitting a client only if its descriptor's number is below a threshold, which needs no counter. But peers and
files that hold low numbers then count twice against the clients, so nodes count connections by role. The role is known from the
ClientHello. Until then a connection is anonymous, and the oldest such gives way near the limit.

OpenSSL takes global locks, and a DataLoader forks while the client's thread may be in a handshake. `ForkGuard` makes `fork` wait
for those calls, and the same handler closes the event loops' descriptors in the child.

Two mistakes that tests found: `SSL_want_read` was true after an oversized record header, so the connection hung instead of
failing. And ignoring any trailing bytes of a message made garbage a valid `LeaseRelease`, so added fields form one counted string.

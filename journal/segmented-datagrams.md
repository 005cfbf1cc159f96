# Datagrams for 4 KiB rows at an MTU of 1,500

## Problem

A read over UDP costs about 28% less CPU time than over TCP ([lookup-cpu-cost.md](lookup-cpu-cost.md)), but its reply had to fit
in one packet. On an ordinary Ethernet, no 4 KiB row did.

## Design

IP fragmentation needs no code, but many networks drop fragments, and no offload applies to them. Instead a body is sealed once
and split into up to ten packets, which leave in one `sendmsg` with `UDP_SEGMENT` and usually arrive joined by `UDP_GRO`.

- Nothing controls congestion, so a datagram is limited to TCP's initial window. A limit of 64 KiB would let large lookups use
  UDP too, but 480 servers could then send 30 MB at once to one switch port.
- The probe fills a packet. With a small one, a path whose MTU is lower than the kernel believes would pass the probe and lose
  every row.

## Packets

15 servers and 4 clients in two network namespaces joined by veth, with segmentation offload off so that the counters see each
packet. Encrypted, batches of 8, plans included, one run of 3 s per cell:

| packets per row, both directions | datagrams | TCP |
|---|---|---|
| MTU 1,500 | 4.32 | 5.30 |
| MTU 9,000 | 2.10 | 2.53 |

98% of the reads used datagrams. The floor for a lone read is 4 and 2.

## Late is not lost

On a busy machine, the share of reads over UDP fell from 97% to 38% within 20 s on 7 servers. Every hedge reported a loss, and
each report doubled the connection's suspension, up to 64 s. A suspension now ends as soon as all the awaited replies have arrived.

## Not measured

CPU time at these MTUs has no figure from an idle machine. On a busy one, 7 servers were too few: nine rows per server exceed
a datagram, so the reads used TCP. `sendmmsg`, `io_uring`, a deferral of 8 ms and encryption without a copy were prototyped, but
have no such figure either, and were not kept.

Commit c38bf4e has prototypes of `sendmmsg`, io_uring and other ciphers. The first two were not measured.

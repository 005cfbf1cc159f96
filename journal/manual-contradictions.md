# Contradictions in the manual of 0.5.0

An independent reviewer (a model) listed 14. These are corrections of sentences, and not fixes.

| subject | outcome |
|---|---|
| Writes while etcd is down | They need no etcd until a member fails. What then stops is a [remaining limit](remaining-limits.md). |
| Overload costs no throughput; load evicts no server | The promises stand. Hedges no longer collapse a link; short timeouts and CPU-bound groups are known issues. |
| Background lookups | They get 3% of the tokens, without which a rebuild would never end. The header was wrong. |
| Full disks | One full disk fails writes if more than f are low, since evicting it would only fill the others. It is a [known issue](bug-one-full-disk-among-low-ones.md). |
| An import or snapshot whose client died | It is completed only if the client had sent everything. The changelog of 0.5.0 was too brief. |
| Dropping a table under an export's snapshot | Allowed, and it fails the export. |
| Log size, and connection buffers | The [log](bug-log-exceeds-its-bound.md) now keeps the lower bound. The [buffers](bug-connection-buffers-exceed-memory.md) are a known issue. |
| Encryption, and who connects to etcd | The summaries omitted loopback, metrics and the `cluster` commands. |
| A cache that misses too many commits | It loses only that group's rows. |
| The default below 7 servers | Three replicas need three servers. |
| 64 requests in one round | The read budget forbids that behind a backlog. |

# Separating the wire, log and etcd formats

## Problem

`GroupView` and `Catalog` were positional structs that served as messages, log records and etcd values at once, with an exact
version check. One added field changed all three, and each of the first three releases needed a full stop.

## Options

| option | why not, or why |
|---|---|
| Annotate each positional field with its first version | An old leader that rewrites the catalog cannot keep a field that it cannot parse |
| Use the generated classes in the protocol code | Their headers would reach nearly every file, and designated initializers and strong types would go |
| Plain structs with two written conversions each | Each field appears four times, and the two directions can disagree |
| Plain structs with one list of names (built) | A macro expands each name into both directions, by the type of the generated accessor |

Only the last was built. Unknown fields need no reflection, which the lite runtime lacks: decoding clears each known field, and
what is left of the message is serialized into `unknown_fields`. A nested struct without that member, such as the public
`TableOptions`, leaves its remainder to its parent.

Plans, reads and writes stay positional, because they alias the frame and copy arrays whole. The two encodings nest both ways.

## What went wrong

- The client read the request id and code of every leader reply by position. Replies in Protocol Buffers now share fields 1 and 2.
- The simulator's trace printed structs through their field lists. It prints these messages by field number instead.
- The first version 2 catalog value was a bare `Catalog`. It became a head and a base within the same release
  ([catalog lineage](catalog-lineage.md)).

## Checks

The golden encodings were produced by `protoc --encode`, not by the code under test. `tests/compatibility` holds a 15-server
cluster that release 0.3.0 wrote, about 290 KB compressed, without secrets.

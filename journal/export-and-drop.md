# Exports and drops

**Decided:** an export is the command line scanning a pinned version, and a drop is ordinary deletes behind a closed table.
**Still holds:** yes.
**Superseded by:** nothing.

An auditor could not learn which tables there were, and so could not take them all. A table that an
application had given up kept its disk for ever. The options below were judged by reasoning.

## Listing

Nothing records a plain table, and a registry would add a read to every raw write. So the list seeks from one name to the next in the
engine, at a drained version. Members choose plain names, which may say much, so a member is shown only those where it
has rows. For the same reason a page does not end after so many seeks: its `next` would name another's table.

## Export

| Option | Judgement |
| --- | --- |
| Convert a backup | It holds stored keys, request IDs and indexes, lacks what is archived, and is for admins only |
| Check the files against the cluster's digest | That covers request IDs and index entries, so they would all have to be exported |
| **Scans, and the feed for what is archived** | Nothing new on a node. Any node can serve any page, and the same version gives the same bytes, so a second export checks the first |

Hashes beside the files show damage, and not forgery. The manifest's hash is printed to be kept elsewhere.

A note of progress holds each file's length and hash. A hash cannot be saved half way, so a resumed
run reads its files again, which also keeps it from blessing one that was damaged meanwhile.

On a loaded machine, a million rows of 100 bytes took 12 s in a heap of 64 MiB, and 7 s with the JVM's
second compiler. A run that was killed and resumed gave the same hash.

## Drop

A range delete would be a new kind of entry for the window, history, the feed and rollback to learn. The
leader already deletes unused indexes 500 entries to a transaction, so tables go the same way. A million
rows took 17 s, and the engine went from 136 MiB to under 1 once history had let go of them.

The first plan removed the table's declaration at the end. The name would then be a plain table, and
members could have read their keys in its past, whatever its rule had been. So an application's
table keeps its declaration, and is left out of the list once it is empty.

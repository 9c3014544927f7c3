# One cursor for all feeds

**Decided:** A node decodes each committed batch once, from memory, and routes its rows by owner. An application's events are made from those rows when somebody asks, and nothing more is stored.
**Still holds:** Yes.

## The problem

Each feed read the log, decoded it, and asked the read rule about every row: 1.3 to 2.6 µs for each feed and payment. With 180 feeds at 10,000 payments a second, a quiet bank heard of its payment 5 to 10 s late. Feeds also shared six threads with audits and with reads of the archive, so a hung archive stopped all three.

## Routing

Only the last of these was built. The others were counted.

| Way | Flaw |
| --- | --- |
| Share the decoding, and ask the rule about each row | 180 feeds still ask 7 million times a second, and each refusal looks up two grants |
| Remember the rule's answer for each key prefix | It needs no new interface. But payments have 32,400 prefixes, so 180 feeds take 6 million calls to warm up. A rule may also refuse a prefix and allow a key under it |
| Write an event row for each bank | Two more rows on the write path of every payment |
| **A kind of rule that names its owners** | Other rules stay as slow as they were, less the decoding |

The router and the rule are one object, so they cannot disagree. A feed remembers which owners it may read, and which tables the rule consulted for that. It forgets when the log shows a write to one of them. So a withdrawn grant ends with its own transaction, and no timer is involved.

A cursor is a transaction's ID and the number of the write within it. Counting events would have moved every cursor when a release adds a type. A heartbeat has no `txid`, so that a program which goes by IDs cannot take it for the last payment.

## Measured

These are single runs on a busy 32-core machine. The figures for 0.2.0 are from the earlier study of it, and were not taken in turn with the new ones.

| Case | 0.2.0 | Now |
| --- | --- | --- |
| 180 feeds on one node, after 20 s at 10,000 a second: a quiet bank hears of its payment after | 5 to 10 s | 0.03 s |
| 60 feeds on three nodes at 8,000 a second: the feeds' threads on all nodes, for each payment | 78 to 156 µs, from the cost of one feed | 10 µs |

`bench steady --full` on three nodes at 12,000 a second, on eight quiet cores, checked 288,960 events. Their delay was 39 ms at p50 and 81 ms at p99. For each transaction, `tail` took 4 µs and `feed` 5 to 9 µs, of a node's 110 to 142. That run still read the log from disk, so what taking it from memory gains is not measured.

**The aim that `--full` costs at most 1.25 times the plain run has not been checked.**

## Wrong guesses

- **That the newest log is in the page cache.** It is written and read with direct I/O, so each round went to the disk. The tail now gets batches from the store as they commit, and reads the log only to fill a gap.
- **That a feed which falls behind is alone.** In a first run, three cold nodes and the driver shared eight cores. All feeds lost the tail at once, each decoded for itself at the auditors' priority, and events were 32 s late at p99. None was lost or repeated. Such readers now share their last spans. That overloaded run was not repeated, so what this gains is not measured.
- **That a transaction's writes are logged in the order of its code.** Appends come last, so a partial capture's `hold` event precedes its `payment`. The manual says that this order means nothing.

## What limits it now

The number of pages, and not of events. Each page costs a wake-up and a write on the node, and the same in the client. So rounds slow from 20 to 40 ms as they wake more feeds. 50 ms would leave too little of the 100 for a bank that is 32 ms from the leader.

Within the `feed` threads, 46 of 135 samples were the walk over 180 remembered owners for each page. Numbering the owners once for all feeds would make that a test of bits. It was not built.

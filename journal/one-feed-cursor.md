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

## Against the plain run

The aim is that `--full` costs at most 1.25 times the plain run. At first it missed: with seven nodes at 40,000 a second on a quiet 32-core virtual machine, the busiest follower took 71 to 75 µs against 55 to 60, in three runs. Of that, `feed` was 5 to 6 µs, and `archive` 9 on its writer. The excess at p99 was 30 to 64 ms against 18 to 39.

A profile put 19% of the `feed` threads in looking up owners, and 32% in routing, or in spinning while another feed routed. So owners are now numbered once for all feeds, a feed's rights are a set of bits, and the second reader sleeps. The archive's writer had read its unfilled chunk from the log again at each step, and now keeps it.

These are three later pairs in turn on such a machine, of `bench steady --accounts 50000 --warm-up 20 --seconds 12`. Other work had made both cheaper by then. The host withheld the processors in four of the six runs, so **only one run of each kind shows the product.**

| Run | Seconds that the cores waited for the host | Leader; busiest follower, µs | Excess at p50; p99, ms | Events at p99, ms |
| --- | --- | --- | --- | --- |
| **Plain** | 9 | 43.6; 45.4 | 7.3; 25 | |
| **`--full`** | 3 | 46.4; 52.9 | 8.1; 21 | 79 |
| Plain | 364 | 57.0; 53.3 | 7.5; 26 | |
| Plain | 1,118 | 212; 309 | 15,884; 26,198 | |
| `--full` | 127 | 43.4; 57.4 | 61; 230 | 135 |
| `--full` | 117 | 69.6; 73.9 | 42; 498 | 4,751 |

That is 1.16 times on the busiest follower. In all three runs `feed` took 1.7 to 2.5 µs and `tail` about 1. `archive` took 3.7 in the one whose busiest follower did such work. The change was not timed by itself.

## Wrong guesses

- **That the newest log is in the page cache.** It is written and read with direct I/O, so each round went to the disk. The tail now gets batches from the store as they commit, and reads the log only to fill a gap.
- **That a feed which falls behind is alone.** In a first run, three cold nodes and the driver shared eight cores. All feeds lost the tail at once, each decoded for itself at the auditors' priority, and events were 32 s late at p99. None was lost or repeated. Such readers now share their last spans. That overloaded run was not repeated, so what this gains is not measured.
- **That a transaction's writes are logged in the order of its code.** Appends come last, so a partial capture's `hold` event precedes its `payment`. The manual says that this order means nothing.
- **That the archive's cipher needs warming up.** Before it is compiled, a chunk takes 120 ms to open, and afterwards 3. But that is over within about 60 MB, so nothing was added.
- **That a stall of 600 ms in a profiled run came from copying the state.** It did not come back in two like runs, and its cause is unknown.

## What limits it now

The number of pages, and not of events. Each page costs a wake-up and a write on the node, and the same in the client. So rounds slow from 20 to 40 ms as they wake more feeds. 50 ms would leave too little of the 100 for a bank that is 32 ms from the leader.

Half of the `feed` threads' time is now the events' JSON. The archive's writer unpacks each entry, only to test its checksum and read its date.

Sharing the last spans did not suffice for [feeds that have fallen behind](late-feeds.md).

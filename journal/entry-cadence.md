# One thread for replication, and how often it sends

**Decided:** `core` owns the write path's sockets. Entries are 0.5 to 2 ms apart. Only the voters that a commit waits for get and sync each one, straight from the leader.
**Still holds:** yes, but for the leader's polling and the rule that ends straight copies.
**Superseded by:** [packets and queues at the peak](packets-at-the-peak.md), on those two.

## The problem

At 70,000 a second, the leader of release 0.2.0 spent 11.8 µs a transaction in its peer threads, 7 in `core` and 2 in the
log's writer. An entry took 3 to 5.6 ms longer to commit than the link did. Each message changed thread twice, and entries
were 2 ms apart to spread that cost.

## What each change gains

A throw-away patch switched all processes between the variants every 2 s, so they share one warm-up. Seven nodes and the driver had
16 cores of a virtual AMD EPYC machine, whose other 16 ran builds. The command was `bench steady --rate 10000`, with 45 s of
warm-up. **This is one run,** in which each variant had about three turns. Each row adds to the one above.
Times are µs for a transaction, without the compiler.

| Variant | Excess p50; p99, ms | Leader: all; `core`; writer | Its neighbour | A deciding voter |
| --- | --- | --- | --- | --- |
| `core` owns the sockets, entries 0.5 ms apart, hubs | 5.07; 13.1 | 110; 72; 17 | 118 | 92 |
| Nodes that no commit waits for sync every 4 ms | 4.87; 12.1 | 106; 72; 5 | 109 | 91 |
| Straight copies to the deciding voters, and batches to the rest | 4.03; 8.3 | 100; 76; 5 | 99 | 93 |
| Between entries, no message wakes the leader | 4.65; 9.1 | 93; 67; 5 | 90 | 84 |
| Entries 1 ms apart | 4.82; 62 | 92; 60; 5 | 94 | 76 |
| Nothing under 8 KB is compressed (not kept) | 4.70; 9.6 | 88; 56; 5 | 94 | 72 |

The p99 of 62 was a stall that was not traced. Entries go from 0.5 to 1 ms apart as the leader's steps take from 15 to 30% of its time.
Small messages stay compressed, because the last row also doubles the log at low rates.

The first row was not timed against the lanes' own threads by itself. Nor were filling the next segment in advance, and sampling before
compression. A bare synced write of 12 KB takes 0.31 ms on a filled file and 0.56 on one that grows. Filling doubles the log's writes
until it reaches its retention, after which old segments are reused.

## Hubs or straight copies

Both are kept, and `Cadence` chooses. Straight copies won the median and the tail above, and the leader then sends each byte three times.
So hubs carry everything when entries are sparse, when the log grows by over 64 MB a second before compression, or when commits
queue for 6 ms. The last rule is meant for an MTU of 1,500, **where it has not been run.** Packets were not counted.

In the simulator, a majority has a dense entry after 10.3 ms at the median and 10.9 at p99, with 2.98 copies. Through a hub a sparse one takes 10.8 and 12.7, with one.

Straight copies made a harmless fault harmful. With only the leader's own long links slow, the deciding voters fell behind, were then
served by themselves over those same links, and the median stayed at 35 ms. A hub that has the entries already now carries them, which gives 11.
Doing that for every late follower added load where all long links were slow, so it is done only after a straight copy was late.

## Wrong guesses, and what limits the leader

The guess was 190 µs of the leader's time for each entry. It is about twice that. A warm profile of `core` at 10,000 a second:

| Part | Share |
| --- | --- |
| The kernel's send | 25% |
| Encoding, choosing a stream and TLS, for answers; for entries | 10%; 7% |
| Waiting, reading and decoding | 21% |
| Sequencing | 10% |
| Consensus, of which planning routes | 7%; 3% |

So messages cost more than wake-ups did. Each commit is told to six proposers, at 15 to 20 µs each.

**The aims at 40,000 a second were missed.** In one quiet run on 32 cores, before a busy core stretched the spacing, the excess was 8.0 ms at the median and 27 at p99.
The leader took 48 µs, as release 0.2.0 does, of which `core` took 21 and compression 4.8. On a host that withheld time,
`core` took 14 to 19 µs even with entries 2 ms apart. One thread that is this busy may limit the rate sooner than four did, and
**capacity was not measured.** A profile at that rate comes next. If sockets dominate it, they should return to a thread of their own while `core` is busy.

The stall that once gave release 0.2.0 a p99 of 113 ms was not traced either. One lead is that all voters begin a new segment at the same entry, which takes four syncs.

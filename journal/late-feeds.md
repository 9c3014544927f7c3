# Feeds that have fallen behind

**Decided:** members' feeds that are behind have two threads of their own. A page covers up to 8 MiB of the log. Feeds whose next spans are decoded go first, and every other read of the log goes to the rearmost.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

On seven machines an event's delay at p99 was anything from 0.14 to 7.5 s. I set out to trim the cost of an event's JSON, and the first profile showed no `feed` thread at all.
All 180 feeds had lost the [shared tail](one-feed-cursor.md) while the node was cold, and never came back. Following live cost 8 µs a transaction there, and following from behind 42. So being behind was a second stable state.

The tail keeps 16 spans, which at 150,000 a second is a fifth of a second. One hiccup is enough to get there.

## Three causes, found one after the other

1. **Each page asked about every owner again.** A feed that is behind must go by today's grants, so it forgets its verdicts. With one span of 2,000 transactions for each page, 180 feeds made 30 look-ups for each transaction.
2. **Feeds that were apart stayed apart.** All moved at the same pace, so each decoded the log for itself, on the auditors' threads, which have the lowest priority.
3. **Stragglers pushed the group's spans out.** Three of their reads emptied the shared 24 MiB, before most of a group had had its turn.

| Each row adds one change | 180 feeds on one node, 20,000 a second from a cold start: delay at p99 | 40 feeds that resume up to 500,000 transactions back, at 15,000 a second: until all are live; processor time |
| --- | --- | --- |
| Before | 1.6 s and 12.2 s in two runs | Not run |
| Up to eight spans for a page | 62 ms | 22 s; 28 s |
| Threads of their own, and every other turn to the rearmost | Not run | 12.5 s; 16 s |
| **Decoded spans first** | Not run | **2.8 s; 2.3 s** |

These are single runs on four cores of a busy machine. One pass over that log, with the events of those feeds, should take about 2 s.

**I wrongly took the first change for the cure.** It passed my own run, in which all feeds had fallen off together. On the rig at 105,000 a second, events were then 72 s late, and `auditor` took 11 µs of the follower's 46.
The second change looked right on paper, and only the test with scattered feeds showed the third cause.

With all three, the rig at 130,000 a second had events 340 ms late at p99, on a follower that was past its capacity. Its writes' own excess was 569.

## Not built

| Option | Why not |
| --- | --- |
| A longer tail | It moves the cliff. Feeds also resume from behind after every failover |
| Keep verdicts while the tail has seen no write to the grants | The tail trails the watermark, so a page would go by rights that are 40 ms old |
| Feeds in front wait for the rearmost | One slow client would hold up all other members |
| Always serve the rearmost | Two members that replay last week would starve the rest |

## What a live event costs

With all 180 feeds on one node at 20,000 a second, `feed` takes 8 µs a transaction and `tail` 1.5. A rig's follower serves about a quarter of the banks, at seven times that rate, so its pages are far fuller.

| Part of `feed` and `tail` | Share |
| --- | --- |
| Decoding the row, and writing its JSON | 29% |
| Checking the names of its fields | 9%. Jackson's parser had taken twice as long as the writing, and the quick scanner takes 0.6 times |
| Routing and ordering | 16% |
| Decoding the log | 5% |
| Waking, waiting, heads and sizes, for each page | Most of the rest |

What is left to gain is about 1 µs: no check for a record whose names are known, and events that are kept in their wire form, which would spare the client port a third of its work on a page.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [architecture.md](../docs/internals/architecture.md), "The path of an event":

| | Thread | Class | What happens |
| --- | --- | --- | --- |
| 1 | `core` | `CommitQueue` | A batch that is Committed, and on this node's disk, is queued as it is |
| 2 | `tail` | `CommittedTail` | Every 20 to 40 ms, the new batches are decoded once, and the feeds that they may concern are woken |
| 3 | `feed` | `Feed`, `Viewer` | The first feed routes the rows by owner. Each takes those of the owners that its caller may read. An event's JSON is written once |
| 4 | `front` | `HttpPump`, `GrpcPump` | The page leaves in one write |

A feed that is further behind reads the log on a `feed-reader` thread, or an `auditor` if it shows everything, and the archive on an `archive-reader`. The `indexer` thread gets the same batches as `tail`, and keeps [the record's index](../docs/internals/storage.md#the-records-index).

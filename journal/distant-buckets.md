# A bucket that is far away

**Decided:** a step of the archiver stores one round of chunks while it reads the last one back. Rounds grow from 4 to 20 chunks while they are full and take under 3 s.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

[On seven machines](back-at-full-size.md#a-distant-bucket), a bucket 20 ms from the writer took 38,000 transactions a second, and the archive fell 189 s behind at the peak.

A transaction is 250 bytes of log, so 200,000 a second are six chunks a second. Storing a chunk takes its announcement, the chunk and its twin, in that order, and reading it back takes both copies. With the steps' listings and the head,
a round of four chunks was about 20 requests in a row, four of them of 8 MiB.

## What had to stay

| Rule | Why |
| --- | --- |
| The announcement, then the chunk, then its twin | A restore goes by the announcement if the last chunk cannot be read. A twin that is alone counts as damage |
| A look at the archive's identity just before a chunk is stored | A cluster that was taken over writes no more |
| Another look between storing a chunk and counting it | A move or a take-over that was recorded meanwhile may have missed that chunk, so its log must stay on the nodes |
| No chunk after one that may be another history's | The only unread chunks that a node writes behind are those of its own last step |
| At most four chunks unread, while release 0.4.0 may run | One of its nodes that has just joined checks only the last four before its own log. So rounds grow only once the upgrade is final. A new node checks all that lie beyond the newest head |

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Larger rounds, stored and read in turn | Each pays for its listings twice, and cutting the log overlaps with nothing |
| Read each chunk back as soon as it is stored | It would count with no look in between, or else need a memory of old reads |
| Uploads that outlast their step | They hide a slow request best. But a failure, a stop and a recovery would each have to deal with what is under way |
| A chunk and its twin at once | It breaks the first rule |
| **Both rounds in one step** | Nothing is under way between steps, so the simulator and the model run the same code |

**Why the size adapts.** Twenty uploads through a narrow link would take longer than the 10 s after which the archive counts as silent, and under 3 MB/s each would pass its minute and never finish. A failure also sets the size back to four.

**Two writers.** Of two nodes that wrote the same chunks, one used to be overtaken sooner or later. A writer that always has its next round under way never is. So it leaves off when it sees another writer's head, unless it is the first in turn. That is also how the work leaves a node that has become the leader.

**Memory.** An upload now holds only its encrypted bytes, and a read only its two stored copies. Two full rounds hold 480 MiB of a 3 GiB heap, and only while the writer is behind. Under 1.5 GiB of heap, rounds do not grow.

## The gain

A program ran the real cycle over a made-up log of 240 bytes a transaction that grew by 200,000 a second, for 30 to 40 s. It stored into SeaweedFS through a relay that delayed each connection and capped its speed.
All three shared three cores of a crowded machine, and the objects were unsigned. The relay has no slow start, loss or slow requests. Nothing ran on Amazon S3.

| Round trip; a connection's speed | Before: archived a second | After | After: the worst lag, once 40% of the run had passed |
| --- | --- | --- | --- |
| 20 ms; 80 MB/s, two pairs | 110,000 and 96,000 | All | 2.1 s, and 8.6 s while it caught up |
| 20 ms; 12 MB/s, which is like the seven machines, one run each | 33,000 | All | 10.1 s while it caught up, and then 5 |
| 100 ms; 40 MB/s, one run each | 40,000 | All, with nothing to spare | **12 s,** which is over the `delay` |

In the first row the writer took 3.6 and 4.1 µs a transaction before, and 2.5 and 2.6 after. Its garbage fell from 4.9 to 3.0 KB. The rounds and the two changes below were not timed apart, but a profile before those two gave their shares:

| Change | Share of the writer's time before |
| --- | --- |
| One MD5 digest serves a chunk and its twin | 14% for the two |
| A download goes into an array of its length. The SDK's own way lets a buffer grow | 13%, with the socket's reads |

In one run with two nodes whose turns were swapped, the writing passed to the other within 9 s, and the lag did not grow.

Into a folder in memory, writing and reading back take 1.4 µs. A fifth of that expands the log's entries only to check them, and most of the rest is encryption and copying.
A folder's objects are now read 256 KiB at a time, because Java keeps a native buffer of each thread's largest read.

## What stands in the way

- **At 100 ms a step took up to 4.9 s,** against about 1.7 by its requests alone: seven for looks, listings and the head, and three for an upload. The rest was not traced; one thread cuts and encrypts a round, on cores that were crowded. Twenty chunks must take under 3.4 s for this rate.
- **The bucket must be wide.** At 200,000 a second it takes 100 MB/s, and gives as much to each of the two or three nodes that read.
- **A lost writer leaves more holes** than it did. The next one fills them. If no node is left, [a take-over says so first](bugs/take-over-meets-a-hole-last.md).

**A wrong guess.** The first runs had one step of 15 s, which I put down to cold code. SeaweedFS takes that long over its first large object.

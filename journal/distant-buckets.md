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

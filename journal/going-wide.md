# Going wide

**Decided:** HTTPS, single gets and the feed are made faster by less work on their paths, and not by new paths.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** `bench wide` showed three gaps: HTTPS read many large values five to six times slower than
gRPC, single gets were slow for what they do, and the feed of large values was slow on both interfaces.

**Decision.** Remove the work that profiles showed on each path, and keep the paths as they are. The gaps
narrowed, and did not close.

| Gap | What the profiles showed | Change |
| --- | --- | --- |
| HTTPS, large values | On the node, Jackson's Base64 and copies of the reply. Then TLS and the kernel, on a third more bytes. The benchmark's own caller was the larger limit | The JDK's Base64, written into a pooled direct buffer. The caller takes replies whole |
| Single gets | Wake-ups and system calls. The Java client also kept its 1 ms between messages when the last answer had already come | It sends as soon as nothing is owed |
| The feed | One cold pass was measured. Each write looked up its table and was copied | Repeated passes. One look-up for each table in an entry, and no copy |

## Before and after

Two one-node clusters were called in turn, so that both met the same noise from a busy machine. Before is
f840313; after is 775b052 for the scans and e5871e3 for the gets. Medians, with the range of the rounds.

| | Before | After | Node's CPU, µs a row |
| --- | --- | --- | --- |
| `curl`, scan of 16 KB values, rows/s (7 rounds) | 9,880 (8,520–10,790) | 12,520 (12,210–13,470) | 105 to 81 |
| `curl`, scan of 100 B values, rows/s (7 rounds) | 445,000 | 486,000 | 2.3 to 2.1 |
| Java client, 16 callers, gets/s (12 rounds) | 15,600 (13,000–17,000) | 18,800 (15,900–21,700) | 22 to 27 |
| Java client, one caller, gets/s (9 rounds) | 3,090 (2,720–3,320) | 3,040 (2,460–3,560) | 154 to 155 |

Whole runs of `bench wide --voters 3 --seconds 48` on that machine differed by a factor of two or more
for one build, which hides changes of this size. The feed's gain was not measured apart.

## Not built

- **Gets answered on the event loop,** which would save two wake-ups. A get may wait for the disk or run
  an application's read rule, and the loops are already the largest cost of a busy node.
- **No spacing for reads.** A busy client reads and writes through the same follower, where a message costs
  more than a transaction.
- **Raw values over HTTPS.** gRPC is that interface.

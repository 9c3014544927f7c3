# A team's trial, and the head of a queue

**Decided:** a scan that passes over many of the window's deletes has its first rows kept until the next drain, and only admins and auditors see the row that stopped an upgrade.
**Still holds:** yes.
**Superseded by:** nothing.

The release archive was tried with nothing but its own manual, Javadoc and example, on three nodes on loopback. The
application had a priority queue for each bank, once through an index and once by a reverse scan, a counter that every
call read and wrote, and a report that took 300 ms.

## What worked at the first attempt

- The jar compiled from the manual and ran. `start --check` named each of seven mistakes in it.
- `hot` put the counter first. `top` and the log named the report. A member saw only its own keys and rates.
- The second version had a new field, a new index and one table fewer, and went out beside traffic. A mistyped row had it refused
  until the row was mended. Then 311,000 rows were migrated in 15 s, and the table's 300,000 dropped in 6 s.
- An export of 2,125 tables was killed inside a record table. Resumed, it had the same hash as one from another node.
- Another member's `next`, and ranges that end in another's keys, showed nothing, in either direction.

A later drop of 480,000 rows went on to its end though the leader was killed part of the way, and the replicas agreed.

## What did not

| Found | Now |
| --- | --- |
| **Any member could read a key of another's** in the status, as the reason for the refused upgrade | The row is cut off for all but admins and auditors |
| That reason gave the exception's class, and not its message | It has the message, after the row, since that may quote it |
| A dequeue cost the leader over 500 µs | See below |
| A cut or missing manifest failed `export --check` with 1, where the manual says 6 | 6 |
| A member's scan with no prefix was told that it may not read `""` | The error names the prefix to try |
| `scan --index` took a prefix for a whole key, and found nothing in silence | It points to `--prefix` |
| A member's `top` had a heading for procedures, and never a row | No heading |
| The manual did not say that a tuple's `name` refuses spaces, that `Bytes` are Base64, that a dropped name stays taken, or that a slow report must be a query | It does |

Left as they are: a scan of a misspelt table is empty, because a plain table needs no creating. A missing string that a
procedure hands to `Tuple` is `PROCEDURE_FAILED`, with the line in the log. A call that is refused for losing races too
slowly counts in `top` under its bank, and not under its procedure.

## The queue

We expected it to slow with age, and suspected the engine's map of gaps. For one busy queue, both guesses were wrong. One that had served five
million cost no more than a fresh one beside it, and `Gaps.with` was not among the profile's first 45 methods. The cost was the same from the
start: half went to passing over the window's deletes since the last drain, and half to the engine, which opened a cursor on each
layer and returned rows that the window had deleted. So the faster a queue ran, the more each dequeue cost.

| Option | Judgement |
| --- | --- |
| Make each delete cheaper to pass over | Not built: the work still grows with the square of the rate |
| Remember where the first row was | Not built: each urgent arrival moves that back, and the next scan crosses all the deletes again |
| **Keep the first 16 KiB of rows, as of one version** | The next scan reads again only the keys in that stretch that were written between the two versions, in either direction. The writer does nothing |

The head is given up at each drain, on purpose. The engine's [gaps](deleted-rows.md) last only while scans cross them, so a head
that lived for minutes would have left millions of deletes for the first scan without it.

Processor time of the leader's whole process for one dequeue, with its share of the enqueues. One queue of 1,000 had four
priorities and 256 calls in flight, and each node was told that it had two cores. The machine was shared, so these are hints.

| The third run of 40,000 | Without heads | With |
| --- | --- | --- |
| Through an index | 551 µs, 4,400 a second | 184 µs, 17,700 a second |
| By a reverse scan | 629 µs, 3,400 a second | 111 µs, 24,300 a second |

Then one queue was aged through its index, and alternated with a fresh one for 10,000 dequeues each. Without heads, on the trial's own build, it was aged 100 rows to a call to save time. With
them, every dequeue was a call.

| Dequeues so far | Without heads: aged | Fresh | With: aged | Fresh |
| --- | --- | --- | --- | --- |
| 0.5 million | 403 µs | 504 | 136 | 132 |
| 2 million | 565 | 649 | 96 | 113 |
| 3.5 million | 534 | 700 | 138 | 130 |
| 5 million | 573 | 579 | 93 | 123 |

`StoreModelTest` checks heads against the model across drains, rollbacks and old readers, and counts the engine's scans.
Still untested: an export that is resumed among a record table's archived rows.

# An operator's calls, without storing their arguments twice

**Decided:** a call's row of the audit trail is packed, and points to text that its transaction appended to the record. Nodes turn it back into the same JSON for every reader.

## The problem

A clearing house's own programs run as operators, and each of their calls left its whole arguments in `sys.audit` as JSON. On seven machines that added 8.6 GB to 14 million writes, and a load collapsed that members' certificates carried easily.
The target is 1.25 times a member's processor time and disk. A member's transaction leaves about 290 bytes in the engine, so the row may take 70.

## Options

| Option | Why not |
| --- | --- |
| Exempt everyday procedures, or give them one row a minute | The trail would no longer be whole, and an application that declares nothing would still collapse |
| Append the act to the record | Cheapest, and it would stop growing. But it retires, so a year's acts would need a year's archive, and programs that scan `sys.audit` would miss rows in silence |
| The first acts of a minute as before, and the rest in the record | A flood could push an important act out of the table |
| Keep JSON, leave the text out, and let `audit-log` fetch it | Breaks programs that scan the table, and the field names alone cost a third of the budget |
| Zstandard, with the record's row as its dictionary | Not built. It would also shrink text that the record lacks, but costs several µs a call, and a row that the archive has given up would take the whole act with it |
| **A packed row with pointers** | |

Only stretches of 64 bytes or more are shared, and only with record rows, which nobody can change or drop. So names and amounts usually stay in the trail for good. The bytes that the sequencer will overwrite with the date are never shared.

Gets, scans, history and the feed all unpack, and so exports do too. A retired row is read from the archive, one part of its log for all the acts that lie in it. A page ends after 16 such reads.

## Figures

`bench steady --application example --voters 3 --rate 15000 --seconds 30 --accounts 100000 --details-bytes 100`, single runs on a busy machine. Times are µs a transaction on a follower.

| | Member | Operator, JSON | Operator, packed |
| --- | --- | --- | --- |
| The engine's disk, MB | 208 | 457 | 241 |
| Bytes replicated a transaction | 518 | 1,036 | 652 |
| Compaction | 0.05 | 10.2 | 2.1 |
| Flush, with RocksDB's own | 2.8 | 8.9 | 5.3 |
| Looking up what a write replaced | 0.05 | 2.6 | 2.7 |

**A wrong guess:** that the executor sent "this key was absent" along with the row. It asked for that look-up only after the run's look-ups were over, so every replica made its own, for a key that is unique. The row is now marked as new.

## What is left

The table still grows for good, by about 50 bytes a call: 170 GB a day at 40,000 a second. That is about what random request IDs take. A hold's message is in no record row, so the trail keeps its own copy.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [audit-trail.md](../docs/audit-trail.md), "The audit trail":

- A text of 64 bytes or more that the same transaction appends to a record table, such as a payment's message, is stored only there. Readers get it in `details` all the same, from the archive once its row has retired. If the archive has given the row up too, `[given up by the archive]` stands in its place.

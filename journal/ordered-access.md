# Ordered access

**Decided:** numbered builds of an index sort by index key, tuples are printable text, and the window sorts a table's keys afresh after a drain.
**Still holds:** yes.
**Superseded by:** nothing. [A team's trial](team-trial.md) removes the cost that the last section leaves.

A settlement queue kept a second copy of every row, because an index served one whole key and a scan
ran one way. The engine could already scan in reverse, so that part was a direction handed through the
window and the transaction, whose read range now runs from the last row up.

## Ranges over an index

An entry of 0.1.0 starts with the index key's length, so `b` sorts before `aa`. The options were judged by reasoning.

| Option | Judgement |
| --- | --- |
| Merge one scan for each length | No change of format. But a transaction would depend on up to 1,024 ranges, over its limit of 1,000, or on other members' entries between them |
| A second kind of index | The default kind would then fail at the first range that anyone tried |
| **Escape the index key and end it with a zero** | Builds already had numbers, and none of 0.1.0 has one, so the name tells the format. The first activation rebuilds where it would have checked |

The ledger's one index is never activated, so it keeps the old form and refuses ranges. It needs none.

Two traps were found by reading, and each has a test:

- Calls that lose a race join a line named after the start of the range that they read. In reverse that
  start is the row just taken, so every loser would have had a line of its own. The name now comes from the range asked for.
- A scan's rule is asked about the range's prefix. But an index's rule had only ever been asked about whole
  keys, and `key.equals(caller)` allows the prefix `north`, under which lies `northern`. So each index key is asked about too.
  Refusing the page would let a member find others' keys by bisection, so such rows are left out.

## Tuples

Eight big-endian bytes are the usual order-preserving number. Here they fail twice: the owner of an
appended row may not hold 0xFF, so item 255 would be refused, and a URL cannot carry control bytes. A letter for the
number of digits and then the digits cost 15 bytes for a time in milliseconds, and `hot`, `scan` and an
export show keys that can be read. A name keeps its plain slash, as read rules and the ledger's rows need,
at the price that `a-b/` sorts before `a/`.

## A queue's head

[Gaps](deleted-rows.md) had mended the engine, and we expected a queue to be flat. It was not. The window
keeps a sorted set of each scanned table's keys for a generation of 131,072 writes, drained or not, and a
read of the head passed over all of its deletes. Removing keys from the set would break older snapshots.
So once half of a set is drained, a scan starts a new one, and the old one stays for readers who began earlier.

Processor time of one dequeue in the embedded store, with ten queues of 1,000 and a commit every 1,000. The machine
was loaded, so these are hints, and the first thousand run on a cold JVM.

| Dequeues | Forward, before | After | Reverse, before | After | By index, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| The first 1,000 | 242 µs | 182 | 230 | 209 | 226 | 197 |
| Up to 20,000 | 495 | 125 | 822 | 159 | 388 | 139 |
| Up to 100,000 | 549 | 78 | not reached | 104 | 445 | 89 |
| The last 500,000 of 5 million | not run | 72 | not run | 105 | not run | 89 |

What remains is the deletes since the last drain, about 200 ms of them on a node. `StoreModelTest` counts the keys passed over.

On one real node, with 400 calls in flight on ten queues read through an index, the rate was 12,000 dequeues a second at
first, while the machine's load tripled, and then 5,600 to 9,400 with no trend up to 1.4 million. That run cannot tell the
first fall from the load. Seven tenths of the procedures' time was in the engine's scan: a third of the whole in opening a cursor
on each layer, and over a fifth in copying the map of gaps. Those are the next things to try.

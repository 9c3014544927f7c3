# Files of values

**Decided:** the engine writes large values into files of its own, once. Rows and undo records hold only their places.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

`bench kv` was [bound by the disk](other-traffic.md). Each node wrote a rewritten value to its log, to RocksDB's files of values, and again to the history when it was replaced, and read the last two back.
Leaving large values out of the history, which gives wrong answers, had raised the rate from 14,000-20,000 a second to 39,000.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A second row in RocksDB for each version, under its key and sequence number | It needs no new files, checks or copies. But every cold read takes two look-ups, and a scan takes one for each row, since the Java binding reads each value that it passes. All the copying into RocksDB's write buffer stays |
| Hard links to RocksDB's own files of values | The binding does not say where a value lies |
| A nursery for young versions, whose survivors move to RocksDB | Values that are written once, or rewritten seldom, would be written more often than before |
| Leave values in the log | A read would expand a whole entry, and the log could not be trimmed |
| **Our own files, and places in the rows** | It needs its own list, checks, copies and reclaiming |

The rows are now short, so the flush writes their table itself, as it does for counters. The drain no longer reads a replaced value: it notes that RocksDB's row has it, and the flush gives the undo record that row's place.
Versions that come and go within one buffer lie only in the history, as before.

## Giving space back

The hard part is that the history holds on to files. Under skew, one straggler dies in every old file in every flush.

| Rule | What it would do |
| --- | --- |
| Move the live values at once, and delete the file when the history lets go | The file and its copies lie side by side for the whole retention. Reclaiming a quarter of a large store would take several times the history's budget, or end pins |
| Move the history's values too | Undo records never change, so each would need a forwarding table |
| **Let the file wane: the history copies from it as it used to, and it is emptied when the last pointer has expired** | Each value that outlives the choice is copied once, to the history or to a new file. Nothing is on the disk twice because of a move |

While the disk has room, dead bytes up to the history's size, and at most a quarter of its budget, do not count toward that choice. A table that is small beside its history then loses files that are nearly all dead.

A move reads the file's list of keys, and asks RocksDB about each. Trusting the count of dead bytes would save two look-ups a call under `kv`, but one wrong count would lose a value.
A pass over all rows would be cheaper still for each key. After an upgrade it would read every value in RocksDB's own files.

## Traps found while designing

- **A place in a write buffer or a cache can go stale,** since its value may move before the flush. So a buffer holds no place, and the flush believes the cache only for a file that does not wane.
- **A damaged table of recent rows can be left out and replayed from the log.** A moved row is as new as its table, but no entry of the log writes it. Such tables are now never left out.
- **A file must outlast every snapshot that lists it,** and the flush that drops it must be durable first. Each snapshot holds the listed files, and the next is taken only after that flush, so one rule gives both.
- **Expired history used to leave a full disk without taking any room.** Now a move must come first. So the engine and the log leave room for the deadest file's live values, and with under 256 MiB free a dead share of 4% is enough.

## Upgrades

The files begin at the first flush after all nodes run 0.5.0, and the state's format becomes 6. Values in RocksDB's files stay there, and are copied to the history once when they are replaced.
An embedded store keeps RocksDB's files.

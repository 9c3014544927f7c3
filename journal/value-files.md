# Files of values

**Decided:** the engine writes large values into files of its own, once. Rows and undo records hold only their places.
**Still holds:** yes. `kv` gains about 1.3 to 1.6 times on one shared disk, where 1.5 was wanted in the worst run. That is not shown.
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

- **A place in a write buffer or a cache can go stale,** since its value may move before the flush. So a reader asks its snapshot's row, and the flush believes a noted place only in a file that does not wane.
- **A damaged table of recent rows can be left out and replayed from the log.** A moved row is as new as its table, but no entry of the log writes it. So the repair [goes back to before the moved values](bugs/log-did-not-replace-moved-values.md).
- **A file must outlast every snapshot that lists it,** and the flush that drops it must be durable first. Each snapshot holds the listed files, and the next is taken only after that flush, so one rule gives both.
- **Expired history used to leave a full disk without taking any room.** Now a move must come first. So the engine and the log leave room for [the largest move](bugs/expired-history-keeps-the-disk-full.md), and with under 256 MiB free a dead share of 4% is enough.

## Checks

`ValueFilesModelTest` mixes rewrites, moves, pins, held views, crashes, copies and the change of format, and passed twenty seeds. Eight bugs were planted by hand, and it or `ValueFilesTest` caught each:
a stale place believed, a move that ignores a later write, a file dropped or a pointer not recorded while the history needs it, a snapshot that holds nothing, a table of moved rows left out, the cache asked before the buffers, and no room for a move.

`bench aging` with five writes in six rewriting two values, on two nodes at 2,500 a second, turned its history over ten times in 120 s. It found no violation, and `disk_ratio` was 0.96.

## Result

Seven nodes shared one disk and 32 cores, with 400,000 accounts and the traffic of `kv`. Each run climbed in steps of 9 s until the median excess passed 100 ms. In the first pair the host withheld a sixth of the processors' time.

| Pair | Release | Offered a second | Committed | Excess p50; p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 15,000 | 18,700, in a backlog from its warm-up | 1,434; 3,379 |
| | `8376b2a1` | 15,000 | 14,800 | 75; 184 |
| | | 24,000 | 16,500 | 2,585; 3,856 |
| 2 | 0.4.0 | 15,000 | 14,900 | 85; 247 |
| | | 19,000 | 11,400, with four changes of leader | 1,356; 10,002 |
| | `8376b2a1` | 15,000 | 15,000 | 12.5; 57 |
| | | 24,000 | 24,400, with two | 180; 666 |

So 0.4.0 ends at about 15,000 a second there, and this code somewhere below 24,000. No step lay between, and the range at the top of this page is a judgement. An earlier run that was offered 40,000 needed 85 s for 35 s of load.
A follower's processor time did not fall: 99 µs a call against 96, although 0.4.0 was by then putting its flushes off.

**The roofline.** That disk was always busy once it had taken about 400 MB a second for a while, however much it read. The knock-out had run on one that took 940.

| KB written for a call, on each node, by arithmetic | 0.4.0 | Now | If values stayed in the log |
| --- | --- | --- | --- |
| Log | 2.0 | 2.0 | 2.0 |
| Values and history | 5.1 | 2.7 | 0.1 |
| Calls a second for seven nodes at 400 MB a second | 8,000 | 12,000 | 27,000 |

The steps above ran on the disk's bursts and the write buffers. **What stands in the way is the second copy, beside the log.** The goal of 60,000 would take 840 MB a second for the log alone.

Three smaller changes followed. None was timed by itself on whole nodes.

| Change | Evidence |
| --- | --- |
| The queues of the record's index and the tree keep only appended rows | In the overloaded run the disk read 600 MB a second and wrote 440, though reading back explains only half of that. Large values filled those queues in 0.3 s, and their readers then read the log from the disk. That cause is from reading the code. The leader's reads for late followers are another |
| The flush takes a prior's place from the drain | Finding places fell from 26% to 15% of the flush's samples, in unlike runs |
| The cache copies a value once, and fetches the slots of 64 puts together | Not measured |

## Upgrades

The files begin at the first flush after all nodes run 0.5.0, and the state's format becomes 6. Values in RocksDB's files stay there, and are copied to the history once when they are replaced.
An embedded store keeps RocksDB's files.

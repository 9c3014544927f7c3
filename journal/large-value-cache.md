# A cache of large values, by key

**Decided:** the drain writes large values through a cache of our own, which takes most of the memory that RocksDB's cache of them had.
**Still holds:** yes. It makes `bench kv` about 1.3 times as cheap, where 1.5 was wanted.
**Superseded by:** [files of values](value-files.md), for the values that the history needs.

## The problem

History needs the value that each write replaces, so under [rewrites](rewrites.md) every replica reads two old values for each call.
In a replay of such calls into one engine, that was 27 of 48 µs, although most values were in RocksDB's cache. That cache is keyed by a value's place in its file.
To learn the place, a read still searches the memtable, the filters, an index and a block.

## Options

| Option | Judgement |
| --- | --- |
| The leader sends the old value | Not built. It doubles the log |
| Read in sorted batches | Not built. It saves part of each search, and nothing for procedures |
| Leave values in the log, with a pointer in the row | Not built. It is the real cure, and needs its own reclaiming and checkpoints |
| **Rings of values with an index by the key's hash** | `cf524bb5` |

## Result

`bench kv --voters 3 --rate 12000 --accounts 200000 --warm-up 20 --seconds 12`, on a quiet 32-core virtual machine (AMD EPYC), with that commit and its parent in turn.
The figures are µs for each call. No run had a violation. All these values fit the cache, so a larger set gains only by its share of hits.

| | Before | After |
| --- | --- | --- |
| Mean follower | 242, 208, 232 | **189, 177, 171** |
| Leader | 271, 267, 305 | 223, 222, 226 |
| The busiest follower's reads of old values | 36, 37, 44 | 10, 13, 14 |
| Its flushes in RocksDB, which no longer fill a cache | 21, 20, 22 | 14, 13, 13 |
| Its drain | 3.6, 3.6, 4.0 | 5.2, 5.0, 4.9 |

Afterwards the drain took cached values itself, and left only the misses to its readers. In three replays side by side, the two together fell from 9.5, 8.0 and 8.2 µs to 8.0, 7.2 and 7.0.

What is left in the engine is mostly RocksDB's checksum in software, its attempts to compress values that do not shrink, and its moving of values out of files that are partly dead.

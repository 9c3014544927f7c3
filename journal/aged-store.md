# Reads of an old store

**Decided:** scans search the list of segments by halves, and filters tell which groups of segments lack an owner. On a short disk, undated request IDs are merged by slices of keys.
**Still holds:** yes. An owner's rows no longer cost in proportion to the store's age. Undated request IDs still grow dearer, but not without bound.
**Superseded by:** [a filter on disk](undated-filter.md), for new undated IDs.

## One owner's rows

A busy node makes 8,640 segments a day. Each scan walked the whole list, and sought in every later segment if its owner had no row there. A statement made 361 such scans, and failed within days.

| Option, by reasoning | Judgement |
| --- | --- |
| A filter of owners for each segment, in memory | 40 KB each for 32,000 pairs of banks, or 10 GB in a month, and a scan still asks them all |
| A fixed number of filters, joined as the store ages | An owner with a row every hour would soon be in all of them |
| A row for each owner and segment | An application with an owner for each row would write its record twice, and retiring needs a sweep |
| **Stored filters for groups of 16, 256 and more segments** | A flush adds to five of them, in its own atomic write. A start reads none, and a scan jumps the largest group that lacks its owner |

Release 0.2.0 ignores the filters, so a node can go back to it. It would then flush rows that they lack. So each flush stamps them with its number, and a start that finds another number
trusts them only for new segments. A group with far more than 32,000 owners fills its filter, and scans then seek in each of its segments as before.

`bench age` with its defaults, which is 1,800 segments and 7 million IDs in 32 MiB, once for each engine, side by side on a busy 32-core virtual machine. Times are µs on the first day and on the thirtieth.

| | The engine of 0.2.0 | Now |
| --- | --- | --- |
| All rows of a quiet owner | 371; **47,367** | 125; 241 |
| A poll with nothing new | 9.4; **89** | 3.1; 1.8 |
| 100 rows of the first day | 499; 732 | 433; 610 |
| Processor time for a write | 9.0; 13.2 | 9.0; 13.6 |
| Closing and opening | 74,000; 130,000 | 76,000; 142,000 |
| A new undated ID | 0.3; 6.6 | 0.3; **7.2** |
| An undated ID of the first day | 9; 145 | 13; **213** |

So `worst_cost_ratio` fell from 128 to 24, and the aim of 2 is missed. On the first day the filter in memory answers for every new ID, and on the last it is full.

A later run had a ratio of 22, from the same two look-ups: 0.31 to 6.8 µs for a new ID, and 11 to 159 µs for an old one. A start went from 119 to 233 ms, and no other cost grew by more than half.
A write with its look-up went from 9.5 to 18.2 µs. An exact set that has outgrown its memory must read the disk, so the look-ups alone could only meet the aim if the first day were made slower, or the benchmark were given more memory. Neither was done.

## Undated request IDs

Once the free disk was under 1.5 times their size, no merge of over 8 GiB was made, so runs piled up without end, and each new ID was looked for in all of them.

| Option | Judgement |
| --- | --- |
| Levels in place of tiers | Not built. About ten rewrites for each level, at 0.45 µs each |
| 256 parts by hash, each merged alone | Not built. It is a new format, or 256 column families |
| **Keep the six largest runs in RocksDB's levels, and merge them a slice of keys at a time** | No new format, and no merge needs much room |

One run, at a 64th of the memory and of the largest merge, where 27 million IDs stand for a day. The old figures are from an earlier run of the same program on 0.2.0.

| Days | Runs; file reads for a new ID, in 0.2.0 | Now | Bytes written for each ID of 37 |
| --- | --- | --- | --- |
| 1 | 16; 5 | 3; 0.9 | 164 |
| 3 | 45; 21 | 6; 2.7 | 217 |

The first form cut a run into a few large files. A slice then covered half of all keys, did not fit, and merging stopped. In the second, each merge made fewer and larger
files than it took, and merging stopped again. A file is now at most a 64th of the largest merge. On a roomy disk RocksDB merges as before, into about 16 runs at most.

No layout of sorted runs can cost the same at any age: fewer runs mean more rewriting. Dated IDs are the cure.

## What still grows

A start opens every file, and each flush lists them all, in RocksDB and again for the file `reach`. A scan across owners seeks in every segment of its span. Only retiring the record bounds those.

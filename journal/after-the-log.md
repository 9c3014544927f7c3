# The work after the log

**Decided:** the indexer looks no key up, and catches up from the log. The drain and the flush each have a second thread. Compaction is thrifty in a rush.
**Still holds:** yes. The aim was 6 µs a transaction, and 4 less than 0.2.0. **Both were missed:** it takes about 7, which is level with 0.2.0, though that had no index.
**Superseded by:** [one row for each key](one-row-for-each-key.md), for the drain and the flush.

## The problem

Every replica drains, flushes, indexes and compacts every transaction. On seven nodes that took about 13 µs, of which the new [index](record-index.md) took 3.
All figures here are from one shared 32-core virtual machine (AMD EPYC), in µs for a transaction. A *replay* feeds 4.4 million recorded transactions of the reference mix, on a million accounts, into one store.
Like replays differ by a tenth, so builds always ran side by side.

## The result

Three lone nodes ran `bench steady --voters 1 --rate 55000 --accounts 100000 --warm-up 25 --seconds 50` side by side on 20 quiet cores, twice.

| Build | Drain | Flush | Indexer | Compaction | All |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 3.19; 2.85 | 3.53; 3.17 | None | 0.91; 0.91 | 7.63; 6.93 |
| Before, `ec98b3da` | 2.69; 2.47 | 3.32; 2.91 | 2.55; 2.25 | 0.99; 0.84 | 9.55; 8.47 |
| After | 2.68; 2.43 | 3.47; 3.15 | 1.24; 1.09 | 0.06; 0.06 | **7.45; 6.73** |

The last row's compaction is mostly put off beyond the run, and not saved. From the cost of a row, a long run would add about 0.5.

## The indexer

It interned each key, which cost three dependent cache misses for a posting. It also decoded every write, and made objects of each netting.
Now postings are appended to one array and sorted once, and a reader of the open run adds the amounts up itself. Other families' writes are skipped.
By itself (`ca58cced`) that took a replay's indexer from 2.76 to 1.22.

**It also had a trap.** When its queue overflowed, it read the missed rows from the engine, in key order, at 9 to 10 µs. At 90,000 a second that filled a core, so it never caught up.
It now reads them from the log (`d51687e6`), but only those that this store has itself committed. Around a copied state, the log may hold entries that never did. That path has a test, and was not timed.

## Second threads

By itself (`fa33e29e`) this saves nothing, and the flush costs about 0.2 more. It raises the rate at which one thread is full.

| Replay with the drains of | Busiest thread before | After |
| --- | --- | --- |
| 300,000 a second | Drain 2.63, flush 2.33 | Drain 1.90, flush 1.46 |
| 450,000 a second | 2.77, 2.61 | 1.95, 1.65 |

The second replay ran at 330,000 a second, against 272,000. No cluster has run at such a rate.

## Compaction

RocksDB takes 0.35 to 0.45 µs for each row that a compaction reads. Its log showed passes that rewrote a million keys to drop 20,000. So above 24 MB of writes a second, 20 files gather in place of 8, and more may be dead (`cf629bf7`).
Under `bench kv`, compaction took 12.9 µs on a lone node before, and 2.0 on three nodes after. Those runs differ in more than this change. The price is that a scan in a rush looks into twice as many files, which [once cost it a fifth](replica-cost.md#what-was-not).

No short run reaches a steady state. So RocksDB alone ran at about a sixtieth of the design size, with 3 million counters and 400 flushes, and the rows were counted.

| Counters | Rows read for one written | Sorted runs that a scan meets |
| --- | --- | --- |
| 8 files, levels ten times apart, as before | 7.8 | 6.5 |
| 20 files | 5.5 | 12.4 |
| **8 files, levels four times apart** | 5.9 | 6.5 |
| **20 files, four times: a rush** | 4.0 | 12.4 |
| Tiers | 3.6 | 9.2 |

For remembered keys, over 1,000 flushes, those counts were 12.3 before, 9.0 with the nearer levels, 7.3 in a rush, and 3.8 in tiers.
Tiers were not taken for counters, because RocksDB compacts a tiered column only as a whole, and a queue's deletes must go by range. They may be worth it for remembered keys.

## Flushes in turn: built, and taken out

A random first buffer was meant to keep replicas' flushes apart. RocksDB's logs of a run on seven nodes showed that **all of them flushed within 1.5 s of every 10, and then compacted together.**
A buffer's ten seconds begin at its first write, so any pause had brought them into step. So `b86edafa` gave each replica its own place in the ten seconds, by its rank among the members.

The flushes then came apart, and the waits got longer. Seven nodes ran `bench steady` at 36,000 a second on 20 quiet cores, once with the turns and once without. The excess p50 and p99 were 8.7 and 25.8 ms with them, and **7.5 and 17.2 without.**
One pair proves little, but it shows no gain. A write passes several nodes, and here they share a disk, so seven slow moments may harm more writes than one. It was not tried on separate machines.

## The embedded store

The [flat form](flat-form.md) costs a small transaction about 0.3 µs. As much was found elsewhere (`8026a7ef`): three readings of the clock, a semaphore, some fences and the clearing of a table.
These are the thread's µs, in four pairs on busy cores, with 60 rounds of `RunSizeBench`.

| | 0.2.0 | Now |
| --- | --- | --- |
| A put | 1.40, 1.38, 1.29, 1.31 | 1.40, 1.44, 1.35, 1.23 |
| A rewrite of 1,300 bytes | 1.76, 1.64, 1.79, 1.71 | 1.72, 1.79, 1.55, 1.97 |

The means are 1 and 2% apart, and the worst pair 15%.

## `bench kv`

Seven nodes were offered 36,000 a second on one quiet machine, in turn with 0.2.0, at `8f8fd474`. That includes other changes of the write path.

| | 0.2.0 | Now |
| --- | --- | --- |
| Committed a second | 20,055; 16,714; 20,646 | 19,533; 21,920; 21,967 |
| Mean follower, µs | 137; 185; 152 | 83; 100; 79 |

That is 1.1 times, where 1.5 was wanted. The one disk that they share seems to be the limit: the median sync took 1,342, 12 and 293 ms. A value goes to the log, to a file of values, and later to history.
Leaving large values in the log is still the real cure.

## What did not help

| Idea | Result |
| --- | --- |
| Prefetching batches, chains and long values in the drain, and resizing cached entries in place | 2.80 against 2.91 in a replay, and nothing on a real node. I had guessed that decoding waits for memory, and would gain 0.7 |
| Decoding with the position in a local variable, and no branch on a number's length | 550 to 586 ns against 540 to 558. Removed |
| `SCHED_BATCH`, nice 7 or other slices for the drain and the flush | On a lone node with five cores, the policy changed every 0.2 s, 39 times each. `core` waited for a processor for 10.0 to 11.8% of the time, against 11.3 |
| `SCHED_IDLE` for them | 8.8%, and the client port's waits fell by 30%. But they then waited longer than they ran, which would fill the window at a peak |

## What limits it now

The profile is flat, and bound by instructions. The drain decodes for 0.65, groups for 0.6, makes rows and history for 0.7, and writes the caches for 0.6.
The flush sorts and fetches for 0.8. RocksDB's writer takes 0.9, LZ4 0.55, and reading back and checksums 0.55.
Writing RocksDB's files from Java might save 0.6, for a copy of its format and of its filters' hash. It was not built.

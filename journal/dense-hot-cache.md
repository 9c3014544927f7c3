# Cold balances: make them fit, and then batch the rest

**Decided:** the hot cache is dense enough for 100 million accounts on a 32 GiB machine, and the engine takes about half of the machine. The node that runs a call reads its counters, as one batch.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** At 300 million keys a transfer cost 25 to 45 µs more than at 3 million, on the followers that already limit the peak.
The engine took 4 GiB whatever the machine, so its hot cache held 28 million balances.

## Who should read a cold counter

The candidates were the follower that runs the call, which has two to four keys at hand, and the leader, which would have a whole
proposal's. So the question was what a larger batch saves. This is RocksDB's processor time for each key, in µs, on 8 million counters
in the page cache, with a block cache of about 18 MiB. There were three rounds, on busy cores of a 32-core virtual machine.

| Keys in a batch | 1 | 8 | 64 | 512 |
| --- | --- | --- | --- | --- |
| | 8.0; 9.4; 10.0 | 7.2; 7.7; 9.6 | 6.8; 7.1; 7.2 | 7.6; 9.0; 9.1 |

**Batching saves a quarter at best.** I had expected half. But scattered keys share no block, and each block must still be read, checked and unpacked.
At 90,000 transfers a second the leader would spend 1.3 cores on them, and its sequencer would need a stage that waits for the disk. Six followers
share 1.6 cores. The leader's variant was therefore not built. A run fetches its own counters together (d015113a), which helps
nettings and batches most. This build of RocksDB has no asynchronous reads, so a batch does not overlap its waits for a real disk.

## The cache

| | Release 0.2.0 | Now (562ec3c0) |
| --- | --- | --- |
| A balance's entry | 44 B | 29 B. A code stands for the table and the bank, and a counter's leading zeros are dropped |
| Entries in a bucket | 10, so some overflow when the cache is half full | 33 |
| Memory for each counter, with 1% missing | About 90 B, by calculation | 37 B, with half of them zero |
| A look-up | Locks and copies the bucket | Takes no lock, and reads the directory and one entry |
| After a start | Empty, though its survey read every row | The survey keeps what it reads |

`bench size --accounts 4500000 --memory-mb 512 --skew 0 --rate 20000 --seconds 8 --executors 2` leaves the cache 40 bytes for each counter, about
as at the design size. Two builds that differ only in the cache ran side by side on busy cores, three times:

| µs for a transfer | Old cache | New |
| --- | --- | --- |
| Executors, which here also make the requests | 42.2; 42.9; 46.0 | 15.3; 16.0; 16.4 |
| Drain | 3.5; 3.7; 4.0 | 4.4; 4.4; 4.5 |

The cache alone was then filled once at the 8,362 MiB that a 32 GiB machine gives it. Each account had a balance and a held amount of zero.

| Accounts | 2 million | 50 million | 100 million | 120 million |
| --- | --- | --- | --- | --- |
| Memory taken, MiB | 517 | 8,362 | 8,362 | 8,362 |
| Counters missing | None seen | None seen | 0.12% | 1.07% |

The benchmark's account names have nine characters after the bank. Each further character costs a byte. **No node or cluster was run at that size,** but [one store](#at-100-million-accounts) later was. Filling the cache alone took 162 s.

### Against 0.2.0, at a thirtieth of the design size

`bench size --skew 0 --rate 20000 --seconds 15 --executors 2` ran once for each row, on busy cores, at `cf629bf7`. Three million accounts stand for 100 million, and each engine had a thirtieth of its default on a 32 GiB machine. All files were in the page cache.

| Build | Accounts | Engine, MiB | Executors, µs for a transfer |
| --- | --- | --- | --- |
| 0.2.0 | 3 million | 123 | 42.7 |
| New | 3 million | 768 | **11.9** |
| New, three times as crowded | 3 million | 256 | 15.5 |
| New, on small data | 100,000 | 768 | 15.0 |

The last row shows the noise. So the 25 to 45 µs are gone at that ratio. A read that waits for a real disk was not timed.

### At 100 million accounts

`bench size --accounts 100000000 --memory-mb 14336 --skew 0 --rate 10000 --seconds 900 --executors 1` ran once on busy cores, with [one row for each key](one-row-for-each-key.md). That is a 32 GiB machine's engine, and every balance of the design size but no details.
It is one store and no node, and its files were 1 GB, in the page cache. Its audits balanced, and it took 12.3 GB outside the heap.

| Time since the start | Executor, µs for a transfer |
| --- | --- |
| The first two minutes | 43 to 54 |
| The fourth minute | 31 to 33 |
| From five minutes on, when the survey had ended | **12 to 13** |

So the design size costs an executor no more than small data does, but only five minutes after a start, which has [since become half a minute](back-at-full-size.md#the-hot-cache). Compaction took **7.6 µs** for a transfer, since uniform writes at a low rate are its worst case, and had reached no steady state.

### What it costs on small data

On 4 million keys the old cache was nearly empty, so its entry lay in the bucket's first cache lines. The new one missed twice in a row.
These are random look-ups in ns, three rounds each, side by side:

| Old | New, at first | Fetching the next three lines at once | Two keys prefetched together |
| --- | --- | --- | --- |
| 365 to 386 | 533 to 559 | 423 to 453 | 387 to 400 |

`ExecutorBench` could not tell that prefetch from noise: 10.7, 12.8 and 13.3 µs for a run with it, and 12.1, 12.9 and 13.2 without.

Searching the directory a byte at a time made full buckets slow, which probably explains the drain's loss above. With four entries at a time (b30bfc6d), a
look-up in full buckets that are in the processor's cache fell from 260-306 to 108-116 ns. The old cache took 137 to 170. The drain was not measured again.

## The default budget

A cache of 8 GiB that is touched at the start would slow every restart, and waste a small cluster's memory. So it starts with at most 256 MiB and
splits buckets on its own thread while they are over a fifth full. That made it safe to drop the default of 4 GiB. The rule that the
engine gets no more than half of the spare memory is [unchanged](cold-data.md). Members with one host divide it.
A file without a budget has no `memory` line, so release 0.2.0 can still read it.

# The cost of a transaction on the leader

**Decided:** absent keys are proved absent in memory, and the sequencer prefetches.
**Still holds:** for small keys and the sequencer.
**Superseded by:** [request IDs](request-ids.md), for how those are looked up, and [parsing once](parsing-once.md), for JSON.

An 8-core leader saturated at about 60,000 transactions a second, with 43% of its CPU in the
executors. Of their 11,412 profile samples under a backlog, 4,728 searched the window's generations,
3,149 were RocksDB gets, and 926 bound JSON. Most of the gets found nothing:

| Samples | Get |
| --- | --- |
| 997 | A new hold's index entry, fetched only to tell replicas what it replaced |
| 966 | A new hold, to see that its name is free |
| 435 | An account's details, which do exist |
| 336 | An account's held amount, at its first hold |
| 328 | A request ID that arrived behind its member's frontier |

## Measurement

`ExecutorBench`, in the tests of `lab`, runs the reference mix through the ledger on RocksDB, and
gives each stage's CPU time and garbage. Run it as [window.md](window.md) shows, with `-pl lab`. Its
arguments are accounts, transactions, and how late a request ID may be. The machine had other work,
and like runs differ by up to a quarter, so small gains cannot be told from noise. Ranges are over
the last two or three rounds of a run.

## What was kept

| Change | Commit | Arguments | Before, a transaction | After |
| --- | --- | --- | --- | --- |
| The hot cache proves small keys absent; new index entries are not fetched; a JSON reader for each type | `be63f7c`, `ec99e20` | `500000 1280000 0` | Prepare 10.3-11.6 µs | 6.9-7.1 µs; 9.2-9.3 in a run with a profiler |
| Late request IDs are proved new | `3557786` | `500000 1280000 150000` | Prepare 11.9-13.4 µs | 6.9-7.7 µs |
| Names are checked and encoded in place | `b30381c` | The same pair of runs | 7,370 B of garbage, with the frontiers' copies | 6,590 B |
| The sequencer prefetches | `d447393` | `300000 1000000 0` | Sequence 4.6-4.8 µs | 2.2-3.4 µs |

**Absent small keys.** Hold names are the caller's, so no frontier helps. One Bloom filter of all
keys would fill up with closed holds, at 10,000 a second. Instead each bucket of the hot cache has a
filter of only the keys that it pushed out, and the position of its last delete. A hold that closes
while still cached leaves no trace. The price is 40 of a bucket's 512 bytes, and a scan of the keys
after a restart. With far more keys than the cache holds, the filters pass everything and the cost
is as before. That case was not measured.

**Late request IDs.** This was the cost that grew with a backlog: IDs that arrive out of order nearly
doubled the time to prepare. The engine now also keeps the frontiers of one to two million requests
ago, and filters of the IDs since, in 4 MiB.

**The sequencer.** Once the leader held 90,000 a second, its core thread was 70% busy, mostly with
cache misses on what executors had built. It now touches the keys, slots and filter words of 32
transactions in short loops before it sequences them. The first benchmark hid this cost by preparing
on the same thread (2.4 µs), so the last row prepares on another. That commit also moves the arena's
write cursor off a cache line that readers need, and shortens the search for a key's table. Neither
was measured apart, and a benchmark whose stages take turns cannot show the first.

## What was not

| Idea | Result |
| --- | --- |
| Fetch a run's counters together at its end, after a prefetch | 8.4-9.3 µs against 8.1-8.2. A transfer has only two cold counters, so there is little to overlap. Never committed |
| Huge pages for native memory (`glibc.malloc.hugetlb=1`) | A third fewer samples in the hot cache's loads; 6.7-6.8 µs against 6.9-7.1 in all |
| G1 with huge pages, and that setting | 5.7-6.3 µs, but its pauses are why nodes use ZGC. ZGC's heap is shared memory, which gets no huge pages by default |
| Compact object headers | 8% less garbage, and no less time |
| A JSON parser of our own | Not built. Binding is about 18% of preparing, the records' own checks included: too little for a second parser on the path of money |

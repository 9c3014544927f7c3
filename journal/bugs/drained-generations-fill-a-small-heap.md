# Followers with a small heap ran out of memory while accounts were loaded

Kind: crash or hang. State: fixed.

**Found by** a run for [audits at old pins](../cold-audits.md). With heaps of 256 MiB, both followers stopped with `OutOfMemoryError` in `Arena.append`. `bench steady --voters 3 --accounts 200000 --node-heap-mb 256` repeated it at the first try.

**Cause.** The window may take a fifth of such a heap, but four drained generations were kept on top of that. They had been made smaller for small heaps by their count of writes alone. With values of 1.3 KB each still reached its 32 MiB, so together they took half of the heap.

**Fix.** Drained generations keep no more than the window's own limit, or 48 MiB. A heap of about 700 MiB or more keeps all four, as before.

**Test.** `WindowTest.drainedGenerationsOfLargeValuesAreKeptOnlyAsFarAsTheyFit`. It needs the new parameter, so the failure without the fix is that of the benchmark.

**Cost.** In a small heap, a slow call among large writes may have to run again.

# A jar's index was rebuilt too slowly to gain on a peak

Kind: promise. State: fixed.

**Found by** reading, when [the live path](../engine-cost.md) got its batches.

**How it showed.** It was never seen in a run. Each row of a rebuild went to the jar's thread by itself, which had taken 42 µs on overloaded cores, against 0.9 in batches. A peak appends a row every 11 µs.

**Cause.** The live path and the rebuild had separate ways into a run, and only the first gathered rows.

**Fix.** Both now go through one. A rebuild gathers up to 512 rows or 1 MiB, and at most twice what the indexer took in its last call.

A fixed 512 was the first try. But a run is closed only between such batches, so an indexer that makes 100,000 postings for each row could have filled the heap. Its calls are cut off by time, which now bounds the next batch too.

**Test.** `BulkIndexerTest.aRebuildFromTheStateCallsItSeldomTooAndEndsAtTheLastRowOfTheLastTerm` counts under ten calls for a hundred rows, where there were a hundred. A whole rebuild with a jar was not timed.

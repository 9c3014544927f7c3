# An application's totals were missing from every period's summary

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** A jar's `Application.total` added 10 for each of 20 rows. The summary counted the rows, and its totals were `{}`. The rows then retired, and a summary is never made again.

**Causes.** There were two, and the first hid the second.

1. `JarLibrary` wraps each application so that it is asked for its tables only once. The wrapper left `total` to the interface's empty default. Only the built-in ledger escaped.
2. If the archive's writer lacked the active version, as a non-voter with the old jar may, `Tally` took that for the application's own failure, and left the table's totals out.

**Fix.** The wrapper passes `total` on. A table that this node withholds makes the summary wait, at that row.

**Tests.** `JarLibraryTest.anApplicationFromAJarKeepsItsTotals` and `SummariserTest.aNodeThatLacksTheApplicationMakesNoSummaryUntilItHasIt`, both seen to fail.

**Cost.** Nothing retires while the writer lacks an active jar. `tidemark app list` shows which nodes do.

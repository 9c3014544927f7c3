# One payment that was dated far ahead emptied every later statement that is read from the archive

Kind: wrong answer. State: fixed.

**Found by** a model that was trying to fix [the edges of spans](spans-miss-entries-after-clock-step.md), from reading the code. It was reproduced in-process, not on real nodes.

**How it showed.** After a jump of the clocks and its repair, the archived statement of any span before the payment's date lacked all entries after that payment.

**Cause.** The archive is read from its start, and a span ended at the first entry that is not older than its end.

**Fix.** [Dates never fall](../ledger-time.md) now. Among older ones, an archived statement asks the nodes from which period each time counts, so it has the same edges as theirs.

**Test.** `StatementsTest.misdatedPaymentsDoNotEmptyTheSpansThatAreReadFromTheArchive`.

**The first fix,** in 0.2.0, read the archive twice, to find the place that leaves the fewest entries on the wrong side. Later payments could move that place.

**Not chosen.** The last crossing fails in the same way for a payment that is dated far back. Sorting entries by their own dates would differ from the statement that the nodes gave before the rows retired.

# One payment that was dated far ahead emptied every later statement that is read from the archive

Kind: wrong answer. State: fixed.

**Found by** a model that was trying to fix [the edges of spans](spans-miss-entries-after-clock-step.md), from reading the code. It was reproduced in-process, not on real nodes.

**How it showed.** After a jump of the clocks and its repair, the archived statement of any span before the payment's date lacked all entries after that payment.

**Cause.** The archive is read from its start, and a span ended at the first entry that is not older than its end.

**Fix.** A first pass finds, for each time, the place that leaves the fewest entries on the wrong side. A misdated payment is listed among its neighbours in commit order.

**Test.** `StatementsTest.misdatedPaymentsDoNotEmptyTheSpansThatAreReadFromTheArchive`, seen to fail without the first pass.

**Cost.** A statement with a time reads the archive twice. One for a cycle does not.

**Not chosen.** The last crossing fails in the same way for a payment that is dated far back. Sorting entries by their own dates would differ from the statement that the nodes gave before the rows retired.

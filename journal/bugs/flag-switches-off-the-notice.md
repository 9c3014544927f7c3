# A gRPC client that set `ahead_of_reads` on a Pending write was not told of its loss

Kind: wrong answer. State: fixed.

**Found by** a model that reviewed why a tester had excused such writes in its recorded check.

**How it showed.** The write became Invalid, and the session's next current read lacked it with no `ROLLED_BACK`.

**Cause.** In 0.1.0 the flag meant nothing for a Pending write. 73a7f00 gave it a second meaning, so that the Java client, which follows its own writes, would not be told twice. The manual was narrowed to match.

**Fix.** The flag means what it did. The Java client sets a new one, `untracked`.

**Test.** `AheadOfReadsIT`, seen to fail without the fix.

**Cost.** One field of `WriteRequest`. The Java client of 0.1.0 does not set it, so its node reports the loss as well.

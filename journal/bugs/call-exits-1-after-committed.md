# `tidemark call` exited 1, "no effect", for a Committed write with a very long number as its result

Kind: wrong answer. State: fixed.

**Found by** a model trying earlier testers' leads at a67a63e.

**How it showed.** A procedure returned a number of 4,096 bits. It still showed at 9bd4e92.

**Cause.** The command parsed the result in order to print it, and Jackson refuses more than 1,000 digits.

**Fix.** The result is [printed as it came](commands-round-results.md), so nothing can fail between the commit and the exit code.

**Test.** `TextTest.aResultIsPrintedWithEveryDigit`. It uses the new function, so it cannot run on the old code; the failure was
seen with the real command.

**Cost.** None.

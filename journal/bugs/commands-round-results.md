# The command line printed another number than the procedure returned

Kind: wrong answer. State: fixed.

**Found by** two models, testing the clients and the ledger at a67a63e.

**How it showed.** A `BigDecimal` of 98765432109876.57 was exact over HTTPS, and ended in .56 from `call`. It still did at
9bd4e92.

**Cause.** `call` parsed the result into doubles. So did `query`, `request` and `feed --transactions`.

**Fix.** All four print the JSON text unparsed.

**Test.** `TextTest.aResultIsPrintedWithEveryDigit`. It uses the new function, so it cannot run on the old code; the failure was
seen with the real command.

**Cost.** None.

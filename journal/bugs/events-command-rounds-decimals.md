# `tidemark events` rounded long decimals

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), by reading. Without `--json`, 12345678901234567.891 was printed as 1.2345678901234568E16. The ledger's own events have no fractions.

**Cause.** The command parses an event to leave out three fields, and Jackson's trees hold a fraction as a `double` by default. No other command prints a user's JSON through a tree.

**Fix.** It reads fractions as `BigDecimal`, with their trailing zeros.

**Test.** `EventsCommandTest`, seen to fail without the fix.

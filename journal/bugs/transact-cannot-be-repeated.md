# After UNKNOWN, a `transact` could neither be repeated nor settled, so calling it again could apply it twice

Kind: wrong answer. State: fixed.

**Found by** a model reading the manual against the code at a67a63e. It was reasoned, not run.

**How it showed.** The manual says to send the same request again after `UNKNOWN`. `transact` took no request ID, and after a lost
race its message named none.

**Cause.** `Transactor` made the ID at its first write, and kept it to itself.

**Fix.** `transact(requestId, body)`. Every `UNKNOWN` of either form names the ID, so `cancel` or `lookUp` can settle it.

**Test.** `WritesTest.aTransactionInDoubtCanBeSentAgainUnderItsRequestId`, which fails on the old call.

**Cost.** One more call in the client.

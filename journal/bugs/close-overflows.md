# `ledger.close` failed once a position had swung by over 2^63 in a cycle

Kind: promise. State: fixed.

**Found by** a model testing the clients on a real node at e81c006, from a lead that another had read.

**How it showed.** After fundings near 2^63, every close got `PROCEDURE_FAILED`, where the manual promises the decline `overflow`.

**Cause.** A gain is the difference of two positions, which need not fit in 64 bits though each does.

**Fix.** The close is declined with `overflow`. A payment back mends it. The checker's replay has the same rule.

**Test.** `OperatorTest.aCloseIsDeclinedWhileAGainIsTooLargeToRecord`, seen to fail without the fix.

**Cost.** None. Until that payment, no cycle closes in any currency, as before.

**Weighed and dropped.** Bounding positions to half the range would let every close succeed, but decline payments that 0.1.0 took.

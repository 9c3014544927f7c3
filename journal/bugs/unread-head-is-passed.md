# A head that could not be compared with the log was passed

Kind: wrong answer. State: fixed.

**Found by** a model that reviewed the code of 0.3.0. The journal admitted half of it.

**How it showed.** In the simulator, a head with another hash was accepted when the read of the log failed, and when it got no turn at the disk within
2 s.

**Cause.** Both cases were treated like a trimmed log, where only the head's election can be compared.

**Fix.** Both are now `UNAVAILABLE`. A read that ends late is remembered, so that a retry passes on a disk that is always slow.

**Test.** `OldHeadsTest.aHeadWhoseLogCannotBeReadIsNotPassed` and `aHeadThatGetsNoTurnAtTheDiskIsNotPassed`.

**Cost.** A client with an old head cannot use a node whose log is unreadable at that point.

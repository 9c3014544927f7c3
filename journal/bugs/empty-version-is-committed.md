# The status of 0.0 was Committed, though no transaction has that ID

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** `tidemark tx 0.0` exited 0, so an ID field that was never set passed for a payment.

**Cause.** 0.0 names the empty store, which is a committed version.

**Fix.** A status question about it is `NOT_FOUND`. It still serves as `after` and as a feed's start.

**Test.** `CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt` asks it. That line was seen to fail without the fix.

**Cost.** None.

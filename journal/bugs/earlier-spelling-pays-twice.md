# A request that ran under an earlier spelling of its ID paid again

Kind: wrong answer. State: fixed.

**Found by** a model that read the journal of 0.3.0, which admitted it.

**How it showed.** A request that 0.2.0 ran with its ID in quotes, or in Latin-1, ran again under the spelling that 0.3.0 asks for. So did one that
0.1.0 ran with blanks, once the upgrade was declared finished.

**Cause.** Only look-ups and cancellations searched for the quoted form, to save a read. Nothing searched for Latin-1, and the declaration ended the
search for blanks.

**Fix.** Every new ID is searched in all of these spellings, and is refused with the earlier transaction's ID if one ran. It is not answered as a
duplicate, since it may be a new request.

**What no rule can mend.** Of an ID that 0.1.0 forgot, nothing is left, so its resend is the same request on the same state as a new one. Refusing
both for good would shut out every bank with IDs of its own. `whatTheFirstReleaseForgotIsRefusedAfterTheDeclarationToo` is that known issue.

**Test.** `ResendsTest.aRequestThatRanInAnEarlierSpellingDoesNotRunInThePresentOne` and `aPaddedRequestOfTheFirstReleaseIsFoundAfterTheUpgradeIsDeclaredFinished`.

**Cost.** Each new request ID costs one more look-up of an absent key, and about six seeks on a cluster with IDs of 0.1.0. Neither was timed.

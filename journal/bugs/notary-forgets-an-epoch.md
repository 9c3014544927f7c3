# A notary signed two histories under one name, after two accepted breaks

Kind: wrong answer. State: fixed before any release.

**Found by** a model that used the notary from its manual alone.

**How it showed.** A notary signed a history, and accepted the break to its restore. The first cluster was then started from an older snapshot. The notary called that a break with no rows lost, and signed once it was accepted.
Two receipts for one ID, of 2,500 and of 7,500, then verified under the same policy, both with the notary's signature.

**Cause.** Its memory had only the present epoch. I had thought of breaks as leading forward, but an operator who lies can lead one back.

**Fix.** It keeps the last head of every epoch that it has left. A return must continue that head, or it is a fork, which nobody can accept.

**Test.** `NotaryTest.anEpochThatWasLeftCanReturnOnlyAsItWasSigned`, which was seen to fail without the fix.

**Cost.** About 2 KB in the notary's folder for each break.

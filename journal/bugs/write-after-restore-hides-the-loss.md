# A Java client that wrote before it read was never told that a restore had lost its write

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at b58e6aa, which saw it once.

**How it showed.** After a restore, the client's first call was a write. Its later current reads lacked its last write from
before, with no error.

**Cause.** The client kept only its newest Committed ID, which stood for all earlier ones. Across a restore or a recovery it
does not.

**Fix.** When that ID moves to a later term, the client asks once for the status of the one before. Current reads wait for the
answer, and one fails if it is `LOST`.

**Test.** `ReadsTest.aWriteAfterARestoreDoesNotHideThatAnEarlierOneWasLost`. It was seen to fail without the fix.

**Cost.** One status question from each client for each change of leader.

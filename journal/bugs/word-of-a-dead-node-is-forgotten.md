# The Java client forgot the word of a node that had since died

Kind: other promise. State: fixed.

**Found by** CI, where `ReadsTest.aTransactionThatEndsUnknownLeavesTheNoticeForTheNextRead` failed once with "n3 may be revoked". Four cases of that class had failed before on an overloaded machine, and the load was wrongly blamed.

**How it showed.** The client believes a node if another has spoken to it in the last minute. A client that had made no call yet, and whose other nodes had just died, refused the survivor's answers at once.
The tests close two of three fake nodes and then write. They passed whenever the write left before the client noticed the closed sockets.

**Cause.** `Standings` looked at the other nodes only when a request was sent or answered, and then only at links that were still connected, because only those knew their certificate's serial number.

**Fix.** A link keeps the serial number of the last node that it accepted. That node's last word counts for its minute whether or not the link is still up. A link never vouches for itself, so a machine with two certificates gains nothing.

**Elsewhere.** `RevokedNodes` already keeps what a node said after its link has gone.

**Test.** `SchedulingTest.theWordOfNodesThatHaveDiedSinceCountsForItsMinute`, on simulated time, was seen to fail without the fix. `ReadsTest` is unchanged.

**Cost.** None.

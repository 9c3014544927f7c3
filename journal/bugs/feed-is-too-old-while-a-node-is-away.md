# The Java client's feed said `TOO_OLD` while the node that had its position was paused

Kind: promise. State: fixed.

**Found by** a model testing the clients, at 13a4228.

**How it showed.** One node of three still had the position. While it was paused, `poll` threw `TOO_OLD` after 350 ms. The manual then says to give the position up.

**Cause.** The feed took being handed a node for the second time as proof that all had refused. It is handed one whenever no other is in reach.

**Fix.** `TOO_OLD` needs the word of every node that the client knows. Otherwise it goes on asking, and after its timeout throws `UNAVAILABLE`, which names the silent nodes and what the others said.

**Test.** `FeedTest.aFeedIsNotTooOldWhileANodeThatWasNotAskedIsAway`, seen to fail without the fix.

**Cost.** While a member is down, a reader whose position is really gone gets `UNAVAILABLE`, until that member returns or is removed.

# `transact` and `Feed.poll` could take far longer than their timeouts

Kind: promise. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** With a timeout of 5 s, `transact` took 9 s, also at 9bd4e92. `poll(100 ms)` blocked for 5 s while it looked for
a node.

**Cause.** Each read, and the feed's search for a node, got a whole timeout of its own. So did the parts of `history`, `tables`
and `pin`.

**Fix.** The requests of one call share one countdown. A feed's search and its wait between tries go on from one `poll` to the
next. Each page of a scan still has its own timeout, as the caller sets its pace.

**Test.** `ReadsTest.aTransactionsReadsShareItsTimeout` and `FeedTest.aPollThatFindsNoNodeReturnsInItsOwnTime`, both seen to fail.

**Cost.** A very long `history` must now fit in one timeout.

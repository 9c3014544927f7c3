# `status` said "Survives 1 more failure" of two followers that could not reach each other

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at a67a63e.

**How it showed.** After `replace`, one follower kept its old `node.toml`. There was no note. The leader died, and none was elected.

**Cause.** The figure counted the members that the leader reaches.

**Fix.** Each answer to a hello names the members that do not answer its sender. The figure, in `status` and in the metrics, counts only voters that
all reach each other, and `status` notes whom a node cannot reach.

**Tests.** `ElectionTest.twoFollowersThatCannotReachEachOtherAreNoMarginForTheLeadersDeath` and
`aFollowerThatReachesOnlyTheLeaderCostsOneFailureOfTheMargin`, which fail without the fix.

**Cost.** One more field in the peer protocol. The figure may be lower than the truth when several links are cut.

**Wrong guess.** Counting the members that reach a majority is not enough: the one with the longest log may not be among them.

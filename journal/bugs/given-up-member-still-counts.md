# A member that returned with commits that `recover` had given up was counted, and voted

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools on real nodes at b58e6aa.

**How it showed.** `status` said "Survives 1 more failure". After one, nothing committed, and the two that were left held one election after another.

**Cause.** Its witness had confirmed it. It could never take the leader's log, since a node does not cut off what it knows to be committed, but nothing drew a
conclusion from that. One that had kept running also went on serving the history that was given up.

**Fix.** Once a leader's heartbeat shows that the leader lacks one of its commits, the node is unconfirmed, and its disk counts as lost. It keeps its data.

**Test.** `LossyRecoverTest.aMemberThatReturnsWithCommitsThatWereGivenUpNeitherCountsNorServes`, which fails without the fix.

**Cost.** None.

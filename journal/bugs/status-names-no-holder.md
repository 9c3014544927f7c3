# `status` named no holder of a missing commit

Kind: broken promise. State: fixed.

**Found by** CI, where `SetBackClusterIT` failed now and then. An independent tester (a model) then showed it on real nodes.

**How it showed.** A write commits on two nodes of three. One dies, and the other is set back to an old image. The cluster rightly stops, but `status` said "held by no node that answers", and did not name the dead node.

**Cause.** A silent node counted as a holder only if it had signed the head that proves the commit. A client keeps whichever signature of an ID arrives last. If that came from the node that was then set back, the only known holder was struck out again, because it answered without the commit.

**A wrong guess.** Commit ba987c03 took this for the test's own race, and let the test talk only to the holder. A client also dials the other nodes for a second opinion, and keeps their heads, so the test still failed. The tester found the other node's signature in the file in 11 of 14 tries on a busy machine.

**Fix.** A majority had the commit. So if no holder is known, `MissingCommits` names the voters that do not answer: "held by east-1, if by any node". They are a field of their own, `possible_holders`, because they may have been set back too, and an operator must not wipe a disk on the strength of a guess. `status` names only those that every stopped node names, since two nodes that both lack the commit may be silent to each other.

**Beside it.** A command waited for a signature only if its heads had changed. After one miss, later commands on an idle cluster could keep an unsigned head for good, which proves nothing to a node. A command now waits, for at most half a second, whenever its newest head is unsigned.

**Test.** `ResumedSnapshotTest.theSilentVoterIsNamedThoughTheHeadWasSignedByTheNodeThatWentBack`. `SetBackClusterIT` has its client of all nodes back.

**Cost.** One more field in a node's status. No stored format changes.

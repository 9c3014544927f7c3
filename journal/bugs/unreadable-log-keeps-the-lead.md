# A leader that could write its log but not read it kept a follower from catching up

Kind: crash or hang. State: fixed.

**Found by** a model reading [an earlier fix](passing-read-error-trims-the-log.md) at 55806fe. Another showed it on real nodes.

**How it showed.** Every read of the leader's segments gave `EIO`, and writes worked. A follower that returned was still catching up after 45 s, and the leader's status named no limit.

**Cause.** While no segment answers, nothing is trimmed, so the follower gets neither entries nor a checkpoint. Nothing made the leader give way.

**Fix.** After 10 such looks in a row the node counts as stalled, as with a damaged state, and hands over. Its status says "its log cannot be read". That ends when a segment answers.

**Tests.** `PassingReadErrorIT.aLeaderThatCanReadNoneOfItsLogLetsAnotherFeedAFollower`, seen to fail without the fix, and `PassingErrorTest.theLogSaysThatItsDiskIsOutOfReachForAsLongAsThatLasts`.

**Cost.** One hand-over. If no other voter has caught up, [the leader stays](unreadable-log-feeds-no-follower.md), and sends the follower for a checkpoint.

**Weighed and dropped.** Exiting would stop a lone node that can serve. Trimming would give up log that the archive may lack.

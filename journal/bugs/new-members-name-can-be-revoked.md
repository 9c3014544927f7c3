# The name of a member that only the log listed could be revoked

Kind: promise. State: fixed.

**Found by** an independent tester (a model), by reading. I then showed it on a real node.

**How it showed.** After a `member add` that was interrupted before it gave the cluster the address, `cert revoke --force --name` took that member's name. That is for good, so no machine could ever have filled the place.

**Cause.** The check asked only the node's configuration, which lists a member once its address is known.

**Fix.** It also asks the list of members in the node's log.

**The race.** The two commands could still both succeed, since each was checked on some node before it reached the log. The leader's core thread orders both, so `MemberNames` now checks there too.
The sequencer refuses an administrator's revocation of a name that the latest list of members has. A new member is put off if the window has a revocation of its name, Pending or not, above the version that was checked.
A lock around the two commands was rejected, because a follower can offer its write to a later leader. A leader of 0.3.0 still lets both through.

**Test.** `MembersIT.aMemberThatOnlyTheLogListsIsShownComparedAndRemoved`, seen to fail without the fix. `RevokedNameTest` has both orders of the race.

**Cost.** The sequencer compares each transaction's role, and looks at the keys of an administrator's.

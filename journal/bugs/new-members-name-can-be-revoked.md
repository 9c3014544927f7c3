# The name of a member that only the log listed could be revoked

Kind: promise. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** an independent tester (a model), by reading. I then showed it on a real node.

**How it showed.** After a `member add` that was interrupted before it gave the cluster the address, `cert revoke --force --name` took that member's name. That is for good, so no machine could ever have filled the place.

**Cause.** The check asked only the node's configuration, which lists a member once its address is known.

**Fix.** It also asks the list of members in the node's log.

**Left.** The two commands can still race, if the revocation reaches a node before the new list does. The member is then a non-voter that cannot connect, and `member remove` takes it out.

**Test.** `MembersIT.aMemberThatOnlyTheLogListsIsShownComparedAndRemoved`, seen to fail without the fix.

**Cost.** None.

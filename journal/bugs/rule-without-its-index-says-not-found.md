# During an upgrade, a member's get of a key that exists gave 404

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the fix for Pending drops](pending-drop-decides-committed-reads.md), at 57d9843.

**How it showed.** A read rule used an index that the upgrade added or dropped. While the activation was Pending, a get failed with `NOT_FOUND`, as for an absent key. The case of a dropped index was new with that fix.

**Cause.** Each version's rule is asked on both the committed and the Pending state, and one of those lacks its index. Only a table's layout was checked beforehand.

**Fix.** A rule that needs an index which the state lacks gives `UNAVAILABLE`, like one that needs a table.

**Not taken.** Asking each rule only on its own version's state, which would let those reads pass. It needs two rules in every check, for a moment that lasts one commit.

**Test.** `UpgradesTest.aRuleThatNeedsAnIndexOfAnotherVersionDoesNotPassForAnAbsentKey`, seen to fail without the fix.

**Cost.** Such a read must be repeated, which the Java client does.

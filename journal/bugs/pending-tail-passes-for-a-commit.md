# A roll call took a deposed leader's longer tail for a commit that a logbook named

Kind: loss. State: fixed.

**Found by** a model that tried to break [the logbook](../logbook.md), on real nodes at 9e07ab0.

**How it showed.** A leader stopped with Pending writes through 2.51, and the other two committed 3.33. One of those came back empty, with its logbook, and the other as an old image. The cluster went on from 2.51,
so Committed turned Invalid, and Invalid turned Committed.

**Cause.** The roll call compared sequence numbers alone. It had to, because a heartbeat gives the watermark without its entry's term, and the leader's own was put in its place.

**Fix.** A follower takes the lowest term that the entry can have, and the roll call compares whole IDs.

**Test.** `LostDisksTest.aDeposedLeadersLongerTailDoesNotPassForTheCommitThatALogbookNames`, which failed before the fix.

**Cost.** None.

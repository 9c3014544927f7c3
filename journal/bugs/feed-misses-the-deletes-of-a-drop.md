# A member's feed missed most of the deletes of a dropped table

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients, at e81c006, with no fault.

**How it showed.** A caught-up feed got 500 or 1,000 of a drop's 5,000 deletes. A later feed from the same position got all. A mirror would have kept the rest for good.

**Cause.** A drop closes the table to members, so that none reads it half deleted, and a plain table opens again at the end. The feed took "closed" for "not yours", and moved on.

**Fix.** In a feed, a plain table keeps its rule while it is being dropped. An application's table that was given up stays closed to members for good, so feeds agree on it whenever they are read.

**Test.** `QueryRightsIT.aMembersFeedHasEveryDeleteOfADrop`, seen to fail without the fix. It needs the feed to keep up with the drop to fail, and passes either way with the fix.

**Cost.** One more read for each batch that a member's feed meets of a closed table.

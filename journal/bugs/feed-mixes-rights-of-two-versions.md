# A feed lost a row while the right to it moved from one owner to the other

Kind: wrong answer. State: fixed before a release had it.

**Found by** seed 402 of `bin/simulate --readers`, the only one of 2,000.

**Cause.** A live feed remembers for each owner whether its caller has a grant, until its spans show a write of the grants. It looks up a new owner at the watermark,
which is usually beyond its spans. Say that a row belongs to north and south, and that an agent has south's grant, then gets north's, and then loses south's.
The feed remembered "no" for north from before both changes, and looked south up after them. It left the row out for good, though the agent had a right to it at every version.

**Fix.** Verdicts from several versions are used together only once the spans have passed the newest of them. Until then all owners of a span are looked up at the watermark.
That costs look-ups for a page or two after a feed meets a new owner, and none otherwise.

**Test.** `CommittedTailTest.aRowIsShownWhileTheRightToItMovesFromOneOfItsOwnersToTheOther`, which fails without the fix.

**Rejected.** Asking again about every remembered owner whenever a new one appears. Its cost grows with all the owners ever seen, and not with those of the span.

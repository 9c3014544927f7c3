# A restore stops short in silence, though announcements show later chunks

Kind: loss. State: fixed.

**Found by** a model testing real nodes, who doubted the assumption that such an archive looks like that of a cluster that stopped earlier.

**How it showed.** The last 7 of 26 chunks were deleted with their heads, as a partial copy of a bucket might leave them. `restore` succeeded without 245 Committed transactions, although their announcements were still listed.

**Cause.** An announcement is stored before its chunk, so it was taken to prove nothing. But only the last one is in doubt in that way.

**Fix.** A restore to the end refuses if the last announced chunk does not directly follow the log, and names the ID that it can reach.
A cluster that dies while it writes several chunks at once can now meet that refusal too. Those transactions were Committed as well, so it is true.

**Test.** `MissingEndTest.announcementsShowThatTheEndIsMissingThoughItsHeadsAreGoneToo`, which failed first.

# The restore of one side of a fork calls the other side's commits Invalid

Kind: wrong answer. State: fixed for a caller that keeps heads, and an assumption for any other.

**Found by** a model that tried to break the fixes, in one run on a real node at 375e2156.

**How it shows.** A lone node committed 1.3, was set back to an old image, and committed through 2.7. It was backed up, and a client then showed its head of 1.3.
The backup was restored. The client got `LOST` for its head, took the new heads, asked for 1.3, and was told Invalid. After `recover --give-up`, such an ID is `LOST`.

**Cause.** A restore's gap covers only the IDs after the restored point. The backup is the same as that of a sound cluster in which 1.3 was undone, and there the ID must stay Invalid.

**Fix.** The restored nodes cannot know, so the holder of the evidence decides. `KeptHeads` remembers a head that was given up, saves it in its text and never shows it to that cluster again.
The Java client, and so the command line, answers `LOST` in place of Invalid for every ID that such a head covers. The stop no longer advises a restore, and the manual advises one only to a point before the fork.

**Weighed, and not tried.** A restore could be given the displaced IDs, by the operator or from the folder's heads, and let its gap reach back over their terms as a recovery's does.

**A wrong first plan.** Remembering only the heads that were given up is not enough. A head covers the IDs of its own term, so a client that saw 3.24 and then 5.60 had nothing left for 3.24.
It now also remembers each head that a later term's has replaced, up to 64 in all. Calling every earlier Invalid ID `LOST` would have needed no such memory, but would deny true answers after each ordinary restore.

**Test.** Two in `CarryingHeadsTest`, on the restore of a fork and on a commit of an earlier term, were seen to fail without the fix. They use scripted nodes; the run on a real node was not repeated.
They replace a known issue in `LostIdsTest`, which asked the nodes for what they cannot know.

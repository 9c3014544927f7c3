# The restore of one side of a fork calls the other side's commits Invalid

Kind: wrong answer. State: open.

**Found by** a model that tried to break the fixes, in one run on a real node at 375e2156.

**How it shows.** A lone node committed 1.3, was set back to an old image, and committed through 2.7. It was backed up, and a client then showed its head of 1.3.
The backup was restored. The client got `LOST` for its head, took the new heads, asked for 1.3, and was told Invalid. After `recover --give-up`, such an ID is `LOST`.

**Cause.** A restore's gap covers only the IDs after the restored point. The backup is the same as that of a sound cluster in which 1.3 was undone, and there the ID must stay Invalid.

**Done so far.** The stop no longer advises a restore, and the manual advises one only to a point before the fork.

**Weighed, and not tried.** A restore could be given the displaced IDs, by the operator or from the folder's heads, and let its gap reach back over their terms as a recovery's does.

**Test.** `LostIdsTest.aCommitThatAForkDisplacedIsNotInvalidAfterARestore` is expected to fail. It needs that new evidence added, since `idsUpToTheRestoredPointKeepTheirStatus` asks the opposite of the same terms.

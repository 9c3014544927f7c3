# The restore of one side of a fork calls the other side's commits Invalid

Kind: wrong answer. State: fixed. A fork that nobody has noticed stays under the assumption *Heads*.

**Found by** a model that tried to break the fixes, in one run on a real node at 375e2156.

**How it shows.** A lone node committed 1.3, was set back to an old image, and committed through 2.7. It was backed up, and a client then showed its head of 1.3.
The backup was restored. The client got `LOST` for its head, took the new heads, asked for 1.3, and was told Invalid. After `recover --give-up`, such an ID is `LOST`.

**Cause.** A restore's gap covers only the IDs after the restored point. The backup is the same as that of a sound cluster in which 1.3 was undone, and there the ID must stay Invalid.

**The first fix.** The restored nodes cannot know, so the holder of the evidence decides. `KeptHeads` remembers a head that was given up, saves it in its text and never shows it to that cluster again.
The Java client, and so the command line, answers `LOST` in place of Invalid for every ID that such a head covers. Callers over HTTPS, and older clients, were still told Invalid.

**The second fix.** A fork now leaves word of itself on the two ways that a revocation takes to a restore. Nodes that stop at it write a record into the archive, and `status` writes a note into the
cluster's folder. A restore that finds either lets its gap reach back over all terms, so the nodes themselves say `LOST`, on every interface. The word is one term, by which a restore tells
that a recovery has already ended the fork. `restore --forked` is for a restore that has neither the archive nor the folder.

| Weighed | Why not |
| --- | --- |
| Naming the displaced IDs | The list is never known to be whole. A head of 5.60 stands for 3.24 too, and does not name it |
| No Invalid from before any restore | It needs no evidence, and would be the only complete cure. But guarantee 13 has promised since 0.2.0 that a restore keeps each earlier ID's status, and every ordinary restore would break that |
| Doubting only the terms that a roll call began | A resumed snapshot forks with no roll call, and a plain power cut would lose true answers |
| Letting a given-up head teach the restored cluster | It would say Invalid until the head came, and needs a new kind of entry |

**What is left.** A fork that no node had noticed before the restore leaves no word. Nor does one whose cluster had no archive and whose folder never ran `status`, unless the operator says so. The first fix still covers callers that keep heads.

**A wrong first plan.** Remembering only the heads that were given up is not enough. A head covers the IDs of its own term, so a client that saw 3.24 and then 5.60 had nothing left for 3.24.
It now also remembers each head that a later term's has replaced, up to 64 in all. Calling every earlier Invalid ID `LOST` would have needed no such memory, but would deny true answers after each ordinary restore.

**Test.** Two in `CarryingHeadsTest`, on the restore of a fork and on a commit of an earlier term, were seen to fail without the fix. They use scripted nodes.
For the second, `RestoredHeadsIT` forks a real node and restores it once for each way, `LostIdsTest` has the rule, and the simulator's disasters now restore a side of a fork too.

## Looked at again for 0.4.0

With no word of the fork, the backup has the bytes of a sound cluster's, so `LostIdsTest.soIsACommitOfAForkThatNobodyHadNoticed` is a known issue
whose twin demands the opposite answer. A try at keeping the two sides from sharing IDs [failed](old-disks-on-a-majority.md).

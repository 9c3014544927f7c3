# The restore of one side of a fork calls the other side's commits Invalid

Kind: wrong answer. State: fixed.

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

## Why an unnoticed fork cannot be fixed

| | Run 1 | Run 2 |
| --- | --- | --- |
| 1.11 | Is Committed | Is Pending, and on no disk |
| Then | The machines start on images that end at 1.10 | The power fails, and the machines start |
| After a restore, 1.11 must be | Not Invalid | Invalid, by guarantee 13 |

The disks are the same from the start on, and so is every later backup and archive. A restore is a function of those, so it gives one answer for both. The cluster itself already called 1.11 Invalid in both, and the restore only keeps that status.

**Failed try,** at cbf48854. A restored cluster said `LOST` for the IDs just before a term that had skipped others, as [one after a start](../dated-terms.md) does. Writes that a plain change of leader had undone mostly stayed Invalid.
`LostIdsTest.soIsACommitOfAForkThatNobodyHadNoticed`, the known issue, then passed. Its twin failed, and so did 17 of the 100 seeds of `RestoreTest`, in which a write that ordinary faults had undone "may have been Committed".
That breaks a guarantee after a power cut, to soften an answer after a majority has lost data unnoticed, so it was taken out.

The two sides of a fork no longer share IDs, within [the limits of dated terms](../dated-terms.md#what-is-left).

**The complete fix.** Release 0.5.0 treats every restore as one that knows of a fork (`TermHistory.afterRestore`). So the three ways of telling a restore are gone: `--forked`, the folder's note and the archive's record, which is passed over where it exists.
The cost is that an ID which was Invalid before the restored point now gets `LOST`. Both mean that the write has no effect, and may be sent again. A cluster that an earlier release restored answers as it did.
The test is `RestoredHeadsIT.aRestoreOfOneSideOfAnUnnoticedForkCallsTheOtherSidesCommitLostToACallerWithoutHeads`.

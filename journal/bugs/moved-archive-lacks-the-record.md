# A move left the stored files of the record in the old place

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** Once the retention had stored files of the record in place of their log, `archive move` exited with 0 and copied none of them. The new place could not be restored until the next copy of the state, and never to an earlier ID.

**Cause.** The move had a list of the folders to copy, and `record` was not in it.

**Fix.** It copies the folders that it finds, and lists only the four that it leaves out. After a recovery it drops an object only if its name says that it lies beyond what was kept. Adding `record` to the old list would have failed there, since an unknown name was dropped.

`LeftBehind` finds the harm that is already done. In an archive that came by a move, it looks for the record of each incarnation's oldest copy, and for the objects of each parent. `status` names what is lacking, and `archive move --from` fetches it. `sync` does not fail for it, since a restore to the present needs none of it.

**Test.** `ArchivedRecordTest.aMoveTakesTheStoredFilesAlongAndOneThatDidNotIsNoticed`, and `everyKindOfObjectComesAlongEvenAfterARecovery` and `aParentThatAnEarlierMoveLeftBehindIsNoticedAndFetched` in `ArchiveMoveTest`.

**Cost.** A few listings by each node every ten minutes.

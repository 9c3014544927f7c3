# Full disks moved the lead four times a second, blocked writes without an error, and made others keep their logs

Kind: hang. State: fixed.

**Found by** models testing release 0.1.0.

**Fix.** Version 0.2.0 had mended all three. A leader hands over only to a node that is not stalled. A merge that does not fit is made in
parts or refused by name. The log is kept only for a follower that advances.

**Test.** In that order: `StalledDiskTest.leadershipStaysPutWhenEveryEngineIsFull`;
`UpkeepTest.aTieredColumnThatCannotBeMergedWholeIsMergedInPartsThatFit` and `writesThatWaitForACompactionWithNoRoomAreRefusedAndDoNotBlock`;
`StalledDiskTest.noNodeKeepsItsLogForAFollowerWhoseDiskIsFull`. They were not run on 0.1.0.

# One fast clock made two restores, or two recoveries, issue the same IDs

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `init --from` ran on a workstation whose clock was ten minutes fast. Two restores into copies of that folder gave ten payments the same IDs, and the lost ones were reported Committed. So did two recoveries after one such restore.

**Cause.** Only the date tells such events apart. A restore took the later of its clock and the time of `init`, which was then a constant. A recovery's date lay before that first term, and so had no effect either.

**Fix.** No cluster begins with terms from the future. A restore refuses a folder that was made more than a minute ahead of its own clock, and waits out anything less. `found` does the same with the time of the restore. So each of the two clocks checks the other, in both directions.

**Test.** `RestorationTest.aFolderFromTheFutureIsRefusedAsEveryRestoreIntoItWouldIssueTheSameIds`. No test gives `found` a wrong clock.

**Cost.** The operator must set the wrong clock right first, and repeat that machine's step.

**Ruled out,** by reasoning. Spreading the terms above the future time makes them differ, but in a span of hours, during which no further restore is possible. It also loses their order, by which a lost ID is `LOST` and not Invalid.

**A second fix.** If one machine ran every step, and its clock was set back afterwards, the date lay before the terms in use, and every recovery jumped by exactly 1,000. That clock still runs, so the jump now also grows
by one term a second as it catches up. It is at most a day's seconds, and so delays a later restore by at most 87 s for each node. `RestorationTest.recoveriesDifferThoughTheClockWasSetBackSinceTheRestore` failed without that.

**What is left.** If the clock is set back between two recoveries that know nothing of each other, or passes a whole number of days behind, the later one has the lower term. They then share IDs only if their terms meet by chance.
No rule can order them: the second has the disks and the date of a first recovery that ran at that earlier time. `RestorationTest.andAreInOrderThoughItWasSetBackBetweenThem` is the known issue.
Its two recoveries have the same disks, and dates a second apart. With right clocks, the same two inputs come in the other order, and a recovery cannot see which order it is in. So any rule gets one of the two cases wrong.

**Failed try,** at 4e911181e. `recover` refused a date that lay over a minute before the one that its terms show. The known issue stayed, since its disks show nothing.
And a cluster that had once started with fast clocks could not be recovered with right ones, for as long as they had been fast. `RollCallCopyTest` has such a story, and failed.

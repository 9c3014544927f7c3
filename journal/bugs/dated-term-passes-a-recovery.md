# A given-up side's term passed that of a later recovery

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes at 8f3ecda8. No release had it.

**How it showed.** A cluster was recovered twice. A day later the given-up machines restarted and wrote. The recovered cluster called that ID Invalid, and stopped at its head. A spare folder also refused the backup of a restored cluster that had restarted.

**Cause.** [Dated terms](../dated-terms.md) counted on from the last recovery or restore. A later one passes the terms of its own moment, but the side that it replaces goes on counting.

**Fix.** They count only from 1970, and so never reach a recovery's or a restore's term.

**Test.** `DatedTermsTest.aRecoveredClusterStaysBelowALaterRecoveryHoweverLateItRestarts`.

**Cost.** A cluster that has been recovered or restored can issue an ID again on old images, as under 0.3.0.

**Failed try,** at 1b996f324. Recoveries were spaced 100,000 times wider, and terms counted on by the date within that room. `DatedTermsTest.andOneThatWasOnceRecovered` then passed. But 18 of 20 seeds of `ArchiveChainsTest` failed, most because no later restore could pass such a term.

A restore's term and its folder's number are milliseconds, and must lie above all terms of the old cluster. So within that scale, a restore that comes a minute after another leaves the first 60,000 terms for ever, which is not a day of seconds.

**A second try, which is unfinished,** is at 25259f996. It widens those numbers too, and narrows them again wherever a term is read as a time. Five patterns of the archive's names then take 18 digits instead of 15.

| Test | Result |
| --- | --- |
| `DatedTermsTest.andOneThatWasOnceRecovered` | It passed |
| `ArchiveChainsTest` | All 20 seeds passed, once its restores took wide terms and its dates were of the present. With dates of 1970, six failed, probably because wide terms were taken for narrow ones |
| `RecoveredArchiveTest`, `AbandonedRestoreTest`, `RestorationTest` and `LossyRecoverTest` | They passed |
| `DatedTermsTest.aRecoveredClusterStaysBelowALaterRecoveryHoweverLateItRestarts` | It failed, since it measures the room on the old scale |

So the design has not failed. It was taken out because it changes a stored format just before a release, and these things were still missing.

- A recovery must stay on the old scale while a node runs 0.3.0, which cannot read the new names.
- `term` is a number in JSON, and a JavaScript program would round it.
- After a recovery, no spare folder that 0.3.0 made could restore the cluster. A cluster that 0.3.0 recovered or restored would gain nothing.
- No seed of the simulator and no real node ran it.

The bug stays open, and finishing this try is the fix that is left.

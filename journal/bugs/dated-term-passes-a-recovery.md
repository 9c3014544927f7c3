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
What is left to try is to widen those numbers too. That changes the archive's names, which have 15 digits, voids every spare folder, and takes terms beyond the integers that JavaScript can hold.

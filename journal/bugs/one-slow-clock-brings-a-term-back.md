# One slow wall clock let old images hold a term again

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), by reading. The simulator shows it. No release had dated terms.

**How it showed.** A majority went back to old images, and only one of their wall clocks went back too. They elected a leader of a term that had been used, and issued its IDs again.

**Cause.** The candidate took the earliest date of its majority, so that one fast clock could not use up terms. That gave one slow clock the decision.

**Fix.** It takes the median of all voters in reach, whose answers to hellos now carry their dates. Of two dates it takes the later.

**Test.** `DatedTermsTest.oneSlowClockDoesNotBringATermBack` failed in all three cases without the fix.

**Cost.** If only two voters are in reach and one clock is fast, the term goes into the future, and the date protects no ID until it has caught up. Two clocks cannot show which of them is wrong.
The later one is the better guess, since a return to an image sets a clock back and never forward. `DatedTermsTest.norIfOnlyOneOtherIsInReach` is the known issue. Only waiting for a third clock would cure both, and then one wrong clock and one crash would stop a cluster of three.

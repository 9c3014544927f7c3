# One wrong read made a node drop sound segments of its log

Kind: loss. State: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** A record failed its checksum for a moment. A second later its segment and all earlier ones were gone, though the archive lacked them or a pin needed them.

**Cause.** The trimmer repeated a read that the disk had refused, but took one bad checksum for lasting damage.

**Fix.** It repeats both alike, for ten seconds, or for five minutes if the archive lacks the segment.

**Test.** `PassingErrorTest.readsThatGiveAWrongBitForAWhileTrimNothing`. `DamageTest.damageBelowTheEnginesPositionIsFoundOnReadingAndThenTrimmed` had demanded the trim at the first look, and now gives it those five minutes.

**Cost.** A segment that is really damaged stays for that long, and a lone node archives nothing beyond it meanwhile.

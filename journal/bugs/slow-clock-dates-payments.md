# Two nodes that started beside one slow clock refused clients' request IDs, and dated payments an hour early

Kind: wrong answer. State: fixed, but for a case that is now an [assumption](../../docs/known-issues.md#assumptions).

**Found by** a model testing the clients on three real nodes, one of them down and one with a clock an hour slow.

**How it showed.** A write with its own request ID got `BAD_REQUEST`, "the first attempt is dated in the future". A payment was dated an hour before its predecessor, so a listing since its time lacked it for good.

**Cause.** A bare majority that [starts in disagreement](one-slow-clock-moves-time.md) goes by the slower clock, and only deadlines allowed for the doubt.

**Fix.** A node reads the time of its log's last transaction when it starts. A clock that is behind that is the wrong one, so the other decides, and there is no doubt. Where doubt remains, a first attempt within it is accepted.

**Test.** `DeadlinesTest.aFirstAttemptBetweenClocksThatDisagreeIsNotInTheFuture`, seen to fail without the fix. `MajorityClockTest.aClockThatIsBehindTheLogIsTheWrongOneOfABareMajority` needs the new method, so it was not. The tester's script now holds on real nodes.

**Cost.** A start reads up to 256 entries more.

**What is left.** A clock that is slow by less than the time since the last write passes. Dates then stay in order, but are early until a third clock is heard.
`status` warns of it (`TimeStatusTest`), and [no final statement changes](../ledger-time.md). No rule can pick the right clock: the nodes see the same two clocks and the same log if the other one is fast. They could refuse every
payment instead, but then one wrong clock would stop a connected majority.

**It also shortened the history.** A model that tried to break the fixes started two of three nodes, one with a clock 70 s slow, under a `history_retention` of 60 s. Once the third was heard, both said `TOO_OLD` of a version that was 17 s old, in two runs of two.
After a step forward, a node now lets no history go until the retention has really elapsed.
`MajorityClockTest.aSlowClockThatWinsAStartLeavesDatesInOrderIsReportedAndShortensNoHistory` covers that.

**Long steps are alike.** After a stop of over a week, or a step forward of over a minute, payments get old dates until an administrator advances the time.
The nodes see the same clocks and the same log whether the time has passed or their common source has jumped. Following a false jump cannot be undone, since dates never fall, and it would
make spans of the future final. Refusing payments meanwhile would let a clock stop a connected majority. So no fix was built.
`MajorityClockTest.aPaymentGetsTheRightDateThoughOneOfABareMajoritysClocksIsSlow` and `aPaymentGetsTheRightDateAfterALongStop` assert the right dates, and are expected to fail.

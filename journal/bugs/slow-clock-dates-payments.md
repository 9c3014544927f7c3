# Two nodes that started beside one slow clock refused clients' request IDs, and dated payments an hour early

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients on three real nodes, one of them down and one with a clock an hour slow.

**How it showed.** A write with its own request ID got `BAD_REQUEST`, "the first attempt is dated in the future". A payment was dated an hour before its predecessor, so a listing since its time lacked it for good.

**Cause.** A bare majority that [starts in disagreement](one-slow-clock-moves-time.md) goes by the slower clock, and only deadlines allowed for the doubt.

**Fix.** A node reads the time of its log's last transaction when it starts. A clock that is behind that is the wrong one, so the other decides, and there is no doubt. Where doubt remains, a first attempt within it is accepted.

**Test.** `DeadlinesTest.aFirstAttemptBetweenClocksThatDisagreeIsNotInTheFuture`, seen to fail without the fix. `MajorityClockTest.aClockThatIsBehindTheLogIsTheWrongOneOfABareMajority` needs the new method, so it was not. The tester's script now holds on real nodes.

**Cost.** A start reads up to 256 entries more.

**It also shortened the history.** A model that tried to break the fixes started two of three nodes, one with a clock 70 s slow, under a `history_retention` of 60 s. Once the third was heard, both said `TOO_OLD` of a version that was 17 s old, in two runs of two.
After a step forward, a node now lets no history go until the retention has really elapsed.
`MajorityClockTest.aSlowClockThatWinsAStartLeavesDatesInOrderIsReportedAndShortensNoHistory` covers that.

## A date that may be early is refused

Three cases were left: a clock that is slow by less than the time since the last write, a step forward of over a minute, and a stop of over a week. In each, payments got early dates and fell into an earlier statement.

**A wrong guess** was that nothing could be done. It is true that no rule can pick the right date. The nodes see the same if the other clock is fast, or if their common source has jumped, and a date that is too late cannot be taken back. But they do know that the date is in doubt, and can refuse.

**Fix.** The leader refuses a write that appends a dated row with `UNAVAILABLE`, if its date would be over a minute before the latest time that may be right. The error says what to do. Other writes go on, so that an administrator can advance the time or revoke a certificate, and a resend still gets its first outcome.

**Tests.** `LedgerDatesTest.noRowIsDatedAfterALongStepOrStopUntilTheTimeIsAdvanced` and the test after it, which fail without the fix. The two known issues of `MajorityClockTest` demanded the right date at once, which the tests of a fast clock rule out. They now demand the refusal, and then the right date.

**Cost.** Payments stop until an operator acts in all three cases, and also in their twins, where the dates would have been right: beside one fast clock in a bare majority that has just started, and during a false jump of most clocks. After the restore of a state that is over a week old, `advance-time` is now needed.

**What is left.** A date can be up to a minute early. A write with no dated row still gets the ledger's time in the feed and for `restore --to`.

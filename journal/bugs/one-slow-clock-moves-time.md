# With one of three nodes stopped, one follower's slow clock set the leader's time back

Kind: wrong answer. State: fixed.

## Found by

A model testing the core of 0.2.0 on three real nodes.

## How it showed

One follower's clock was five minutes slow, and the other follower was stopped. A hold was captured 20 s after its
expiry.

## Cause

`MajorityClock` went by the latest time that a majority had reached. Among a bare majority that is the slowest clock,
and it was believed unless the others were over ten minutes ahead.

## Fix

Once clocks have agreed to within 2 s, the time goes on by the monotonic clock, and is only kept between the slowest and
the fastest clock that could be the right one. With every report in, those are both the median, as before. A node that
has just started takes the time that a peer has kept.

## Test

`MajorityClockTest.oneWrongClockChangesNothingOnceAnotherNodeHasStopped`. Seen to fail without the fix.
`aNodeThatStartsBesideOneSlowClockTakesTheTimeThatItsNodeHasKept` needs the new methods, so it was not.

## Cost

One more field in the answer about a clock.

## When a bare majority starts afresh

Then nobody has kept a time, and they went by the slower clock. Another model testing 0.2.0 restarted two nodes of three
together, and captured a hold 9 s after its expiry. Nothing says which clock is right, so `hasPassed` now refuses, as
`UNAVAILABLE`, a deadline that is no further away than the clocks are apart. It refuses every deadline before a
majority's clocks have been heard. `DeadlinesTest.aDeadlineBetweenClocksThatDisagreeIsNotJudged` was seen to fail
without this, and `MajorityClockTest` checks the doubt.

The time of the log's last entry would be a floor, but says nothing of a hold that expired while the nodes were down.

## What is left

[Payments can still be dated by the slower clock](slow-clock-dates-payments.md) in that state.

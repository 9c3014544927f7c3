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

## What is left

If a bare majority all start afresh with clocks that disagree, nothing says which is right, and they go by the slower.

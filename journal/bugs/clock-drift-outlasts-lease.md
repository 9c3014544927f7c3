# A leader whose monotonic clock runs over 1% slow may say Pending of a write that is already Invalid

Kind: wrong answer. State: fixed, but for a case that is now an [assumption](../../docs/known-issues.md#assumptions).

## Found by

The project's own documents state it as an assumption.

## How it showed

By reasoning. It needs a leader that is cut off, and whose clock loses more than the lease's margin within that one
lease. Nothing Committed is lost.

## Cause

A leader shows uncommitted writes, and says Pending, for as long as its own clock says that nobody else can have been
elected.

## Fix

For a steady drift, as when a time service slews the clock: a follower stamps each acknowledgement between the sending of a round and the answer's arrival.
Two of them so bound the ratio of the two clocks from both sides, whatever the delays. Once that is proved to be beyond the margin, the leader counts a fast
follower's promise as shorter, and grants a slow one less. The proof takes from half a second to 8 s, and [outlasts a term](new-term-forgets-the-drift.md).

For a monotonic clock that stands still, a lease also ends by the wall clock, and when a client shows a head of a later term.

## What remains

If both of the leader's clocks go wrong with the cut, and no client shows it a later head, no fix is possible while a node answers from its own copy. Take two runs in which a leader is cut
off. In one, a millisecond has passed. In the other its clock has stood still, while the rest have elected a leader and
called its last write Invalid. It has received the same messages and reads the same time in both, so it must answer
alike. Either it never answers without first hearing from a majority, or it is wrong in the second run. The first makes
every current read and every Pending ID wait for a round trip between regions, which is what a linearizable read already
offers. Nor can the others wait for its consent, or a dead leader could never be replaced.

Since 0.4.0 a lease ends by whichever of the two clocks has counted more since its start. Before, the wall clock counted only where the monotonic one ran at under a quarter of its rate.
A first try took the start to be one full lease before the end. That charged a lease which drift had already shortened twice, and a leader at 0.4 of the true rate never had one.
`theLeaseOfALeaderWhoseClockTurnsSlowWithTheCutEndsInTimeToo` holds the fix, and `andIfItsWallClockTurnsSlowWithIt` is the known issue.

## Test

`ClockDriftTest`. The cases of a steadily slow leader and follower were seen to fail without the fix. `aLeaderWhoseMonotonicClockHasStoppedNeverSaysPendingOfAnInvalidWrite` was expected to fail until the wall clock counted.
`ShownHeadsTest.aHeadOfALaterTermEndsTheLeaseOfALeaderWhoseClockHasStopped` covers the head.

## Cost

None while clocks keep within 2.5% of each other. Beyond that, leases are shorter.

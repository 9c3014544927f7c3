# A leader whose monotonic clock runs over 1% slow may say Pending of a write that is already Invalid

Kind: wrong answer. State: fixed for statuses, and open for current reads.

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

Since 0.4.0 a lease ends by whichever of the two clocks has counted more since its start. Before, the wall clock counted only where the monotonic one ran at under a quarter of its rate.
A first try took the start to be one full lease before the end. That charged a lease which drift had already shortened twice, and a leader at 0.4 of the true rate never had one.
`theLeaseOfALeaderWhoseClockTurnsSlowWithTheCutEndsInTimeToo` holds the fix.

## Statuses need no clock

That still left a leader whose two clocks both turn slow with the cut, as in a virtual machine that is paused. Since 0.4.0 no status rests on a lease:

- A poll is told Pending, or that its ID was never issued, only after a majority has answered a round that was sent after the poll came. Such a leader had also denied commits of the next term.
- A resend whose first attempt is still Pending waits for the final status, which takes no longer than that round.
- A new write is still told Pending at once. Its ID did not exist when the request began, so nobody can have been told more of it.

`OutlivedLeaseTest` has the poll, the denial and the resend. Each fails without the fix.

## What remains, and why no fix is possible

Such a leader still shows the Invalid write to a current read, and runs new writes on top of it, until its lease ends or a client shows it a later head. Those writes turn Invalid too.

**The tries.** Commit d01047df made every ID and every current read wait for a majority's answer, and e245b665 only the reads. The commit after each took it out. They were measured on seven simulated nodes, with 200 writes that were each followed by a read:

| What waits for a round | Time to the ID | Writes that their client saw before a majority had them |
| --- | --- | --- |
| Nothing | 0.2 ms | 200 |
| Current reads | 0.2 ms | 0. The read took 21.9 ms |
| IDs and current reads | 20.7 ms | 0 |

The cost in time would be no reason to drop a fix. But the store is required to hand out an ID right away, before it replicates, and to keep the write visible as pending until a majority holds it. The last row breaks both. The middle row breaks the second, since the round that lets the read go also brings the write to a majority. Nor does it end the bug: the result of a new write, which comes with its ID, can show the same Invalid row.

**The argument.** Take two runs in which a leader applies a write and hears nothing more. In one, a millisecond passes. In the other its clocks stand still, while the rest elect a leader and call the write Invalid. Then a read, or a write that reads the same row, arrives.
The leader has received the same messages and reads the same times in both, so it must answer alike. In the first run it must answer from the pending write without waiting for a majority, and in the second it must not.

The other side cannot help. It could say Invalid only once the old leader has agreed, but then no ID of a dead leader would become final. Any bounded wait is outlasted by a longer pause.

`OutlivedLeaseTest.aCurrentReadDoesNotShowThatWrite` is the known issue, and `aWriteIsVisibleAsPendingBeforeAnyPeerHasAnswered` is the first run.

## Test

`ClockDriftTest`. The cases of a steadily slow leader and follower were seen to fail without the fix. `aLeaderWhoseMonotonicClockHasStoppedNeverShowsAnInvalidWrite` was expected to fail until the wall clock counted.
`ShownHeadsTest.aHeadOfALaterTermEndsTheLeaseOfALeaderWhoseClockHasStopped` covers the head.

## Cost

A poll of an ID that is not final takes a round trip to a majority, so it more often says Committed. On a leader that has just been cut off it gets `UNAVAILABLE` after 2 s, and a resend `UNKNOWN`, where both were told Pending for 400 ms. Leases are shorter if clocks differ by over 2.5%.

# After one stall, the client stayed on a silent node for 12 s

Kind: crash or hang. State: fixed.

## Who found it

An independent tester (a model), on release 0.5.0, first by chance after a flood of writes.

## How it showed

A bank had 300 writes under way when its link stalled for 9 s. Twenty seconds later its follower was paused. A get and a put then took 12 s, where a fresh client took half a second.

## The cause

The client estimates how long a write takes, and caps each sample at the present timeout, so that a stall is soon forgotten. But each capped sample raised that timeout, and with it the cap of the next. Fifty answers to one stall took it to seconds, and only further writes lowered it.

The same estimate said how long a node may be quiet before it is pinged. That was a second mistake: a node answers a ping however long its writes take.

## The fix

A quiet node is pinged after 250 ms at most, and has at most 500 ms for its pong. Only a large request adds to that, by 1 ms for each KB, since its node may still be receiving it.

The samples of one round trip are also capped together, at twice the timeout with which it began, or 250 ms. So a stall counts once, and a cluster that stays slow is still learned within a few round trips.

| Other option | Why not |
| --- | --- |
| A ceiling on the estimate | Under a real overload every node would be overdue for good |
| Forget the estimate with time | The next fault may come before that, and a bank that writes seldom would never have one |

## The tests

`LeavingTest.aSilentNodeIsLeftWithinASecondWhateverCameBefore` and `oneStallDoesNotMakeTheClientPatientWithTheNextNodeThatOnlyAnswersPings`, in simulated time.

## What it cost

An overloaded node that sends no byte for 750 ms now has its writes resent, where the client used to grow patient.

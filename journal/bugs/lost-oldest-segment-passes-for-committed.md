# A node that lost its oldest log segment took all that it had held for Committed

Kind: wrong answer. State: fixed.

## Who found it

The simulator, in 1 of 4,566 seeds, as soon as it ran nodes without their state as a real node does. It was not tried on real nodes.

## How it showed

A bit flipped in the header of a former leader's oldest segment, which ended at 1.6. Only 1.5 was Committed, and no other node had 1.6.
The node then offered a head for 1.6, and had the longest log. The others stopped, and waited for ever for a checkpoint that nobody could make.

## The cause

The state now ended before the log began, so the node started without its state. Such a node takes the beginning of its log as committed.
That is right after trimming, which follows a flush, and a lost segment looks just like a trimmed one.

## The fix

A start without a state needs a later record, or the logbook, to show that the beginning is committed. Otherwise the node sets its data aside and starts empty.
The price falls on a node that has no logbook, and has written nothing since the commit at which its log begins. If it loses its state, it no longer votes while it fetches another.

## The test

`StartTest.aLogThatLostItsOldestSegmentIsUsedWithoutAStateOnlyIfThatSegmentWasCommitted`. The seed passed with the fix.

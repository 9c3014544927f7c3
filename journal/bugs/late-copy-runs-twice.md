# A late copy of a forwarded write ran again, or ran after the write had been refused

Kind: wrong answer. State: fixed.

## Found by

A model testing the core at a67a63e, on three real nodes.

## How it showed

A follower sent a write on two streams. One stalled while the others were reset 20 times. Its copy then ran over a later
Committed put, or took effect after `CONFLICT`.

## Cause

The leader of 0.1.0 forgot what it had seen of a follower when enough of its connections had been replaced.

## Fix

The write path of 0.2.0 had mended it. A proposal is named by its term, its proposer's boot and its number, whatever
carries it. The leader keeps a receipt until the proposer says that it is done with that number, and drops every lower
one for the rest of the term.

## How it was checked

I read every way in which a write is offered again: after a return, after a change of leader, and as a request that the
leader runs. Each either follows an answer that the offer has no effect, or makes any later refusal `UNKNOWN`. The
original case, adapted so that the first copy stalls and its sender sees the stream end, passes on three real nodes, for
a write that commits and for one that is refused.

## Test

`ProposalDeduplicatorTest`, which is new, and `WritePathTest.lostAndRepeatedMessagesRunNoWriteTwiceAndLoseNone`. Neither was seen to
fail, as the faulty code is gone.

## Cost

None.

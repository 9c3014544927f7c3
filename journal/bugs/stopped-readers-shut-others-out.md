# Banks that stopped reading shut all others out, for five minutes

Kind: stall. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

Each of 180 banks opened one stream of events and stopped reading. A bank with no stream then got `OVERLOADED` for every payment and query.
Over HTTPS the node kept unread replies for 306 s, where the manual says 30.

## The cause

An identity that held nothing could always make a whole page, so the sum reached the capacity. From then on one byte put anybody past the share,
and a request's own body was such a byte. Only sessions had a timer for a stall.

## The fix

Pages are cut to the room that is left, and a reply without room is refused. Identities that hold little have room of their own, and bodies have their own budget.
`UntakenReplies` ends a stalled connection of any kind. See [the decision](../admitting-memory.md).

## The test

`MemoryIT.readersWhoHaveStoppedShutNobodyElseOut`, `UntakenRepliesTest`, and `SharesTest.aNewcomerFindsRoomAfterAllOtherBanksHaveTakenWhatTheyCan`.

## What it cost

Others' large replies are refused until the stalled connections end.

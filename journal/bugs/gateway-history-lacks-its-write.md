# A key's history through the gateway lacked the gateway's own write

Kind: wrong answer. State: fixed.

## Who found it

Two independent testers (models). One saw it in the code, and the other showed it on release 0.5.0, with a follower whose links stalled for a second.

## How it showed

A write was answered Committed. The next request for that key's history, through the same gateway, ended just before it. Also, `after=1.0` got rows, where a node says `ROLLED_BACK`.

## The cause

A request for history can name a version but no view, so `TidemarkClient.history` first asks for a version that has the client's writes. `Relay` passed the request on as it came.

A read carries one `after`. The client put its own newest write in the place of an earlier ID of the same term. But an ID from before that term's start was never issued, and no later one stands for it.

## The fix

`Relay` takes the same two steps as the client, for history and for the list of tables. A request for a signed head shows the client's heads first.
`after=0.0`, which in Java means "not even my writes", has no such meaning through the gateway.

The client replaces an `after` only if its heads do not show that the term began later. Never replacing it would be simpler, but a node that is a moment behind the client's write would then be shunned for a second.

## The tests

`ReadsTest.aRelayedHistoryOrListOfTablesIsOfAVersionWithTheClientsOwnWrite`, and `CarryingHeadsTest.anOwnWriteStandsOnlyForEarlierIdsOfItsTermThatWereIssued`.

## What it cost

One more round trip for the first page of a history or of the tables.

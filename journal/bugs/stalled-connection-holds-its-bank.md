# A stalled connection held up its bank's payments on other connections

Kind: stall. State: fixed for HTTPS and unary calls, open for sessions.

## Who found it

An independent tester (a model), on a real node.

## How it showed

One program of a bank left 124 MiB of replies untaken, and sent a write of 5,000 bytes every 3 s. Each payment of the bank's other program then took up to 8 s.

## The cause

An identity has one line in the proposer. A write whose connection is backed up waits at its head until it expires, and all others wait behind it.
Small single writes were refused before they joined the line, but a write or a list with a reservation skipped that test.

## The fix

A single write of any size is refused at once on such a connection, and so is a list, whole.

## The test

`MemoryIT.aStalledConnectionsLargeWriteIsRefusedAndDoesNotJoinItsIdentitysLine`, and `StalledConnectionTest.aListIsRefusedWhereItsCallsWouldHoldUpTheLine`.

## What is open

A session's writes that keep to their credit may not be refused at once, and a write may be in the line before its connection stalls. Both still hold the line.
The cure is for `WriteQueue` to set a connection's writes aside, in their order. There was no time to try it.
`InflightProposalsTest.aWriteOfAnotherConnectionPassesOneThatIsBackedUp` is expected to fail.

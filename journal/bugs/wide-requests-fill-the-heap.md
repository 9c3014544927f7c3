# Transactions and gets with many keys filled the heap

Kind: stall and crash. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

Sixty banks kept six transactions of 50,000 adds in flight. No other bank could pay for 61 s. With 1,365 MiB of heap, the node
was still hung two minutes after the load, and once died. Gets of 10,000 keys stopped payments for 30 s.

## The cause

A request was charged its size on the wire, 0.9 MB, and held 20 MB as objects. It was parsed on an event loop before it could be refused.

## The fix

It reserves by its elements, before the parse. Wide JSON is parsed and written on its identity's readers. See [the decision](../admitting-memory.md).

The same mistake let an illegal gRPC message of 8 MiB become four million empty objects. Its elements are now counted first.

## The test

`MemoryIT.aWideTransactionIsChargedForItsKeys`, on all three transports, with `BodyWeightTest` and `ScreenedTest`.

## What it cost

Fewer wide requests run at once. A session's messages of over 32 KiB are walked once more.

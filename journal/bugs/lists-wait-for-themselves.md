# Lists of calls waited for room that only their own end could free

Kind: stall. State: fixed.

## Who found it

Two independent testers (models), on real nodes of release 0.5.0.

## How it showed

One bank sent twelve long lists at once, or 26 banks one each. The node committed nothing for 8 s, and then refused up to 97% of the calls.
Its status blamed replies that were not taken.

## The cause

A list was admitted up to the edge of its share, and then charged more for its unfinished reply. Writes of an identity past that share were paused.

## The fix

A list reserves its calls and its reply before any call is parsed, and its writes draw on that. An unfinished reply is not an untaken one,
so it pauses nothing. See [the decision](../admitting-memory.md).

## The test

`MemoryIT.aListIsRefusedWholeOrNoneOfItsCallsLacksMemory`.

## What it cost

Lists now share the budget of other writes.

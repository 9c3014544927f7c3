# The field names of refused requests stayed in the heap until the node exited

Kind: crash or hang. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. At 9bd4e92, 21 requests still stopped a small node.

## How it showed

Calls with 80 unknown fields of 49 KB each got their 400, and then the node ran out of memory.

## The cause

All parsers of one Jackson factory share a table of up to 6,000 names, and copy it for each new one.

## The fix

`Json.parser` gives each document a factory of its own, and names are not interned. Arguments, HTTPS bodies and results
with quoted numbers all use it.

## The test

`JsonTest.theNamesInOneDocumentAreNotKeptForTheNext`. It failed without the fix.

## What it cost

Binding a transfer's arguments took 1.5 µs of CPU in place of 0.7, in a loop on a busy machine.

## Failed tries and wrong guesses

A short limit on names would refuse stored rows whose maps have long keys. Turning the table off makes Jackson decode
through a `Reader`, which replaces bad UTF-8 in silence. Neither was built.

# A state does not open without a table of its history

Kind: loss of history, and a stall of an embedded store. State: open.

## Who found it

An independent tester (a model), on a real node and an embedded store, while trying to break [the fix for damaged history](damaged-history-stops-a-lone-node.md).

## How it showed

An old table of the history was removed, or a bit of its footer flipped, while the node was stopped. The node put a whole new state together from its own rows, and a later pin gave `TOO_OLD` though its tables were sound. An embedded store did not open.

## The cause

RocksDB refuses the folder, and `Damage` acts only on an open database.

## Why it is open

No fix has been tried yet. `ManifestFile.removeTable` could take the table off the list, but the oldest version in the state's header must rise durably no later than that. After a crash between the two, the state would offer versions whose undo records are gone, and could answer wrongly. The edit must also hold for the earlier list that `GuardedOpening` may put back.

## The test

`DamagedHistoryTest.aTableOfTheHistoryThatIsMissingAtAStartOnlyShortensThat`, which is expected to fail.

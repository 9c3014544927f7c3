# One error in reading ended the pins of a sound history

Kind: loss of history. State: fixed. No release had it.

## Who found it

An independent tester (a model), on a real node, while trying to break [the fix for damaged history](damaged-history-stops-a-lone-node.md).

## How it showed

The disk failed one read of a table of the history, and was sound again at once. The node deleted that table and all earlier ones, and a pinned version gave `TOO_OLD` from then on.

## The cause

`Damage` gave up history for any damage to such a table. It did not ask whether the error was of the kind that may pass.

## The fix

A wrong checksum still gives the history up at once. After an error in reading, the scrub checks the table every 30 seconds. One sound check ends the matter, and ten failed ones in a row give the history up.

| Other option | Why not |
| --- | --- |
| Count it as damage to the state, as release 0.5.0 did | A sector that stays bad would again stop a lone node's writes |
| Never give history up for such an error | A sector that stays bad would block every copy and backup for as long as that history is kept |
| Read once more at once | An outage of a few seconds would still end the pins |

## The test

`DamagedHistoryTest.anErrorInReadingThatPassesCostsNoHistory`. Two tests beside it cover an error that lasts, and a table that turns out to be wrong.

## What it cost

With a sector that stays bad, the node can give no copy of its state for five minutes. That time was chosen, not measured.

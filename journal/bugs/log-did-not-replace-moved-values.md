# A lone node did not repair a table of moved values that its log had

Kind: stall. State: fixed.

## Who found it

A model, while it fixed [a like bug](log-did-not-replace-large-values.md). It was a known issue of release 0.5.0.

## How it showed

A node with no peer and no archive lost the table that a move of large values had written. It said `CANNOT BE REPAIRED`, though its log had every row of that table.

## The cause

A moved row is as new as its table, but the log has it as an older write. The state noted only when values had last moved, and not how old they were. So no table from before that could be left out.

## The fix

The record of each file that a move writes now says when that was, and how old its oldest value is. A lost table may hold rows of any move since it began, so the repair starts before the oldest value of those, if the log reaches that far.
The two numbers follow the others in the record, where 0.5.0 ignores them. A file that 0.5.0 has listed counts as moved at its last move, with values of any age, which is the former rule.
The first move after the upgrade stores that origin in those records. At first it did not, so every such file passed for the newest move's, and an upgraded node never repaired. An independent tester (a model) found that on a real node. `ValueFilesTest.aFileThatAnEarlierReleaseListedIsNotTakenForALaterMoves` shows it.

| Other option | Why not |
| --- | --- |
| Leave the table out, and rely on the check for fillers | A compaction may have dropped the row's earlier place already. The key would then be missing, and no filler would show that |
| One number for the whole state | A single move of an old value would refuse every later repair |

## The test

`MosaicTest.theLogStandsInForATableOfMovedValuesThatItHolds`, which was expected to fail. It also checks the refusal once the log lacks the values.

## What it cost

A few bytes for each file of values.

## What is not known

A check of 0.5.0 saw three of 14 repairs of large values refused, and did not record why. This bug may have been the reason.

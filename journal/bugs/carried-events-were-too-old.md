# Events in carried log were called too old

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes before release 0.6.0.

## How it showed

Each disk was replaced while the bucket could be read but not written. A bank's cursor then got a final `TOO_OLD` from every node, though all its events came once the bucket took writes.

## The cause

Feeds read the node's log and then the archive. Neither had the log that had come with the copy of the state.

## The fix

`WholeLog` answers `UNAVAILABLE` for a carried position, as it does while the archive is down. Feeds could have read the pieces, but each read would take 4 MiB whatever the page's size, and race with their deletion.

## The test

`WholeLogTest.anEntryThatIsCarriedUntilTheArchiveHasItIsNotTooOld`.

## What it cost

Those events wait until the archive takes writes.

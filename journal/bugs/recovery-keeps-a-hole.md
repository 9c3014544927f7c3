# A recovery kept a hole in the archive for good

Kind: loss of log. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

The power failed while one upload of a round was slow. After a `recover` that lost nothing, `archive sync` and `status` were content, and the nodes trimmed their logs. The log of eight payments was then nowhere.

`status` also gave a node's own start as the archive's reach, after that node had copied a state.

## The cause

The recovery's new part began after the last chunk that agreed with the log, whether or not the chunks before it were there. Nothing looked for holes before the newest copy of the state.

## The fix

The part begins at the first hole, by [`LogReach`](../the-archives-reach.md). `HoleSearch` names a hole in `status` and fails `sync`. It has taken over the search for retired rows, whose finding now ends as soon as they are back, and not ten minutes later.
A node reports only a reach that it has checked.

## The test

`ArchiveChainsTest.thatHoldsWhicheverUploadsOfARoundFail`, which failed with "the archive lacks the log after". `UnbrokenLogTest` has the search and the reach.

## What it cost

`sync` now fails for an old hole that a later copy of the state has bridged, until an administrator gives it up.

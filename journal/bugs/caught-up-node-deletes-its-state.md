# A node that had caught up deleted its sound state

Kind: stall. State: fixed.

## Who found it

A model by reading, and then an independent tester (a model) on real nodes of release 0.5.0.

## How it showed

A node lacked room for a copy of the state. The lead moved to a peer that still had the log, and the node caught up and served. Up to 20 s later it deleted its state to make room, and its reads failed for 12 to 17 s. Nothing was lost.

## The cause

Nodes take turns at giving up a state, so the wish for room was kept in a flag. Only the install of a copy cleared that.

## The fix

`RoomWish` holds only while its cause does: the state is damaged, or it has not advanced and still lies before the log that was offered. It also ends when a copy turns out to fit, as after an operator has freed some disk.
A later need takes a newly checked copy.

## The test

`RoomWishTest` has the rule. The tester's script showed it on real nodes, and `FullDiskIT.aLaggingNodeWithNoRoomForASecondStateGivesUpItsOwn` holds the case in which the state must go.

## What it cost

A node that was still applying its own log when it checked a copy checks one again.

## Failed tries and wrong guesses

"The state has advanced since" is not enough by itself. The check of a copy takes long, and a node that catches up meanwhile on an idle cluster would never advance again.

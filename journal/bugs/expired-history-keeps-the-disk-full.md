# A full disk stayed full after its history had expired

Kind: stall. State: fixed.

## Who found it

An independent tester (a model), on a real node of release 0.5.0.

## How it showed

Large values were rewritten at random until the disk was full. The history expired, and the node never took a write again, even after a restart.

## The cause

Dead values go only once the live ones of their file have moved. The engine kept room for the move of the deadest file, which is easily a tiny one. No file of 64 MiB then fitted.

## The fix

The engine and the log keep room for the largest move of any file. That includes files in which nothing has died yet, since deletes on a nearly full disk would otherwise need a reserve that is no longer there.

## The test

`ValueFilesTest.aTinyFileThatIsDeaderLeavesRoomForTheMoveOfALargeOne`.

## What it cost

Writes stop up to 64 MiB earlier.

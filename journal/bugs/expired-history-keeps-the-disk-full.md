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

So that this room is in proportion, a new file ends at a sixty-fourth of all files of values, from 16 to 64 MiB.

And once writes have stopped, the deadest files wane whatever their dead share, until 256 MiB are on their way back.

## The test

`ValueFilesTest.aTinyFileThatIsDeaderLeavesRoomForTheMoveOfALargeOne`, `aSmallStateKeepsLittleRoomForAMove` and `aDiskThatHasStoppedWritesGetsBackEvenAFewDeadValues`.

## What it cost

Writes stop 16 to 64 MiB earlier. A state with under 4 GiB of large values has up to four times as many files.

## Failed tries and wrong guesses

The larger reserve alone passed its test, and the tester's node still hung. Its disk of 720 MiB had 103 beyond its rows and log, and the reserve was now 96.
So writes stopped when only 15 MiB had died, which is under the 4% at which a nearly full disk began to reclaim. That led to the other two changes.

The reserve also broke `FullDiskIT.aLaggingNodeWithNoRoomForASecondStateGivesUpItsOwn`. A copy had to leave that room free, and the node did not count that deleting its own state ends the need for it. It now does.

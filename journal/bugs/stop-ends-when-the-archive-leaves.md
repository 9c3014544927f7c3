# The stop after a waived recovery ended when the archive was away again

Kind: commits on a forked history. State: fixed.

## Who found it

An independent tester (a model), on real nodes before release 0.6.0.

## How it showed

A `recover` under a waiver dropped ten archived payments, and the cluster stopped when the archive returned. Then the archive was away again. Within seconds the nodes committed payments, and `status` exited with 0.

## The cause

The finding lived only in the result of the latest look, and a failed look replaced that.

## The fix

`DroppedNote` keeps the commit on the node's disk, and `ArchiveWatch` adds it to whatever the latest look shows. It is forgotten once another recovery is Committed, or the archive has recorded this one.

The look now also goes by a break that is in the log but not known to be Committed, as after a power cut. Otherwise a second `recover` could bury the first one's loss.

## The test

`WaivedRecoveryTest.theStopOutlastsAnotherOutageOfTheArchiveAndARestart`.

## What it cost

One more small file, which earlier releases ignore. A recovery that names the commit under a second waiver is blind too, so the cluster stops once more when the archive returns.

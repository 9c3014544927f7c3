# A bind mount at `data/log` stopped a node

Kind: crash. State: fixed.

## Who found it

An independent tester (a model), on a real node of release 0.5.0.

## How it showed

The node started and led. At its first new segment it ended with "Invalid cross-device link".

## The cause

A log on a volume of its own keeps its [second links](../second-links.md) there. The node told that case by the device, which a bind mount of the same file system shares. Yet no link crosses any mount.
The refusal of [an engine on another volume](engine-on-another-volume.md) had the same gap.

## The fix

Both ask the kernel, by renaming a file that does not exist. Linux refuses a rename between mounts before it looks for the file. A trial link would do too, but it needs room on a disk that may be full, and a crash could leave it behind.

## The test

`BindMountTest`, which mounts in a namespace of its own, and is skipped where that is not allowed.

## What it cost

A node with a bind mount at `data/engine` is now refused at its start. It could never have been repaired.

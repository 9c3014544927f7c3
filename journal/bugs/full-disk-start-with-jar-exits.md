# A node that listed an application exited when it was started on a full disk

Kind: crash or hang. State: fixed.

## Found by

A model testing the core of 0.2.0 on real nodes.

## How it showed

It printed "No space left on device" and exited 1. Without a jar it waits for room.

## Cause

`JarLibrary` writes its copies at every start, and its plain `IOException` was not known as a full disk.

## Fix

It writes through `FileDisk`, as the log does, which names a full disk and also syncs the folder.

## Test

`JarOnFullDiskIT`, seen to fail without the fix.

## Cost

None.

# Java 25.0.3's optimising compiler made a hot scan throw

Kind: crash or hang. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

A `NullPointerException` on a local that had just been made, in `Layers.scan`.

## Cause

A fault in `ReduceAllocationMerges`.

## Fix

0.2.0 had mended it. `conf/node.options` turns that off, and `Layers.scan` no longer has the shape, for the embedded
store.

## How it was checked

By reading both. I did not run the standalone case.

## Test

`NodeOptionsTest.anObjectThatWasJustMadeIsNotCompiledIntoNull`.

## Cost

None beyond that of 0.2.0.

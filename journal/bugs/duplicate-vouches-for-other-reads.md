# A client transaction succeeded as the duplicate of an earlier try that had read something else

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

A delayed first try took effect, and `transact` returned as if its second had.

## Cause

The fingerprint left out the reads.

## Fix

0.2.0 had mended it. The reads are part of the fingerprint.

## How it was checked

The original case passes on real nodes.

## Test

`RefusalsTest.theSameWritesAfterOtherReadsAreNoDuplicate`.

## Cost

None beyond that of 0.2.0.

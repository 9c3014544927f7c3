# A client transaction got `CONFLICT` on a key that had never existed

Kind: promise. State: fixed.

## Found by

A model testing storage at a67a63e.

## How it showed

Some clients deleted an absent key of a plain table while others committed transactions that had read it as absent. 30%
of those were refused.

## Cause

A blind delete in a `LARGE` table enters the window without a look at the disk, and validation counted any write since
the snapshot. Reading the code showed two more ways: such a delete inside a scanned range, and a rerun that failed on a
forecast which never came true.

## Fix

A key that was absent and still is counts as unchanged. The sequencer says `CONFLICT` by itself only if the key is
surely not as the client read it; otherwise the transaction runs again, and that run decides.

## Test

`RefusalsTest.aDeleteOfAnAbsentKeyIsNoConflict`, for a key and for a range. Seen to fail without the fix. The case of
the forecast has no test of its own.

## Cost

None.

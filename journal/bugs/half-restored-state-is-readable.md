# After a restore, a half-loaded state could be read as committed

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. Rows are loaded with their own versions, and the restored version is the
oldest that opens.

## The test

`BackupTest.aRestoredEngineHoldsTheRowsWithTheirVersionsAndNoEarlierState`. It was read against the report, and passes.
It was not run on 0.1.0.

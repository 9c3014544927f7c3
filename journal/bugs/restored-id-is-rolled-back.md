# After a restore, a read after a payment that was in the backup said `ROLLED_BACK`

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. A restore [keeps the old IDs](../restore.md), and calls later ones `LOST`.

## The test

`StateTransferIT.aBackupBecomesANewClusterThatKeepsItsIdsAndCallsLaterOnesLost`, beside `LostIdsTest`. It was read
against the report, and passes. It was not run on 0.1.0.

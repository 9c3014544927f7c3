# A backup that outlasted the history failed with `TOO_OLD`

Kind: loss. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. It reads a snapshot of the engine, which [needs no
history](../restore.md#no-long-pin).

## The test

`StateTransferIT.backupAndCompareNeitherLeaveOutCommitsNorHangWhenAFollowerIsCutOff`, with one second of history. It was
read against the report, and passes. It was not run on 0.1.0.

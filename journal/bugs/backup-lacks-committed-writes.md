# A backup from a lagging follower lacked Committed writes, with exit code 0

Kind: loss. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. A backup first learns what is Committed from a majority, and waits for
that. See [what a restore keeps](../restore.md).

## The test

`StateTransferIT.backupAndCompareNeitherLeaveOutCommitsNorHangWhenAFollowerIsCutOff`. It was read against the report,
and passes. It was not run on 0.1.0.

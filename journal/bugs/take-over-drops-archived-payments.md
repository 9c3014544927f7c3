# A take-over dropped archived payments, or revived given-up ones, and exited with 0

Kind: lost data. State: fixed.

## Found by

An independent tester (a model), on real nodes of 903f8db4.

## How it showed

In five ways. A late `archive take-over`, a take-over from a backup, and one past an earlier successor each lost 20 payments that an archive in reach had.
A backup made 20 payments Committed again that `recover` had given up. A mistyped year in `--to` restored an empty ledger, which then got the archive.

## Cause

Only a restore to the end of an archive compared its point with other places.

## Fix

[One gate](../one-gate.md) before the only remaining way to take over.

## Test

`RestoreGateTest`, `RestoreFromCopyIT`, `LogArchiveIT.withEveryMachineLostABucketRestoresAnyIdUnderTheOldCertificates` and `ArchiveChainsTest`.

# Nodes ran different jars, so the rules depended on who led or who was asked

Kind: wrong answer. State: fixed.

## Found by

Models testing release 0.1.0.

## How it showed

During an upgrade the rules switched back and forth with the lead. Jars that differed only under `META-INF/` passed for
equal, so calls through a follower were Committed with its fee.

## Cause

Each node ran the jar that it listed, and the fingerprint of a jar skipped that folder.

## Fix

0.2.0 had mended it. The log names one active version of each application, by the SHA-256 of the whole file.

## How it was checked

In the original case of `META-INF/` the nodes now agree on no version, and run neither jar. I checked the rest by
running the tests.

## Test

`UpgradesTest.aVersionBecomesActiveWhenAllListItOrAnAdminAsks`, `ApplicationUpgradeTest`,
`JarLibraryTest.aVersionIsItsJarsHashAndOutlastsTheListedFile`.

## Cost

None beyond that of 0.2.0.

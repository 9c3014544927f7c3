# The grantee of a revoked bank could still empty its accounts

Kind: security. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. A grant counts only while its owner is not revoked by name. [A restore
could undo that](restore-forgets-a-revoked-name.md).

## The test

`AccessTest.grantsEndWithTheirOwner`. It was read against the report, and passes. It was not run on 0.1.0.

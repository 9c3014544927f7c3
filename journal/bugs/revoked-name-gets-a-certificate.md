# `cert rotate` renewed a name that was revoked for good

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools, as a lead from reading the code.

## How it showed

It succeeded, and `cert list` called the certificate current, though every node would refuse it.

## The cause

Issuing did not look at the folder's revocations.

## The fix

`cert issue` and `cert rotate` refuse a name that was revoked from that folder.

## The test

`MainTest.aNameThatWasRevokedGetsNoNewCertificate`. It failed without the fix.

# A restore from a backup undid a later `cert revoke --name`, so that the bank's grantees could spend again

Kind: security. State: fixed.

## Who found it

A model testing the operator's tools at 9bd4e92.

## How it showed

With no archive: grant, back up, revoke the owner by name, `init --from`, restore. Only the serial numbers were revoked
in the new cluster.

## The cause

The cluster's folder kept copies of revoked certificates, and so no trace of a name, or of a serial number revoked with
`--force`.

## The fix

`cert revoke` notes each key in `certs/revoked/keys`, and `init --from` hands those to the restore.

## The test

`OperateIT` reads the list that a successor gets. It could not fail on the earlier code at that line, since it first
needs `--as`; the finder's reproduction showed the bug.

## What is left

With no archive, a revocation made after the backup and not from this folder is recorded nowhere that survives. The
manual says so.

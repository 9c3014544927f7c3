# `init --from` made a non-voter a voter, so that commits waited for the auditor's replica

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools at 9bd4e92.

## How it showed

With that replica stopped, the restored cluster of one voter refused writes.

## The cause

Every member of the old folder became a founder, and the folder did not record who votes.

## The fix

`member add` and `member promote` keep a mark in the node's folder. `init --from` leaves non-voters out, and says to add
them again. It also takes the members from `cluster.json`, and not from the newest `node.toml`, which could be a removed
node's.

## The test

The end of `OperateIT.aClusterIsCreatedItsCertificatesChangeAndAMachineIsReplaced`. It needs `--as`, so it was not run
on the earlier code.

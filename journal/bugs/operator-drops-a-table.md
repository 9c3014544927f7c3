# An operator could delete every member's rows in a plain table, or switch the cluster's code

Kind: security. State: fixed.

## Who found it

A model testing the clients and the ledger at b58e6aa.

## How it showed

Its `DELETE` of one row was `FORBIDDEN`, and its `sys.drop` of the table was Committed.

## The cause

`sys.drop` and `sys.activate` admitted the role `operator`, which runs the ledger's day and not the cluster.

## The fix

Both, and `sys.dropping`, are for admins.

## The test

`UpgradesTest.anOperatorNeitherDropsATableNorChoosesTheCode`. It failed without the fix. An older test there activated
as an operator, and now does so as an admin.

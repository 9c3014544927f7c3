# Commands given a restored cluster's folder wrote to the old cluster

Kind: wrong answer. State: fixed.

## Who found it

A model testing the operator's tools.

## How it showed

After `init --from` with the same addresses and a restore, the old node still ran. `status` with the new folder called
it healthy, and a `put` was Committed there. Once the new node ran, the key was absent and the ID `LOST`. The reverse
held too: `cert revoke` with the old folder changed the restored cluster.

## The cause

Both share the cluster's ID and its authority, and `cluster.json` did not name the incarnation.

## The fix

`cluster.json` has `incarnation` after `init --from`. Every command that uses the Java client passes it on, and the
client refuses a node of an earlier one. `cert revoke`, `replace` and `member`, which also change the folder, require
the very same one, which a node's status now gives. Other commands still reach the restored cluster from the old folder,
as members' programs do.

## The test

`OperateIT.aClusterIsCreatedItsCertificatesChangeAndAMachineIsReplaced` runs `status`, `put` and `cert revoke` with a
successor's folder against the old nodes.

## The cost

One more field in `cluster.json` and in a node's status, and `ClientBuilder.incarnation`.

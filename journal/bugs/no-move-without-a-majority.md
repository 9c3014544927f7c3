# With most machines gone, their successors could not have other addresses

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** Two of three machines were lost. `replace` needs a majority, and so does `recover`. With the addresses edited by hand, the empty nodes' certificates named the old hosts, so `recover` could not reach them.
The manual left only a restore, which loses what followed the backup.

**Cause.** Only `replace` gave a node a certificate for a new host. `cert rotate` copied the hosts of the old one.

**Fix.** `cert rotate` also names the node's host in `cluster.json`, and the manual has the steps.

**Test.** `MovedNodeTest`, seen to fail without the fix. The tester's case, with that step, goes on from the disk that was left.

**Cost.** None.

**Left as it is.** `recover` exits with 0 if each node says that nothing was done, as in 0.1.0, so that it can be repeated. `status` says whether the cluster serves.

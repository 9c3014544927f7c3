# A restore into a copy of a node's files on another machine succeeded, and the cluster then started empty

Kind: loss. State: fixed.

**Found by** a model that asked whether [an earlier case](restore-on-the-wrong-machine.md) still failed only because it ran on loopback, at e81c006.

**How it showed.** After a plain `init`, a node's folder was copied to a machine that is no node, and a backup restored there. The three nodes founded an empty cluster, which took writes.
Each process had its own list of hosts and its own logbooks. After `init --from` the nodes served nothing, and with the restored node started last they waited for it.

**Cause.** `restore` compared the node's host with its machine only for a file inside a cluster's folder.

**Fix.** It also compares them for every cluster of a plain `init`. A machine behind NAT or a container cannot be told from a wrong one, so `--here` vouches for it.

**Not chosen.** Exempting `/etc/tidemark/node.toml`: an operator who runs the manual's line on the wrong machine puts the files just there.

**Test.** `SetUpIT.aRestoreIntoACopyOfAnotherMachinesFilesIsRefusedUnlessTheClusterCannotServeWithoutIt`, seen to fail without the fix. The test before it made this very restore, and now gives `--here`.

**Cost.** After a plain `init`, a restore behind NAT or in a container needs `--here`, also in a script that was written for 0.1.0.

# An old copy of the folder replaced a healthy node

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two administrators each had a copy of the cluster's folder, and one replaced a lost machine. The other's `status` showed the new node as "no answer". Their `replace` then shut it out, and the cluster survived no further failure.

**Cause.** Both commands looked for the node only at the folder's address. The check for an old folder lets a command about the outdated member pass, since repeating it is how such a folder is mended.

**Fix.** Commands now try the address that the cluster lists as well, and know members that the folder lacks: `Whereabouts` for the direct line to the nodes, and `ClientBuilder.followMembers` for those that use the client. `replace` also refuses while the leader hears from the node, which covers an administrator who cannot reach it.

**Not chosen.** Going only by the cluster's list. In the middle of a `replace` or a failover the folder is the newer one, and a stolen node could send a command anywhere by listing other addresses. So an address at which the member answers is never given up.

**Tests.** `MembersIT.anOldCopyOfTheFolderSeesAReplacedMachineAndDoesNotShutItOut` and `SchedulingTest.aClientThatFollowsTheMembersFindsOneThatHasLeftItsGivenAddress`.

**Cost.** Just after a node has stopped, `replace` waits until the leader misses it. `--node` still means the folder's address.

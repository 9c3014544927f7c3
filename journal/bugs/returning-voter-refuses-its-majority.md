# A returning voter refused the only node with which it had a majority

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** While c-1 was down, a-1 was exchanged for d-1. Then b-1 failed and c-1 returned. Two of three voters ran on sound disks, and nothing committed. Only the logs said that c-1 did not list d-1.

**Cause.** A node refuses a peer that it does not list, and the addresses travelled only over links. So it could learn of a new member only from one that it already knew.

**Fix.** A node that has joined puts its own committed listing into its greetings, with the ID of that edition of the addresses. A node whose edition is older links to it, and so gets the whole edition.

The listing counts only for the machine that its certificate names, and only until an edition is known that is as new. Who votes is still decided by the log alone.

**Rejected.** The whole book does not fit into the 1,024 bytes that earlier releases allow a greeting.

**Tests.** `ReturningVoterIT`, and `AddressBookTest.aMachineIsTakenAtItsWordOnlyAboutItselfAndOnlyUntilAnEditionIsAsNew`.

**Cost.** Such a node's greetings are about 200 bytes longer. Both nodes must run this release.

# A replica that was down during a forced failover stayed out

Kind: hang of one node. State: open. A fix was undone.

**Found by** an independent tester (a model), on real nodes of 0.5.0.

**How it showed.** The replica heard the new leader, dialled the lost machine's address, and refused all reads.

**Cause.** A stand-in has the lost machine's generation, and within a generation `node.toml` wins over the address book, so that an operator can move a node while nothing commits.

**The fix that was undone.** Commit `ca8f619a` has it. A machine's greeting said whether its own file agreed with its listing, and that address then won over a file with another URL.
Another tester showed that this cut off any added member which a node reaches by a private address, at that member's next restart. That takes no disaster, so it was the worse bug. The next try is to mark a stand-in's listing as such, so that only it overrules a file.

| Other option | Why not |
| --- | --- |
| The listing names the address that it replaces | A later failover back to that address could never overrule the book |
| The newer of the file and the listing wins | Copies and containers give files any date |
| A higher generation in the files alone | A later `replace` could give that generation out |
| Believe every greeting's listing | A node of 0.5.0 that was moved by hand sends its former address |

**Test.** `AddressBookTest.aNodeThatMissedAFailoverFindsTheStandIn`, which is expected to fail.

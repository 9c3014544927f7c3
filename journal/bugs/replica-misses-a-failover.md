# A replica that was down during a forced failover stayed out

Kind: hang of one node. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.5.0.

**How it showed.** The replica heard the new leader, dialled the lost machine's address, and refused all reads.

**Cause.** A stand-in has the lost machine's generation, and within a generation `node.toml` wins over the address book, so that an operator can move a node while nothing commits.

**Fix.** A machine's greeting already had its listing. It now also says whether its own file agrees. If so, that address wins over a file with another URL, until the name next greets without saying so.

| Other option | Why not |
| --- | --- |
| The listing names the address that it replaces | A later failover back to that address could never overrule the book |
| The newer of the file and the listing wins | Copies and containers give files any date |
| A higher generation in the files alone | A later `replace` could give that generation out |
| Believe every greeting's listing | A node of 0.5.0 that was moved by hand sends its former address |

**Test.** `AddressBookTest.aStandInIsFoundWhereItSaysItIsUntilItsNameGreetsFromElsewhere`.

**What is left.** A replica that links to a stand-in in the seconds before that is listed learns the address only from the next link.

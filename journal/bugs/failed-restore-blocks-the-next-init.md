# A refused restore advised a new `init`, whose restore was then refused for what the first had left

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 55806fe.

**How it showed.** A restore was refused after loading, [for a member's revoked name](restore-founds-a-revoked-member.md). The next cluster's restore into that data folder said that it "belongs to" another node.
The refusal for retired rows gives the same advice, and left the same files.

**Cause.** A restore marks the folder as its node's before it loads anything, and only that node could try again.

**Fix.** A restore takes over a folder that holds an unfinished restore, whoever it was for. Files that were fetched from an archive are kept only if their hashes match. A node that starts on another's unfinished restore says to empty it.

**Not chosen.** Emptying the folder at the refusal. The mark of the unfinished restore is what keeps that node from founding an empty cluster.

**Test.** `RestorationTest.whatAFailedRestoreLeftGivesWayToThatOfTheNextInit`, seen to fail without the fix.

**Cost.** None.

# A flipped bit on the archive's writer went into the archive, and from there into a restored cluster

Kind: loss. State: fixed.

**Found by** a model reading the code for other ways in which [damage spreads](checkpoint-spreads-damage.md). No release has the bug.

**Cause.** The archive checked that each piece was what the node had sent, and nobody compared the files with the checksums that they were
written with. The retention took such a copy for whole, and deleted the log before it. A restore only opened the copy, and so succeeded with
rows that could not be read, though an earlier copy or the log had them.

**Fix.** The writer checks its checkpoint before it sends any of it, and repairs itself if that fails. A restore checks the copy that it has
fetched, and passes over a bad one.

**Test.** Both tests of `RottenStateTest`. Each fails without its half of the fix.

**Cost.** The writer reads its state twice for each copy, and a restore reads it once more. Neither was timed.

# A given-up member's list of boots stops the recovered cluster

Kind: hang. State: open.

**Found by** an independent tester (a model).

**How it shows.** A node reboots twice while the best remaining disk is away, and then loses its own disk. A recovery leaves out the only member that saw those reboots. When that member returns, the emptied node takes its own disk for an old one, and nothing commits until a second `recover`.

**Cause.** A boot is numbered one above the highest that the answering nodes know. A recovery makes terms jump, but not boots.

**Not tried yet.** Boots could jump at a recovery, or at any start without an intact disk. The latter is simpler, but fails if the unseen boots include such a jump. Ignoring senders of an earlier epoch is not enough, since one may catch up and repeat what it saw.

**Test.** `GivenUpMemberTest`, which is expected to fail.

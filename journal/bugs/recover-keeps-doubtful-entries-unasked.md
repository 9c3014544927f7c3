# `recover` listed the entries in doubt only after it had kept them

Kind: wrong answer. State: fixed as far as it can be.

**Found by** a review (a model) of the assumption "Last disk".

**How it showed.** From the last disk, `recover` could commit a write that had been reported Invalid. It said so in the line that reported its success.

**Cause.** The list was a part of the result, and no part of the check.

**Fix.** The node refuses, lists the entries and names the log's last ID, until `--keep` repeats that ID. Which of them were Invalid cannot be known, as `LossyRecoverTest` shows with two histories that leave the same disk.

| Other option | Why not |
| --- | --- |
| Every node judges the doubt | The first order takes proofs away and soon adds entries, so a later node would refuse half way. A node of 0.5.0 would also not pass the option on |
| Ask only if a majority of disks is known to be lost | The cluster also waits because a rebooted disk may be old, which it cannot know |
| Name a sequence number | One from an earlier incident could be high enough by chance. An ID's term rules that out |

So the first node that goes on judges, and the command tells the others to keep whatever follows.

**Tests.** `LossyRecoverTest.withNoHeadAnInvalidWriteOnTheLastDiskIsCommittedAndListedAsInDoubt`, `RecoveryOrdersTest` and `LostMajorityIT`.

**Cost.** One more run of the command in most recoveries, and a break for scripts.

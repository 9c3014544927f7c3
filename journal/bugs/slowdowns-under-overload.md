# More load committed less, a flood slowed other banks, and a slowdown outlived its cause

Kind: crash or hang. State: fixed as far as these runs show.

**Found by** models that benchmarked 0.1.0 on seven machines.

**How it showed.** `bench kv` held 25,000 a second, but committed 20,200 of 40,000. One flooding bank took the others' excess p99 from 15 to 100 ms. After a follower had been away for
15 s, beside audits, waits stayed at up to 150 s until the load ended.

**Cause.** Shedding and resending fed themselves, and a backlog made the leader run calls again.

**Fix.** 0.2.0 replaced both with [credit](../one-write-path.md) and [one ordered backlog](../client-backlog.md). I changed nothing, and ran smaller cases, once each: three voters, 100,000 accounts
and the driver, on 22 cores that other work shared.

| Case | Result |
| --- | --- |
| `kv`, offered 15,000 and then 36,000 a second, at a load average of 7 to 25 | 15,900 and 18,900 committed |
| `kv`, offered 8,000, 16,000 and 48,000, at a load average of 60 to 90 | 3,100, 14,800 and 9,800. The first shows how little these say |
| `overload`, from 4,000 to 200,000 offered | 54,100 committed. The others' excess p99 was 29 ms before, 116 ms during, and 13 ms from 2 s after |
| `audit --rewrites 12 --skew 0.9` at 15,000, with a follower frozen for 15 s | The rate held in every 5 s, the p99 wait stayed under 200 ms from then on, and no audit failed |

**Test.** `WritePathTest.aBacklogWaitsInOrderRunsOnceAndLeavesNoSlowdownBehind` and `aFloodThatFillsTheLinksDelaysAnotherIdentityLittle`. I did not see them fail, as the faulty code is gone.

**What is left.** The original sizes were not run again, nor was a follower killed or were several floods tried. A flood still makes others wait longer while it lasts.

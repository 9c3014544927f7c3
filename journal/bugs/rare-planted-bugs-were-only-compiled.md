# Ten planted bugs were only compiled, and the old seeds replayed nothing

Kind: test. State: fixed.

**Found by** an independent reviewer (a model), who read the changes to the fault tests.

**How it showed.** Ten patches took more seeds than the check runs, and were marked as rare. So nothing showed that the check would notice a vote that is sent before it is on disk.
`SimulationTest` also ran ten seeds that had once failed, although every new kind of fault had dealt them anew.

**Cause.** A seed's story lasts only until the simulator or the protocol changes. Pinning a seed to each patch would have gone stale in the same way, and was not tried.

**Fix.** A patch may name a test in a line `Scenario:`. `plant-bugs` demands that this test passes without the patch and fails with it. No patch is exempt any more.

**Wrong guess.** I expected six existing scenarios to catch their bugs, and only two did: those of `members-outlive-truncation` and `replaced-machine-answers`. The other four passed with the rule that they describe taken out.
I did not trace which other rule saved each of them. They stay, and the first three have a stricter sibling.

| Patch | What its scenario needed |
| --- | --- |
| `boots-forgotten-at-start` | The leader is dead, and its last messages have gone, before the two others start |
| `keepers-vouch-twice` | The keeper hears of the boot in between, but never that it held more than the image does |
| `promote-without-staging` | The other voter hears nothing at all from the promotion on, where it used to miss only that entry |
| `gap-waits-for-each-timeout` | A limit of 1.2 s in place of 3 s. The gap is mended in 0.7 s, and with the bug in 1.5 s |

The five other rare patches had no scenario. They are in `VotingTest` and `MembershipTest`.

Two more had become rare without being marked: none of 3,000 seeds caught `lease-of-old-voters` or `overlapping-changes`. `OneChangeAtATimeTest` now does.
It also catches `change-before-own-commit`, whose patch no longer has to take out a second rule.

**The old seeds** are gone, and these keep their stories.

| Seed | Story | Kept by |
| --- | --- | --- |
| 3728 | [A roll call asks for skipped entries](../lost-disks.md) | A new scenario, with the patch `base-ignores-skipped-damage`. That bug now costs 3 s and no longer hangs, since reads that keep failing also lead to a checkpoint |
| 6608 | [A successor inherits a backlog](../simulator-findings.md) | `ElectionTest.aLeaderWhoseEntriesOnlyTrickleOutStopsAddingToThem` and `aSuccessorIsNotDeposedWhileItWorksOffTheBacklogThatItInherited` |
| 10734 | [A boot that was never confirmed makes a disk count as lost](moved-member-votes-with-its-old-disk.md) | A new scenario, with `superseded-disk-counts-as-lost` |
| 166255 | A fault of the simulator's own checkpoints | Nothing, as it was not the product's |
| 2213253 | [One read for each timeout](../simulator-findings.md) | Its scenario, with `gap-waits-for-each-timeout` |
| 20392236, 20584369 | [Second copies choke a slow link](../long-links.md) | `ReplicationTest.aLinkThatTakesSecondsForEachEntryIsNotChokedBySecondCopies` |
| 31016080 | [A repeat is read too early](../long-links.md) | A new scenario, with `repeat-is-read-too-early` |
| 50659811 | [A lost tail trickles](lost-tail-trickles-from-disk.md) | `ReplicationTest.aLongLostTailIsSentAgainThoughNoMoreWritesCome` |
| Disaster 1741 | [A copy across a fork gets no answer](recovery-frees-both-sides-of-a-fork.md) | A new scenario, with `copy-trusts-ids` |

**Cost.** About 4 s of the check for each patch with a scenario, several at a time.

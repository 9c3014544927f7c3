# Cases that no design could get right

**Decided:** nineteen listed bugs became [assumptions](../docs/assumptions.md), each with its two runs and a test of what the manual says. Three more became stated limits of `--no-archive`.
**Still holds:** yes. Nothing else may join them without such a pair of runs, checked by somebody who did not write it.
**Superseded by:** nothing.

## The problem

The README of 0.4.0 listed 38 open bugs. Each had a test that was expected to fail, and half of those tests could never pass.
That hid the bugs that could be fixed, and every round of fixes spent time on the others again. Several of those tries bred new bugs.

An independent reviewer (a model) judged each entry by one question: is there a second run, in which the party that must decide sees exactly the same, and in which the opposite act is required?
For nineteen there was. A node that restarts must vote, or a restart and one death would stop the cluster. A node that was resumed from a snapshot, witness and all, has the same bytes and hears the same messages.

## Designs that would narrow them

| Design | Gains | Why not |
| --- | --- | --- |
| A lease in the archive | Bounds the time for which a replaced cluster goes on | Any longer outage of the bucket would stop settlement |
| Commits wait for an outside witness | Ends the losses from old images and lagging mirrors | Its round trip is in every commit, and nothing commits while it is down |
| Terms from a counter in the archive | No ID is issued twice where the archive answers | There the cluster already stops, outside the archive's `delay` |
| A fresh majority for each current read | Half of the case of the stalled clocks | 22 ms for each read, and no write would ever be seen as Pending |
| Elections need five of seven | One resumed snapshot does no harm | The loss of the largest region would stop the cluster |
| Wider terms | No ID is issued twice on old images of a recovered or restored cluster | It breaks JavaScript's numbers, and leaves the loss itself |
| Old hashes travel with a copy of the state | A fork within one term is seen after every node was rebuilt | It narrows one corner of a case that stays |
| A process for each application | A runaway procedure can be killed | Every call and read would cross a process |
| No `--no-archive` on several machines | Ends the three limits | A first trial would need a bucket or a share. The option is nobody's default |

## The tests

Each expected failure was turned round, so that it asserts the documented outcome exactly: one leader, the same ID, `TOO_OLD`.
If one of them starts to fail, the product has changed in that case, and the page must change with it.

One needed a new limit. On starved machines, a restart of the leader was expected to fail a limit of 3 s on the gap in commits. The manual says "several seconds", and the test now allows 8 s, of the 10 s for which it watches. A reviewer (a model) objected that a doubling would pass, so the median of its 30 seeds must stay under 3.5 s.

## A claim that was false

The manual said that a majority on old images loses commits only if there is no archive. The reviewer imaged three nodes with an archive and the default `delay` of 10 s, committed 20 writes in 2 s, and started them on the images.
They served without the writes, and called the last one Invalid. With 15 s between the writes and the kill, they waited for an operator. The archive can only show what it has received, so the page now says that, and advises signed heads.

## The pairs of runs

In each case the party that must decide sees exactly the same in two runs, and so acts alike in both. What it does is right in the first run and harmful in the second, which the test shows.
Every harmful run lies outside a minority of crashes, restarts and partitions, unless a stalled machine counts as one. The headings are those of the assumptions.

### Minority

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| An ID is issued again | This is the first start from these disks | It is the second, and nobody shows a head. The wall clocks went back too, or the images are from before 0.4.0, or a recovery, a restore or fast clocks have put the term ahead of the date | `DatedTermsTest.anImageWhoseWallClockWentBackTooIssuesAnIdAgain`, `DatedTermsTest.oldImagesOfARecoveredClusterHoldATermAgain`, `DatedTermsTest.aFastClockSetsTheTermIfOnlyOneOtherVoterIsInReach` |
| A second recovery comes to issue the IDs of a first, or calls them Invalid | This is the first recovery | An earlier one left no trace, and the administrator's clock was set back | `RestorationTest.recoveriesThatKnowNothingOfEachOtherAreOrderedOnlyByTheClock` |
| The audit trail lacks an act | Nothing was done | It was done without a majority, and its only disk is lost. Keep your own record in an outage | `AuditTrailTest.anActWithoutAMajorityIsLostWithItsOnlyDisk` |

### Clocks

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A cut-off leader shows an Invalid write, in a current read or a Pending result | A millisecond has passed, and the write must be visible as Pending | Both of its clocks stood still while the others elected a leader | `OutlivedLeaseTest.aCurrentReadStillShowsTheInvalidWrite` |

### Witness

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A node helps to elect a leader that lacks a Committed write | Its process restarts as the leader dies, so it must vote | It committed with that leader, and then returned to a snapshot, witness and all | `ResumedSnapshotTest.withNoHeadInReachThePairElectsALeader` |

### Heads

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A majority serves without its last commits, and calls them Invalid | The power failed, so it must start | It committed more, and went back before any head had left | `ReissuedIdsTest.aClusterOnOldImagesGoesOnIfNobodyShowsAHead`, `ReissuedIdsTest.aForkWithinATermIsTooOldToSeeOnceEveryNodeHasBeenRebuilt` |
| An unsigned head stops nothing, and only its caller is refused | A bank made it up | It is true. Show [signed heads](../docs/api.md#heads) | `ResumedSnapshotTest.aTrueHeadThatIsUnsignedStopsNothing` |

### Reboots

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A node that restarts without a majority refuses a committed read that names no version | Its member has served a later version from a spare machine | It only restarted. As an operator on its machine, read `at` the watermark in its status | `RejoinTest.aSurvivorThatIsRestartedWithoutAMajorityRefusesAReadThatNamesNoVersion` |

### Processors

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| When the leader dies, commits stop for several seconds instead of half a second | The silent peer is only waiting for a processor | It is dead | `OutageTest.starvedNodesCommitAgainWithinSecondsOfTheLeadersRestart` |

### Last disk

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| `recover` commits a write that was reported Invalid | The last entry reached the lost disks, and was Committed | It did not, and was Invalid. The disk that is left has the same bytes | `LossyRecoverTest.withNoHeadAnInvalidWriteOnTheLastDiskIsCommittedAndListedAsInDoubt` |

### Archive's end

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A restore ends early, and later IDs are `LOST` | The cluster died at noon | The mirror that you restore from stopped at noon | `AbandonedRestoreTest.withNoWordFromOutsideARestoreFromAnOldCopyEndsWhereTheCopyEnds` |

### Old nodes

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A replaced cluster goes on confirming writes | Its bucket is down, so it must serve | It is cut off from the bucket and from its successor | `ArchiveAccessTest.aReplacedParentThatIsCutOffFromEverythingGoesOn` |

### Honest nodes

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A revoked node's key can sign an object of the archive | The node wrote it before the theft | The thief wrote the same bytes afterwards. Change the archive's credentials, and [rotate the keys](../docs/keys.md#rotate) | `ArchiveKeyTest.whatARevokedKeySignsPassesSinceNothingShowsWhenItWasSigned` |
| A caller that knows of no other node believes a revoked one | That node is a sound lone voter | It is stolen, and says the same. Give Java clients three addresses, and verify [receipts](../docs/receipts.md) | `SchedulingTest.aClientThatKnowsOfNoOtherNodeBelievesARevokedOne` |
| A new client with three addresses doubts a cluster's only voter, while no other node answers | That node is stolen | It is sound. Give the client only its address, `oneVoter()` or the cluster's folder | `SchedulingTest.aNewClientWithThreeAddressesDoubtsALoneVoter` |
| A signed head from copies of the machines stops the real cluster | These nodes signed it, and went back | A copy signed it | `ShownHeadsTest.aHeadFromCopiesOfTheMachinesStopsTheOriginals` |

### Sound applications

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| An index is wrong until its daily check | An extractor's input from outside its row is unchanged | That input has changed unseen | `UpgradesTest.anImpureExtractorsIndexIsStaleUntilItsNextCheck` |
| A procedure keeps a thread, or fills one node's heap, inside one call of the JDK, in a class's initialiser or on another thread | The call will return | It will not, and Java cannot stop it | `ApplicationLoaderTest.aStoppedRunFinishesItsCallIntoTheJdk`, `ApplicationLoaderTest.aStoppedRunsInitialisersAndOtherThreadsGoOn` |

### Release 0.1.0

| What happens | One run | The other run | Test |
| --- | --- | --- | --- |
| A request runs again, unless it is the unchanged resend of a settled payment or netting | It is new | It ran, and was forgotten | `ResendsTest.whatTheFirstReleaseForgotPassesForNewOnceTheUpgradeIsDeclaredFinished` |

### Without an archive

| What happens | When | Test |
| --- | --- | --- |
| The first voters of a cluster that has grown go on by themselves | All of them start on old images, they reach no later voter, and nobody shows a head | `OutvotedFoundersTest.withoutAnArchiveTheyGoOnAloneIfNothingNamesANewcomer` |
| Rows that can be deleted, such as balances, are not put together from damaged states | Every node has lost a file of them that is older than its log | `MosaicTest.statesThatEachLackAnOldTableOfBalancesAreNotPutTogether` |
| A revocation is lost in a `recover` or a restore | No disk that is left has it, and neither has the cluster's folder | `LostRevocationIT.withoutAnArchiveARevocationThatNoDiskAndNoAdministratorRemembersIsLost` |

# In a cluster that grew from three voters to five, old images of two machines formed a cluster of their own

Kind: loss. State: open where no head is in reach and no founder that still votes has kept its disk.

**Since 0.3.0.** A head that a newcomer signed becomes one of the founders' [floors](../floors.md), and their roll call awaits that newcomer. That some head is in reach is an [assumption](../../docs/assumptions.md). See `OutvotedFoundersTest.theyWaitForTheNewcomersWhoseHeadsClientsShow`. The next paragraphs describe 0.2.0.

**Found by** a model testing the core on real nodes at eca52f2.

**How it showed.** One founder was down while two voters were added. The other two came back as images from before, logbooks included. The three confirmed each other and committed.
A Committed write was Invalid there, or its ID was about to be issued again, though only two disks of five had lost anything.

**Cause.** A roll call asks the voters of the best log, and relies on one of them to hold the next change of members. Here all that held it had lost it. Two signs were ignored: the
newcomers were in `node.toml`, or they kept calling and were turned away because they were not.

**Fix.** A roll call also awaits each node that is configured or has been turned away, if the best log has never listed its name. Reports now name the former members, so that a removed node
in an old `node.toml` holds up nobody, not even a caller with an empty disk. `recover` can give a newcomer up.

**Tests.** `OutvotedFoundersTest`, seen to fail without the fix, and its case of a removed node without the former names. `AdmissionTest.aNodeThatOnlyTheConfigurationLacksIsRememberedForTheRollCall`.
On real nodes, both forms of the tester's case now wait, in one run each.

**Cost.** Peer protocol 6. A name in `node.toml` that was never a member's, or whose addition `recover` lost, makes a cluster wait after all its machines have rebooted.

**What stays open, and why.** With `node.toml` as old as the images, and no newcomer calling before the roll call ends, the three are in the very state of a cluster that never grew, after a power cut.
That must serve. `andIfNothingNamesANewcomer` is the known issue.
Newcomers that the images list as [non-voters](old-images-list-newcomers-as-non-voters.md) or as [former members](old-images-list-newcomers-as-former-members.md) have pages of their own.

**Ruled out.** Awaiting every configured name. A removed node that is left in `node.toml` would then stop the cluster at its next power cut.

## Fixed in 0.4.0, if one founder keeps its disk

The three cannot tell their state from a power cut, so the cluster must not get into it. Two old images of four voters are no minority. Only the fifth voter makes them one.

**Fix.** A promotion that makes the number of voters odd is refused until every voter's disk has heard of all the new ones. A founder that has kept its disk then names them in any roll call.
A cluster can still replace a dead voter, or add one and remove the dead one. The wrong guess was that such a rule must apply to every promotion, and so forbid that.

**Tests.** `OutvotedFoundersTest.twoOldImagesNeverBecomeAMinorityWhileTheThirdFounderKnowsOfNoNewcomer`. That class's other stories now set all three founders back, which gives them the same disks as before.

**Cost.** To grow from four voters to five beside a voter that has been down since before the newcomers were added, start it or remove it. `failover` removes the voters that are down before it promotes any.

## What stays open, and why no fix is possible

Let every voter of some earlier list start on an image of that time, with the `node.toml` of that time, and hear from no later member, client or archive. A removed founder's own disk serves as such an image.
After a growth from one to three, or from three to seven, those are a minority.

In a second run the cluster never grew, and lost power when the images were made. Every byte and every message of the founders is the same in both runs, and the outage can last as long, so the clocks are too.
They must serve in the second, so they do in the first. Nothing that the cluster writes while it grows can help, as the images are older.

**Failed try,** at ba5abbb8. After a reboot, no node stood until a client had shown it a signed head or it had read the archive. `OutvotedFoundersTest.andIfNothingNamesANewcomer`, the known issue, then passed.
But a cluster with no archive stayed down after a power cut, so `RejoinTest.powerLostEverywhereUnderLoadLosesNoCommit` failed. An old head would also have opened the way.

# In a cluster that grew from three voters to five, old images of two machines formed a cluster of their own

Kind: loss. State: open where no head is in reach.

**Since 0.3.0.** A head that a newcomer signed becomes one of the founders' [floors](../floors.md), and their roll call awaits that newcomer. That some head is in reach is an [assumption](../../docs/known-issues.md#assumptions). See `OutvotedFoundersTest.theyWaitForTheNewcomersWhoseHeadsClientsShow`. The rest of this page describes 0.2.0.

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

## Looked at again for 0.4.0

Having every old voter record a growth before it takes effect would save the founder that was down. But then no cluster could add a voter while one is
dead, which is when it must, and images of all founders would still pass. It was not built. `OutvotedFoundersTest.andIfNothingNamesANewcomer` is the
known issue again.

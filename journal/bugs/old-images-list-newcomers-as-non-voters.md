# Old images from between `member add` and `member promote` formed a cluster of their own

Kind: loss. State: fixed.

**Found by** a model that tried to break [the wait for newcomers](outvoted-founders-go-on-alone.md), on real nodes at 8de3a2a.

**How it showed.** Three voters had two non-voters. One voter went off, and images were taken of the other two machines. The non-voters were promoted, and a write was Committed. After a power cut the two came back as their images.
With the third they confirmed each other, and the write's ID was Invalid. When the newcomers returned, they were told to empty their folders, which held the only copies.

**Cause.** A roll call awaited only names that the best log had never listed. It did not await a non-voter, which may have been promoted since.

**Fix.** A roll call awaits the non-voters too, and may leave out one that has been silent for 1 s. For no answer to show a later change, about half of the voters must have lost data. With one more voter those are still no minority, and with two they can be.
A non-voter that answers with nothing newer cannot be a voter, because a staged node now votes only once its own disk holds the list that stages it.

**Tests.** In `OutvotedFoundersTest`, `oldFoundersWaitIfTheirImagesListTheNewcomersAsNonVoters`, `afterAPowerCutAnOperatorCanGiveUpTwoNonVotersThatAreDown` and `aNodeVotesOnlyOnceItsOwnDiskShowsThatItIsStaged` were seen to fail without the fix.
`afterAPowerCutNobodyWaitsForOneNonVoterThatIsDown` and `aSingleNonVoterIsHeardIfItRuns` guard the rest.

**Cost.** After a majority's reboot, one non-voter that is down costs 1 s. With two down, the cluster waits for one of them or for `recover`.

**Ruled out.** Awaiting every non-voter. An auditor's replica that is down would then stop the cluster at each power cut, only to guard against the loss of half of all machines. Counting only the voters that have rebooted adds nothing: where those are a minority, the others elect a leader.

# If a majority reboots onto old copies of its disks, the cluster serves on without its last commits

Kind: loss. State: open where no head is in reach.

**Since 0.3.0.** A client is outside too. Its head becomes one of the nodes' [floors](../floors.md), and stops the cluster. That some head is in reach is an [assumption](../../docs/assumptions.md). See `LostDisksTest.aClientsHeadStopsAClusterThatRebootsOntoOldImagesOfAllItsMachines` and `ReissuedIdsTest`. The rest of this page describes 0.2.0.

**Found by** the outside check of 0.1.0, with all three nodes set back by five seconds.

**What is detected.** Any one sound disk that holds the commits saves them, since a roll call asks all voters and copies the best log. Otherwise the cluster waits, if any of these shows the loss.

| Evidence | Catches | Unless |
| --- | --- | --- |
| The witness | Any old disk | The machine was rebooted |
| The [logbook](../logbook.md) | Any old data folder or volume | It was set back too, or the image is from the last 100 ms before a power cut |
| The birth mark, an empty file that is named after its own time of creation | A copy of the files, also on another machine | 0.1.0 wrote it, or it is written in place by a tool that keeps links |
| A node that has heard of a commit that no answer holds | Images of whole machines | That node has restarted since |
| An archive that is ahead | Everything | There is none |

The fourth was claimed before, and did not work. Peers remembered what each *boot* had held, and forgot it on hearing of the next. Each answer to a roll call now says how much its node knows to be committed.

**Why the rest cannot be.** Let a and b commit while c is down, and then reboot onto images of all their volumes from before that. Every byte that any
node can read is what it would be had all three lost power when the images were made, and that cluster must start by itself. Time does not help, as an
outage can last as long. So any rule that waits in the first case waits after every power cut. Only something outside can tell: an archive, or a logbook on storage that is not restored with the machine.

**Tests.** `LostDisksTest.theClusterWaitsWhenAMajorityRebootsOntoOldImagesOfItsDataVolumes` and `aMajorityOnOldImagesOfWholeMachinesWaitsIfAnotherNodeHasHeardOfALaterCommit`, `BirthMarkTest`, and
`LostMajorityIT.aNodeThatRebootsOntoACopyOfItsFolderDoesNotServeOnAsIfItLackedNothing`. Each was seen to fail without its fix.
`LostDisksTest.andWhenNoWitnessIsLeftToShowIt` is the open case, marked as a known issue.

**Cost.** A cluster whose folders were all copied to new machines, or a lone node, waits for `recover` although nothing is lost. One more sync at each start. One more field in a report, which earlier nodes ignore.

**Wrong guesses.** This was twice closed as impossible, by the argument above, which holds neither for copies of files nor for images of the data volume alone. The inode's number or change time
would tell a copy too, but some file systems renumber at a mount, and a recursive `chown` moves the latter.

## Looked at again for 0.4.0

`ReissuedIdsTest.aClusterOnOldImagesWaitsThoughNobodyShowsAHead` is the known issue. Waiting for word from outside was [tried](outvoted-founders-go-on-alone.md) at ba5abbb8, and kept a cluster down after a plain power cut, as the argument above says that it must.
Such a cluster does [no longer issue the lost IDs again](../dated-terms.md).

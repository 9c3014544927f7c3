# A planned reboot while a region is down

**Decided:** a voter that is stopped on purpose, while the others have no majority without it, ends its boot for good and names the voters that are running. All of those together can confirm its next start.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

With three of seven nodes down, a reboot of a fourth stopped the cluster until one of the three returned or an operator ran `recover`.
A reboot wipes the witness, and [nothing else can show that the disk is not an old one](bugs/reboot-while-members-are-gone.md). After a crash that cannot be helped.
But a region can be down for days, and machines must be patched meanwhile.

## Options

Only the last was built. The others were ruled out by the story beside each.

| Option | What goes wrong |
| --- | --- |
| The node tells its peers where its disk ends, and any majority confirms that disk | Three peers confirm it and commit with it. It returns on an image of the same stop, and the other three confirm it again. One old disk loses commits |
| Named peers confirm it, and the witness also stays good | The process resumes by its witness and commits with the others. The image then returns to the named peers, who have heard nothing. Or they confirm a clone, and the first machine resumes beside the others |
| Every clean stop gives up the witness | A cluster that was stopped node by node could no longer be started from any majority, which 0.2.0 allows |
| Only a stop during the machine's shutdown does | The usual order is to stop the service, patch, and then reboot |
| **Only a stop during an outage does** | A narrow case waits that did not before; see the cost |

## The rule

1. At the stop, the *keepers* are the voters that answer, are confirmed, and are not stopping. If they make a bare majority with this node, and some voter has vanished without notice or has been gone for a minute, the node goes on to step 2.
2. It marks its witness as ended, and then writes the boot, the end of its log and the keepers into its vote file. It sends nothing.
3. Its next start is a new boot, which calls the roll. Each answer says which of the caller's boots came before this one. If every keeper names the boot that ended, has the new one on its disk, and lists the same members, the other voters need not answer. Nor need the archive, which may be in the lost region.

The first boot to be confirmed after the stop is always known to a keeper. A leader or a whole roll call needs a majority of the others, which includes a keeper, and this rule needs them all. So an image of the stop is good once.

I had expected to need a farewell message, and a place for it on the peers' disks. But the stopped node's own disk can say how the boot ended, and peers already keep each member's latest boot.

## What it costs

- A node that was stopped in an outage cannot resume by its witness. If a keeper is lost while it is stopped, it needs a leader or all voters, as after any reboot. Among three nodes that means: one dies, the second is stopped, the third dies, and the first returns. The first two then wait, where they used to go on.
- The start must get through. If the keepers hear of it and it is started again before it is confirmed, it waits as after a crash. So does a node whose disk refused the record.
- Two voters that are stopped within the same two seconds both see a member to spare, and prepare nothing.

## Evidence

`PlannedRebootTest` reboots each of four survivors in turn, and tells the stories of the first three options. `LostMajorityIT` does it on real nodes.
The simulator's plot `PLANNED_REBOOT` stops a member during a partition, lets it commit with either side, and brings the image back to the other.
In 3,000 seeds none failed, but only 85 stops met the conditions of step 1, since other faults interfere.

The stories first passed with the bugs planted. Messages that were still on their way reached the restarted nodes, and told them of the commit. They now wait a second, and fail if a keeper vouches twice or the witness stays good.

# A machine remembers what its data folder held

**Decided:** each node notes its last commit in a file outside its data folder, ten times a second. The note can only make a disk count as lost.
**Still holds:** yes.
**Superseded by:** [the start decision](start-decision.md#the-logbook-holds-a-head), in two points: the note is now a head, and has left the cache folder.

## The problem

The [witness](rejoin-rule.md) ends at a reboot. After one, only the data folder was left to judge the data folder by. Five open losses came from that:
[old images](bugs/old-disks-on-a-majority.md), [copies written in place](bugs/some-copies-pass-for-the-original.md), [copied permits](bugs/copied-founding-permits.md),
[the first node's old disk](bugs/first-node-confirms-itself.md) and [a removed machine's log](bugs/removed-machine-vouches-for-an-empty-disk.md). Their arguments that nothing could tell all
assumed that a node writes nowhere else. But what gets restored or emptied is usually the data, and not the system's volume.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Result |
| --- | --- |
| Renew the birth mark every second | Catches copies of files, but no image and no permit. A slow copy of a running folder would miss the mark altogether |
| Call a file a copy if it was created after its last write | Catches `rsync -a` and copies of 0.1.0. It also stops every 0.1.0 folder that is moved to a new machine and upgraded there, and no image |
| The time of a file's last change of any kind | A recursive `chown`, which containers do at each mount, would stop the cluster at each reboot |
| A note beside the configuration | The service may not write there, and installing the files again is one of the faults |
| A note in the service's cache folder, or the user's state folder | Kept |

## The rule

The note names a commit that was on this disk, so a sound log never lacks it. A log that does is lost, whatever the witness says. A roll call also goes on from no log that
lacks it. The note is never lowered: after `recover` the log's term is above it.

It cannot vouch for a disk, since it is up to 100 ms late and may have been restored too. So a reboot [still needs peers](bugs/reboot-while-members-are-gone.md), and a node that cannot keep one only warns.

It is named after the cluster and the node, like the witness. The first version had the data folder's path in the name too, [which was a hole](bugs/logbook-went-by-the-path.md).

## What it costs

One thread, and one synced sector every 100 ms while there are commits. Nothing waits for it, and the effect on throughput was not measured. A small file stays behind for each node that a machine has run.
Whoever sets a cluster's data back on purpose must now run `recover`.

# If a majority reboots onto old copies of its disks, the cluster serves on without its last commits

Kind: loss. State: partly fixed.

**Found by** the outside check of 0.1.0, with all three nodes set back by five seconds.

**What is detected.** Any one sound disk that holds the commits saves them, since a roll call asks all voters and copies the best log. The
cluster waits if the old disks are found out: by their witnesses, where the machines were not rebooted; by
[peers that heard them hold more](../ordered-boots.md), as long as those peers run; or by an archive that is ahead.

**Fix, for copies of files.** `cp`, `tar`, `rsync` and their like cannot keep a file's time of creation. Each start leaves an empty file that is named after
its own. A folder in which the two differ is a copy, and unless there is a witness to judge it, counts as lost until the node has caught up.

**Why the rest cannot be.** Let a and b commit while c is down, and then reboot onto snapshots of their whole volumes from before that. Every byte that any
node can read is what it would be had all three lost power when the snapshots were made, and that cluster must start by itself. Time does not help, as an
outage can last as long. Only something outside can tell: an archive, a client that remembers an ID, or a counter in hardware. A copy also passes if it is
written over the files of the very start that it was made in, or if the file system keeps no time of creation.

**Tests.** `LostMajorityIT.aNodeThatRebootsOntoACopyOfItsFolderDoesNotServeOnAsIfItLackedNothing`, and `BirthMarkTest`. Neither was run without the fix.
`LostDisksTest.andWhenNoWitnessIsLeftToShowIt` is the open case, marked as a known issue.

**Cost.** A cluster whose folders were all copied to new machines, or a lone node, waits for `recover` although nothing is lost. One more sync at each start.

**Wrong guesses.** This was first closed as impossible, by the argument above, which does not hold for copies of files. The inode's number or change time
would tell too, but some file systems renumber at a mount, and a recursive `chown` moves the latter.

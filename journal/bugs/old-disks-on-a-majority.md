# If a majority reboots onto old copies of its disks, the cluster serves on without its last commits

Kind: loss. State: open.

**Found by** the outside check of 0.1.0, with all three nodes set back by five seconds.

**What is detected.** Any one sound disk that holds the commits saves them, since a roll call asks all voters and copies the best log. The
cluster waits if the old disks are found out: by their witnesses, where the machines were not rebooted; now also by
[peers that heard them hold more](../ordered-boots.md), as long as those peers run; or by an archive that is ahead.

**Why the rest cannot be.** Let a and b commit while c is down, and then reboot onto copies made before that. Every byte that any node can read is
what it would be had all three lost power when the copies were made, and that cluster must start by itself. Time does not help, as an outage can last
as long. Only something outside can tell: an archive, a client that remembers an ID, or a counter in hardware. Asking an operator after
every power cut would ask a question that they could answer no better. No code was tried for this case.

**Test.** `LostDisksTest.andWhenNoWitnessIsLeftToShowIt`, marked as a known issue.

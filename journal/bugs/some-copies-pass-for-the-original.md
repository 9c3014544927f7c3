# Two kinds of copied folder passed for the original

Kind: loss. State: fixed.

**Found by** a model that tried to break [the detection of copies](old-disks-on-a-majority.md), on real nodes.

**How it showed.** A running node's folder was copied, eight puts committed, and the machine rebooted. The copy was written back in place with `cp -a`. A lone node, or two of three, then served the old value and
called Committed writes Invalid. A copy that 0.1.0 wrote passed too, even into an emptied folder.

**Cause.** The mark is renewed only at a start, so the copy had the same one, and `cp` keeps the existing file with its time of creation. A folder of 0.1.0 has no mark, and is trusted.

**Fix.** The machine's [logbook](../logbook.md) shows that the folder once held more, whatever tool or release made the copy. That note is up to 100 ms late, so the mark also has a symbolic link
now, which `cp` makes anew even in place.

**Tests.** `BirthMarkTest.aFolderShowsAsACopyIfACopyOfThisVeryStartIsWrittenOverIt`, and on a real node `LostMajorityIT.aNodeWhoseLogbookShowsMoreNeitherServesOnNorFoundsAgain`. Each failed without its part of the fix.

**Cost.** The logbook's, and one more name in `log/`.

**What is left** is the limit of [old disks](old-disks-on-a-majority.md): a copy with no mark, on a machine whose logbook is no newer, is just a first upgrade.

# A cluster of one node cut its log at a damaged record, and served on without the commits after it

Kind: loss. State: fixed.

**Found by** two models at a67a63e, one following users' reports and one testing storage.

**How it showed.** One flipped bit in a synced record. The node warned that "its peers will repair it", confirmed itself by a roll call
of one, and called 20 Committed payments Invalid.

**Cause.** The roll call did not know that the disk had lost anything.

**Fix.** Version 0.2.0 had mended it: damage marks the disk as [lost](../lost-disks.md), and one lost disk of one is a majority. The node waits
and says why. Both reproductions were run again on a real node at 9bd4e92, and it served nothing.

Damage to the very last synced write, after a reboot, looks like a write that the power cut short, and is taken for one.

**Test.** `LostDisksTest.aLoneNodeWithADamagedLogWaitsAndSaysWhy` is new, as only an emptied lone node had one.

**Cost.** None now.

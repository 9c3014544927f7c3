# A recovery during an upgrade hid what nodes of 0.3.0 archived afterwards

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes, before the release.

**How it showed.** One of three nodes was upgraded, a recovery lost nothing, and that node went back to 0.3.0. Later commits were synced, and a restore lacked them. After the final upgrade, the retention deleted them early.

**Cause.** The upgraded node began a [new part](../recoveries-in-the-archive.md), and the others went on in the old one, which then counted as an earlier epoch's. The wrong guess was that the new part would always keep a writer.

**Fix.** A part is begun only once the cluster has committed this release's protocol, or if the archive holds commits that the recovery gave up. In that case nodes of 0.3.0 write nothing more there.

**Test.** `RecoveredArchiveTest.whileAnEarlierReleaseMayRunOnlyGivenUpCommitsBeginAPart`.

**Cost.** After such a recovery, a leader that was given up is not shut out of the archive.

# `status` showed no problem with an archive that had been emptied

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** The logs were trimmed, and all objects were deleted. For 40 s nothing could be restored, while `status` and the metric were content. The loss of the earlier history was never shown.

**Cause.** The loss failed one step of the archiver, and the next step's success cleared that.

**Fix.** It is reported as damage, which `status` and the alert show for ten minutes. The 40 s remain: they let a node with a longer log fill the hole first.

**Test.** `ArchiveTest.anEmptiedArchiveIsReportedAsDamage`, which fails without it.

**Cost.** None.

# A restore to a time gave the state of a cluster that took over only later

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A backup was restored as a rehearsal, production committed 20 more writes, and the rehearsal then took the archive over. A restore to a time between the two exited with 0, and had none of the 20.

**Cause.** The record of a take-over had no time, so the millisecond of the restore stood in for it.

**Fix.** The record holds its wall time, and a move copies it. For a record of 0.3.0, the restore looks at whether the parent wrote after the restore. If so, and the successor had not yet stored a copy of its state by the time in question, it asks for `--incarnation`.

**Test.** `AbandonedRestoreTest.aTimeBeforeALateTakeOverCountsInTheParent`, and `ArchiveChainsTest`.

**Cost.** A real cluster whose operator took the archive over late needs `--incarnation` for a time before that.

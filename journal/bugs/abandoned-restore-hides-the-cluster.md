# A restore that was given up hid the cluster that went on from later restores

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** A cluster was restored into its own archive, started, and stopped again. The old one went on after `recover`, and `archive sync` passed.
A later restore to the end exited with 0 and the abandoned state. One to a time was refused, and advised the abandoned ID.

**Cause.** A restore to a time or to the end took the newest incarnation, and looked at no other.

**First fix.** It refused if an earlier incarnation had a commit that the chosen one lacked, dated after the chosen one's last.

**Rejected.** To take whichever wrote last: an old cluster that was left running looks the same, and would then hide the restored one.
To refuse whenever the old one wrote after the restore: it is often stopped a little late.

**What that left.** A [rehearsal that wrote last](rehearsal-becomes-the-real-restore.md) looked like a real restore, and the dates were those of different machines' clocks.

**Fix.** Restores follow the [recorded take-overs](../archive-identity.md#take-overs), and never those dates. An archive of 0.2.0 has none, so there a restore refuses whenever an earlier incarnation holds what the newest lacks, and takes `--incarnation`.

**Test.** `AbandonedRestoreTest`. `aRehearsalThatWroteLastIsNotRestored` and `anOldClusterThatWasStoppedLateHindersNothing` differ in the take-over.

**Cost.** A real restore needs `--take-over`.

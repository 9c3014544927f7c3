# A restore that was given up hid the cluster that went on from later restores

Kind: loss. State: partly fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** A cluster was restored into its own archive, started, and stopped again. The old one went on after `recover`, and `archive sync` passed.
A later restore to the end exited with 0 and the abandoned state. One to a time was refused, and advised the abandoned ID.

**Cause.** A restore to a time or to the end took the newest incarnation, and looked at no other.

**Fix.** It refuses if an earlier incarnation has a commit that the chosen one lacks, dated after the chosen one's mark, first copy and last commit.
The refusal names both ends, and the folder to move away so that times count in the earlier one again.

**Rejected.** To take whichever wrote last: an old cluster that was left running looks the same, and would then hide the restored one.
To refuse whenever the old one wrote after the restore: it is often stopped a little late.

**What it cannot see.** A rehearsal in the same archive that wrote last looks like a real restore, so it still needs an archive of its own. `aRehearsalThatWroteLastIsNotRestored` is the known issue, and `anOldClusterThatWasStoppedLateHindersNothing` needs the opposite answer of the same archive. The dates are those of different machines' clocks.
`status` and `archive sync` do not mention a later incarnation.

**Test.** `AbandonedRestoreTest`. Its two refusals failed without the fix, and the rest are restores that must still pass.

**Cost.** Such a restore reads the last chunk of each earlier incarnation. It needs an ID if the old cluster wrote last, or if commits that the restore dropped are dated ahead by wrong clocks.

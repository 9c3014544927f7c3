# A rehearsal's payments and revocations came back in the real restore

Kind: loss. State: fixed.

**Found by** a model that tried other systems' bug reports on 0.2.0.

**How it showed.** A restore was rehearsed after a plain `init --from`, while production ran. The rehearsal paid 500 and revoked a bank, and production paid 7 and was lost.
The real restore exited with 0, and had the 500 and not the 7. A restore to production's last ID had the right money, but the bank was revoked for good.

**Cause.** Any restored cluster wrote into its parent's archive, where all incarnations share one folder of revocations. Nothing recorded which cluster was the real one.

**Fix.** A restored cluster only reads that archive until it [takes it over](../archive-identity.md#take-overs).

**What it cannot mend.** A revocation that a rehearsal of 0.2.0 has archived already looks like any other.

**Test.** `ArchiveAccessTest.aRehearsalWritesNothingAndATakeOverStopsTheParent`, and on real nodes `ArchiveOwnerIT.aRehearsalLeavesTheArchiveAloneUntilItTakesOverAndStopsItsParent`, which compares the checksums of all files.

**Cost.** A real restore needs `--take-over`.
